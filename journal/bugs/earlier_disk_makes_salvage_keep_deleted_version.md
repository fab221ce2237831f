# Naming one more old disk made salvage keep a deleted version

**Found by:** the operator tester, a model.

**Symptom:** With 9 disks that had a deletion, 3 outdated survivors and one disk that was replaced earlier, the version stayed.

**Cause:** 4 members seemed to lack the deletion, so it counted as unacknowledged.

**Fix:** Neither a [replaced disk](earlier_disks_close_record_gap.md) counts, nor a member with another disk that has the deletion.

**Test:** `disks_that_were_replaced_earlier_neither_close_a_gap_nor_outvote_a_deletion` in `crates/barrow/tests/cluster/outdated_survivors.rs`.
