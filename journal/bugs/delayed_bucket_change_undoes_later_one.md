# A delayed change of a bucket undid a later one

- **Found by** the fourth versions tester, a model.
- **Symptom.** A request without an invocation id waited on a paused node. It later suspended versioning or restored a removed rule, and versions were deleted.
- **Cause.** The [refusal of stale requests](delayed_write_undoes_later_write.md) covered only keys.
- **Fix.** Each change, deletion or creation of a bucket first passes the same check, on the record of the bucket's empty key. That needs no new format.
  The check lies between the read and the swap of the bucket, and a request that has run for 3 s is no longer prompt.
- **Failed attempt.** With one check at the start of the request, the script still failed in 2 of 3 runs, probably because the node had read the request before its pause.
- **What remains.** The cases that no server can tell from a live request, as for keys. A delayed CreateBucket also passes while the set of that record does not answer,
  because creation must work with only the bucket's home. It deletes nothing. If a set has no space for that record, a change is checked
  but not recorded, because a refusal would block the rule that frees the space.
- **Cost.** One more swap for each such request, and a read if it has an invocation id. A client whose clock is behind sends it twice if another has just changed the bucket.
  With 6 concurrent writers of one bucket's tags and 50 ms of disk latency, a tester of the fixes saw 13 of 24 get a retryable 503, against 1 timeout before.
- **Test.** `delayed_change_of_a_bucket_undoes_no_later_one` in `s3_api/delayed_writes.rs`.

Release 0.5.0 has [replaced this mechanism](../request-order.md), and names the tests that replace those above.
