# A reset turned versioning off

**Found by:** the operator tester, a model.

**Symptom:** The 3 survivors had missed versioning and a default retention. Of two later writes to one key, the first was lost.

**Cause:** The reset trusted the settings of any number of survivors.

**Fix:** A reset that opens a [gap](../../docs/retirement.md#unconfirmed-records) enables versioning, and salvage restores the
real value. Other access keys are suspended meanwhile, so only the operator's key can write an object without the unknown default
retention.

**Cost:** A bucket without versioning keeps the versions that were written during the gap, until they are deleted by id.

**Test:** `outdated_settings_delete_nothing_and_salvage_restores_the_unchanged_ones` in
`crates/barrow/tests/cluster/outdated_survivors.rs`. The simulation checks that salvage closes every gap and restores the
versioning.

**Regression:** The simulation found that salvaging a set without survivors closed the gap but left versioning enabled.
Salvage now derives the inherited record from the old disks if no survivor of that set has the bucket.
