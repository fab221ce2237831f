# An identical PutObject removed the stored checksum

- **Found by** the fixes tester, a model.
- **Symptom.** An access key without `overwrite` sent an object's bytes again without a checksum, and HeadObject lost its SHA-256.
- **Cause.** Such a request [is now stored](identical_put_of_lost_object_stores_nothing.md), with its own checksum.
- **Fix.** It keeps the checksum of the object that it replaces.
- **Tests.** `identical_put_keeps_the_stored_checksum` in `s3_api/identical_puts.rs`.
