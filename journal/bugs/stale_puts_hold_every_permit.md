# Stale PutObjects held every permit

- **Found by** the third clients tester, a model. It was a regression of [an earlier fix](stale_refusal_fails_streamed_upload.md).
- **Symptom.** A client whose clock was 60 s behind replaced 600 new objects, and another client's parts waited 16 s each.
- **Cause.** Each request waited 2 s for a disconnect under its permit. Its body had been fast, so no share limited it.
- **Fix.** That wait makes its client a slow one. A request with a digest, as from s5cmd, is refused without it.
- **Test.** `stale_streams_of_one_client_leave_permits_free`.

Release 0.5.0 has [replaced this mechanism](../request-order.md), and names the tests that replace those above.
