# Answers were forgotten after 512 calls, not 1,024

- **Found by** the history tester, a model.
- **Symptom.** On a key with many retried calls, a retry that followed 600 other calls was applied again.
- **Cause.** Answers to retries were dropped last, and could fill half of the 1,024 entries.
- **Fix.** The log keeps the newest 1,024 answers, and up to 512 answers to retries besides.
- **Cost.** The log of such a key has up to half as many entries again. No format changes.
- **Test.** `answers_to_retries_displace_none_of_the_newest_answers` in `invocations/tests.rs`.
