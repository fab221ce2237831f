# A client whose clock was behind could not stream onto a recently written key

- **Found by** the tester of the fixes, a model.
- **Symptom.** `mc cp` between two aliases and `rclone rcat --size` exited with 1.
- **Cause.** The [refusal of stale requests](delayed_write_undoes_later_write.md) assumed that every client can send its body again.
- **Fix.** Unless its client is known to retry, a stale PutObject waits 2 s for the close of its connection, and is then applied.
- **Cost.** A proxy that keeps an abandoned connection open defeats the protection for those clients.
- **Test.** `stale_stream_is_applied_only_if_its_client_stays_connected` in `s3_api/delayed_writes.rs`.

Release 0.5.0 has [replaced this mechanism](../request-order.md), and names the tests that replace those above.
