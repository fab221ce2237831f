# Salvage after a second format restored nothing

**Found by:** the recovery tester, a model.

**Symptom:** Every disk was replaced, and the operator ran `cluster format` instead of `reset-set`. Salvage of the 12 old disks
called every version `superseded`, and exited with 0.

**Cause:** Both formats had the same generation, in which a missing version is a deleted one.

**Fix and cost:** [Each format has its own generation](format_accepts_old_disks_and_loses_later_writes.md). For a cluster that an
earlier release has formatted again, a key counts as reset if its record has never issued the old version's upload, or has another bucket.

**Test:** `salvage_restores_the_disks_from_before_concurrent_formats` in `crates/barrow/tests/cluster/second_format.rs`.
