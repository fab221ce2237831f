# Disks that were replaced before the loss closed a gap

**Found by:** the operator tester, a model.

**Symptom:** Salvage got 3 outdated survivors and 5 disks from an earlier hardware refresh. It enabled a removed lifecycle rule, which deleted a new master.

**Cause:** Any 4 complete databases of a generation counted as having every acknowledged record.

**Fix:** A disk does not count if another old disk knows a later start at its position. If none does, the files equal those of a set that
was lost at the time of the replacement.

**Test:** `disks_that_were_replaced_earlier_neither_close_a_gap_nor_outvote_a_deletion` in `crates/barrow/tests/cluster/outdated_survivors.rs`.
