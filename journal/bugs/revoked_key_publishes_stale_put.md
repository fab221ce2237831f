# A revoked key published a stale PutObject

- **Found by** the third clients tester, a model. It was a regression of [an earlier fix](stale_refusal_fails_streamed_upload.md).
- **Symptom.** `mc cp` replaced an object over 0.5 s after `revoke-key` had returned.
- **Cause.** The last check of the access key preceded the 2 s for which a stale request waits for a disconnect.
- **Fix.** The key is checked again after that wait.
- **Test.** `stale_stream_publishes_nothing_after_the_revocation_of_its_key`. It repeats until a revocation ends within those 2 s.

Release 0.5.0 has [replaced this mechanism](../request-order.md), and names the tests that replace those above.
