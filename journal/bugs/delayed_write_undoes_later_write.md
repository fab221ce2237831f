# A delayed write or deletion destroyed a later write

- **Found by** the tester of known bugs, a model. It was a documented limit.
- **Symptom.** A PutObject or DeleteObject that was signed 3 s before an acknowledged PutObject, and arrived after it, took effect.
- **Cause.** Only a recorded answer to the same invocation id stopped a request. Many clients send no id, and an abandoned call has no answer.
- **Fix.** The key's record keeps the latest signing second of its changes, and refuses an earlier signature with 503. That alone would fail concurrent
  writers at each second's end, and a client whose clock is behind for minutes. So a prompt request is exempt, and the record remembers its last refusals. The 503 is held
  for 1 s, and a request for the same change that was signed after it, with the same clock offset, is accepted.
- **What cannot be told apart.** A presigned URL states no time of sending, and two signatures of one second have no order. A proxy that delays two attempts by the same time
  delivers exactly what a client with a slow clock sends.
- **Cost.** The key record has version 4 and about 8 more bytes, so the fix applies once an upgrade has finished. A client with a wrong clock sends a request twice
  if another has just changed its key. DeleteObjects then fails as a whole, so that the client repeats it.
- **Tests.** `s3_api/delayed_writes.rs`, and those of `key/signing_order.rs`.

## Clients other than botocore

The [exception for streams](stale_refusal_fails_streamed_upload.md) at first covered every PutObject of such a client. A client that states
`Content-MD5` or the body's SHA-256 can read the body again, so its stale request is now refused too. With clocks 60 s behind, `rclone copyto`,
`rclone rcat`, `mc cp`, `s5cmd cp` and `s5cmd pipe` still succeeded. A stream without a digest remains: a refusal would fail a live upload for good,
and a delayed one has the same bytes. The test `delayed_put_with_a_digest_is_refused_although_its_connection_stays_open` fails without this change.
