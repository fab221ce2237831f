# A retry by the CRT client was applied twice

- **Found by** the clients tester, a model.
- **Symptom.** The reply to `aws s3 rm` or `aws s3 cp` with the CRT client was lost, and its retry deleted or replaced a master that had been completed meanwhile.
- **Cause.** That client repeats `amz-sdk-request: attempt=1`, and `Attempt::is_same_call` took an equal number for a new call.
- **Fix.** For an SDK with random ids, an equal id is the same call whatever its number. That also covers a proxy that duplicates a request. It costs nothing.
- **Test.** `retry_with_the_number_of_the_first_attempt_undoes_no_later_write` in `s3_api/repeats.rs`.
