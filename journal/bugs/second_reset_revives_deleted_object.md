# A second reset revived a deleted object

**Found by:** the operator tester, a model.

**Symptom:** An object was absent after one reset, and present after the next, whose only survivor had missed its deletion.

**Cause:** Each reset read all generations on its survivors, so the second read the first generation again, on fewer disks.

**Fix:** A reset reads no generation before the latest one that was active.

**Cost:** If the survivors have missed an object's restoration by the first reset, it returns only by salvage.

**Test:** `second_reset_keeps_a_deletion_that_the_first_knew` in `crates/barrow/tests/cluster/outdated_survivors.rs`.
