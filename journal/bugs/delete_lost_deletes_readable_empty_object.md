# `delete-lost` deleted a readable empty object

**Found by:** the recovery tester, a model.

**Symptom:** After a reset, an empty object from a multipart upload was readable, listed as lost, and deleted.

**Cause:** An object without a manifest counted as lost, but a GET of 0 bytes needs none.

**Fix:** An empty object is always readable, and a reset restores it inline.

**Cost:** After a reset, GetObjectAttributes lists no parts for it.

**Test:** `empty_multipart_object_is_whole_after_a_reset` in `crates/barrow/tests/cluster/salvage_damage.rs`.
