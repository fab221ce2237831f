# Uploads that expiry or DeleteBucket aborted had no audit line

**Found by** the versions tester, a model.

**Symptom.** An upload with an acknowledged part vanished, and its key's only line was `CreateMultipartUpload`.

**Cause.** Only lifecycle rules audited their aborts.

**Fix.** Both paths write `ExpireUpload` with a `reason`, through `crates/gateway/src/audit.rs`.

**Test.** `uploads_that_expiry_or_delete_bucket_aborts_have_lines`.
