# Salvage kept what outdated survivors had revived

**Found by:** the operator tester, a model.

**Symptom:** 3 survivors had missed the deletion of a delete marker and of a wrong upload, and a change of tags. After a salvage
of all disks, the masters were still hidden and the tag was the earlier one.

**Cause:** Salvage only added versions.

**Fix:** With 8 disks of a generation, it compares each with their merged records. A version that at most 3 have, and that a
higher ballot lacks, is deleted unless it is locked. Tags that equal those of an outdated disk are replaced, unless a client has set them since.

**Cost:** Salvage reads each old record twice.

**Test:** `salvage_repeats_the_changes_that_the_survivors_have_missed` in
`crates/barrow/tests/cluster/salvage_changes.rs`.
