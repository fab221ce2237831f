# A gateway resumed a DeleteObjects after a partition, and deleted later uploads

- **Found by** the fifth clients tester, a model.
- **Symptom.** A gateway was cut off during `s3cmd del -r`, and missed the close of the connection. The client retried elsewhere and uploaded 50 objects,
  which the gateway deleted after 150 s. A frozen machine did the same with a PutObject, copy or DeleteObject.
- **Cause.** A request that had arrived promptly, or was a confirmed retry, was never [stale](delayed_write_undoes_later_write.md), however long it ran.
- **Fix.** Both excuses end after 25 s, before the first stock client times out. Every swap that changes a key evaluates that age. The transfer of a sharded body does not count.
  The refusal is recorded with its own time, so that a second resumed attempt does not pass as its retry.
- **Cost.** A live request that has waited for 25 s gets one 503 if its key has a later signature. boto3 cannot repeat an unseekable stream then. No format changes.
- **What remains.** A gateway that misses the close and resumes within 25 s, or during the transfer of a body, sees what it sees of a concurrent writer.
  A stream that cannot be sent again, and the retry of a refused request, are applied at any age.
- **Tests.** `request_that_its_gateway_resumes_late_deletes_no_later_object`, and `overdue_request_is_stale_unless_it_was_signed_after_a_refusal`.
  `request_that_is_resumed_within_seconds_undoes_no_later_write` is expected to fail.

Release 0.5.0 has [replaced this mechanism](../request-order.md), and names the tests that replace those above.
