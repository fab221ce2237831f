# A copy that its source had refused was applied by a delayed attempt

- **Found by** the history tester, a model.
- **Symptom.** Attempt 2 got 404 or 412 for its source. The client wrote the source and the target, and the delayed attempt 1 replaced the target.
- **Cause.** Only the swaps on the target recorded answers, and this refusal precedes them.
- **Fix.** `Gateway::refuse_publication` records it on the target, which also stops an attempt that is still running. A refusal that the log cannot
  represent, such as a missing source bucket, is recorded as `NoSuchKey`.
- **Cost.** A refused copy with an invocation id takes one swap, and so needs 9 disks of the target's set. No format changes.
- **Test.** `copy_that_its_source_has_refused_is_not_applied_by_a_delayed_attempt` in `s3_api/repeats.rs`.
