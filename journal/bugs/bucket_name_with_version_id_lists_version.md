# A nonexistent bucket listed a version

- **Found by** the clients tester, a model.
- **Symptom.** ListObjects of the bucket `masters?VERSION_ID` answered 200 with that noncurrent version.
- **Cause.** The index stores versions under that scope, and a listing takes any entry as proof of its bucket.
- **Fix.** A request for an invalid bucket name gets `NoSuchBucket` before it reads anything. It costs nothing.
- **Test.** `bucket_name_with_a_version_id_does_not_exist` in `s3_api/bad_input.rs`.
