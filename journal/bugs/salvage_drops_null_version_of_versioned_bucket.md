# Salvage dropped the null version of a versioned bucket

**Found by:** the recovery tester, a model.

**Symptom:** After a total loss, a client created the bucket again without versioning, and overwrote or deleted a key. Its locked
`null` version was `superseded`.

**Cause:** Any later change of `null` superseded the old one, even under a retention.

**Fix:** If the old bucket had versioning enabled, or no request could have deleted the version, it returns under its unique id.

**Cost:** Its id changes.

**Test:** `null_version_returns_below_the_changes_in_a_bucket_that_had_lost_its_versioning` in
`crates/barrow/tests/cluster/salvage_changes.rs`.
