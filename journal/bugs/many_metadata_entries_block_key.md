# An object with many metadata entries blocked its key

- **Found by** a tester of replication, a model. Script: `many_metadata_entries_block_key`.
- **Symptom.** From 86 entries, the copy was stored but never verified, and later versions stayed `PENDING`.
- **Cause.** The response to HeadObject had more than the 100 headers that hyper's client accepts by default.
- **Fix.** It accepts 256. A Barrow still refuses a *request* with over 100 headers, so a copy with about 90 entries
  stays pending there.
- **Cost.** None measured.
- **Tests.** `test_copy_whose_response_has_over_100_headers_is_verified` in `tests/clients/test_faulty_targets.py`.
