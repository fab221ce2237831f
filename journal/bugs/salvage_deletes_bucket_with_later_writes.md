# Salvage deleted a bucket that was in use

**Found by:** the operator tester, a model.

**Symptom:** The survivors had missed a DeleteBucket. After the reset a client created the bucket and stored a locked version.
Salvage removed the bucket.

**Cause:** Salvage merged the old deletion without looking for objects, and CreateBucket of an existing bucket recorded nothing.

**Fix:** Salvage takes the steps of a DeleteBucket, and only for a bucket without objects and uploads. It never turns object lock
off. During a gap, CreateBucket makes the record later than all old ones.

**Cost:** During a gap, CreateBucket of an existing bucket needs its home.

**Test:** `salvage_repeats_only_the_deletion_of_a_bucket_that_no_client_has_used_since` in
`crates/barrow/tests/cluster/outdated_survivors.rs`.
