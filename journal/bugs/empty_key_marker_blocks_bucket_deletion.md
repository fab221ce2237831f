# An empty key in DeleteObjects blocked DeleteBucket

- **Found by** the versions tester, a model.
- **Symptom.** The entry added a delete marker that no listing showed, and DeleteBucket answered `BucketNotEmpty`.
- **Cause.** Only the maximum length of a listed key was checked.
- **Fix.** The entry gets `InvalidArgument`. DeleteBucket ignores such markers from earlier releases. It costs nothing.
- **Test.** `empty_key_is_refused_and_adds_no_delete_marker` in `s3_api/bulk_deletions.rs`.
