# DeleteObjects gave a key's second entry the answer of its first

- **Found by** the history tester, a model.
- **Symptom.** Two entries with different ETags both got `PreconditionFailed`, although the second matched.
- **Cause.** Both had the same invocation, so the second looked like a retry.
- **Fix.** The invocation of a repeated entry includes the number of its predecessors. It costs nothing.
- **Test.** `each_entry_of_a_key_is_evaluated_once` in `s3_api/bulk_deletions.rs`.
