# A Complete that had got 412 was published by its earlier attempt

- **Found by** the fourth versions tester, a model.
- **Symptom.** Attempt 1 was on a paused gateway, and attempt 2 failed its `If-None-Match`. The other object was deleted, and attempt 1 published the upload.
- **Cause.** Complete ignored its invocation id, because the upload already identifies a success.
- **Fix.** A refusal by a condition is recorded as the invocation's answer. The swaps that begin an epoch and that publish both return it.
- **Test.** `complete_that_a_condition_has_refused_is_not_published_by_another_attempt` in `s3_api/delayed_writes.rs`.
