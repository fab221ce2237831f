# Naming one more old disk made salvage fail

**Found by:** the recovery tester, a model.

**Symptom:** An old disk with bad blocks hid the intact shard of the same member on a live disk.

**Cause:** Salvage took the first copy that returned bytes, and verified it afterwards. By reading, one bad sector also
dropped a disk for a whole window, and one wrong shard failed a part even with 12 disks.

**Fix:** Every copy is a source of its own, and each block is verified before one is chosen. A stripe that lacks blocks is
read by itself. After an MD5 mismatch, each source is excluded in turn.

**Cost:** Salvage reads every copy of a shard.

**Test:** `any_damage_that_leaves_eight_blocks_of_each_stripe_loses_no_object` and
`spare_disks_locate_shards_that_match_their_checksums_but_not_their_part` in `crates/barrow/tests/cluster/salvage_damage.rs`.
