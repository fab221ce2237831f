# An object with many metadata entries blocked its key

- **Found by** a tester of replication, a model. Script: `many_metadata_entries_block_key`.
- **Symptom.** From 86 entries, the copy was stored but never verified, and later versions stayed `PENDING`.
- **Cause.** The response to HeadObject had more than the 100 headers that hyper's client accepts by default.
- **Fix.** It accepts 700, because a presigned URL can store about 640 headers. A Barrow also refused the *request* with
  such a copy, and now accepts 700 headers from another site. Clients keep the limit of 100.
- **Cost.** hyper keeps the headers of each request on the heap instead of the stack. That was not measured.
- **Tests.** `test_copy_whose_response_has_over_100_headers_is_verified` and `test_object_with_the_most_metadata_entries_is_copied` in `tests/clients/test_faulty_targets.py`.
