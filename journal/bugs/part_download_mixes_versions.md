# A download by `partNumber` mixed two versions that share a second

- **Script.** `part_download_mixes_versions`
- **Found by** the tester of the clients, a model.
- **Symptom.** With `If-Unmodified-Since`, part 2 came from another version than part 1. A range got 412 instead.
- **Cause.** Only the `Range` header counted as a request for a piece of an object.
- **Fix.** `partNumber` counts too.
- **Cost.** None.
- **Test.** `test_download_by_parts_mixes_no_versions_that_share_a_second`.
