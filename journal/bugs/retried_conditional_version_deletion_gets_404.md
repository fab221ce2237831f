# The retry of a conditional deletion of a version gets 404

- **Found by** the versions tester, a model.
- **Symptom.** On a key with 70 recorded answers, the retry of an applied deletion with `If-Match` got `NoSuchVersion`.
- **Cause.** A busy key records no deletion of a version, because its repetition succeeds anyway. With `If-Match` it does not.
- **Fix.** Such a deletion is always recorded.
- **Tests.** `retry_of_a_conditional_deletion_succeeds_on_a_key_with_many_answers`. It failed before the fix, and the tester's script now passes.
