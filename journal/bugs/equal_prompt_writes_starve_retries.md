# Equal writes by another client made every retry stale

- **Found by** the tester of the fixes, a model.
- **Symptom.** mc, 2 s behind, failed to write a marker file that another client wrote twice a second.
- **Cause.** A prompt request for the same change erased what identifies the retry of a client without an invocation id.
- **Fix.** It only marks the refusal, and three marked refusals admit the retry.
- **Cost.** Such a client needs four attempts.
- **Test.** `prompt_requests_for_the_same_change_do_not_starve_a_retry` in `key/signing_order.rs`.
