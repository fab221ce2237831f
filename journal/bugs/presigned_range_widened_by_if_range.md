# A presigned range returned the whole object

- **Found by** the clients tester, a model.
- **Symptom.** The holder of a URL for 100 bytes added `If-Range` and got all 8 MiB.
- **Cause.** A condition that does not match removes the range, whether or not it is signed.
- **Fix.** With a signed range, an unsigned `If-Range` gets 403.
- **Tests.** `test_unsigned_if_range_cannot_widen_a_presigned_range` in `tests/clients/test_api.py`.
