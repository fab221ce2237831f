# No retry of a DeleteObjects was accepted while another client changed its keys

- **Found by** the fifth clients tester, a model.
- **Symptom.** With a clock 2 s behind, every attempt got 503 while another client tagged one listed key per second.
- **Cause.** A key compared the signatures before it searched its refusals. The retry was no longer stale for the key that had refused it, so that key did not confirm it, and another refused it.
- **Fix.** A key searches its refusals first. A confirmation still needs a refusal of the same entries.
- **Test.** `key_confirms_the_retry_of_a_bulk_deletion_that_is_no_longer_stale_for_it`.
