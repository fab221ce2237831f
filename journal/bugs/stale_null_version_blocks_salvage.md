# A replaced null version kept the real one out

**Found by:** the recovery tester, a model.

**Symptom:** The reset restored a replaced `null` version from outdated survivors. Salvage listed the real one as restorable, and
then as `superseded`.

**Cause:** Restoring a newer version first made the outdated one noncurrent, and only a current one could be replaced.

**Fix:** [Outdated versions are removed first](salvage_keeps_revived_delete_marker.md). A newer `null` version also takes that id
from a noncurrent one.

**Cost:** None.

**Test:** `salvage_repeats_the_changes_that_the_survivors_have_missed` in
`crates/barrow/tests/cluster/salvage_changes.rs`.
