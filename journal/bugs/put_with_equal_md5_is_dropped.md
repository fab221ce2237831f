# A PutObject with other bytes and the same MD5 was acknowledged and not stored

- **Found by** the clients tester, a model.
- **Symptom.** An access key without `overwrite` sent both texts of an MD5 collision to one key, and both got 200.
- **Cause, fix and cost.** Those of [the identical PutObject of a lost object](identical_put_of_lost_object_stores_nothing.md).
- **Test.** `other_bytes_with_an_equal_md5_are_refused` in `s3_api/identical_puts.rs`.
