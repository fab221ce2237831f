# A webhook or remote with P-384 was unusable

- **Found by** the reviewer of 0.5.0, a model. Script: `webhook_with_p384_is_unusable`.
- **Symptom.** `HandshakeFailure` for a server that accepts only that group, or has such a certificate with TLS 1.2.
- **Cause.** No client offered P-384, because a rustls server prefers it and it is slow.
- **Fix.** The clients of webhooks and remotes offer it. Nodes and tools, which only call Barrow, do not.
- **Cost.** A new connection to a remote Barrow uses P-384, after one more round trip. Connections are pooled.
- **Tests.** `test_webhook_that_accepts_only_p384_gets_events` in `tests/clients/test_faulty_targets.py`.
