# Salvage ignored an old disk with a damaged database

**Found by:** the recovery tester, a model.

**Symptom:** On a set that was never reset, the eighth shard was on an old disk with a flipped bit in its database. Salvage
said that the cluster lacks nothing, and exited with 0.

**Cause:** Keys and manifests came only from the old disks, and a corrupt database passed for an empty one.

**Fix:** Salvage also walks the live set, and takes its versions whose shards are on an old disk, and its manifests. It names
each unreadable database, and exits with 2 if too few remain to know every key.

**Cost:** The listing also reads the record of every key of the live set.

**Test:** `set_without_a_reset_supplies_the_records_and_blocks_that_old_disks_lack` and
`disks_without_readable_records_do_not_pass_for_empty` in `crates/barrow/tests/cluster/salvage_damage.rs`.
