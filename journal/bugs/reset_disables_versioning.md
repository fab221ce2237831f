# A reset turned versioning off

**Found by:** the operator tester, a model.

**Symptom:** The 3 survivors had missed versioning and a default retention. Of two later writes to one key, the first was lost.

**Cause:** The reset trusted the settings of any number of survivors.

**Fix:** A reset that opens a [gap](../../CHANGELOG.md#050) enables versioning, and salvage restores the
real value. Other access keys are suspended meanwhile, so only the operator's key can write an object without the unknown default
retention.

**Cost:** A bucket without versioning keeps the versions that were written during the gap, until they are deleted by id.

**Test:** `outdated_settings_delete_nothing_and_salvage_restores_the_unchanged_ones` in
`crates/barrow/tests/cluster/outdated_survivors.rs`. The simulation checks that salvage closes every gap and restores the
versioning.

**Regressions:** [Versions and settings after a gap](gap_versions_are_lost_after_salvage.md).
