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
