# boto3 with a clock that is behind cannot stream onto a new key

- **Found by** the third clients tester, a model.
- **Symptom.** `put_object` with the body of a GetObject, 5 s behind and over TLS, fails with `UnseekableStreamError` if the key has just been written.
- **Cause.** The request is [stale](delayed_write_undoes_later_write.md) and gets 503, and botocore cannot rewind the stream for its retry.
- **Not fixed.** A request that a proxy has delayed by 5 s has the same bytes and arrival time. Accepting both would let that one undo a later write,
  so both are refused. The client sees the failure, and nothing is lost.
- **Other clients.** A stream with a precomputed `Content-MD5` or SHA-256 gets the same 503. Its headers equal those of a body that can be sent again, and
  [accepting those](delayed_write_undoes_later_write.md#clients-other-than-botocore) let delayed requests undo later writes.
- **Test.** `stream_of_boto3_with_a_clock_that_is_behind_needs_no_retry` is expected to fail.
