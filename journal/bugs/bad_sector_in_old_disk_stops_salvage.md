# One bad sector in an old database failed the whole salvage

**Found by:** the disks tester, a model.

**Symptom:** Every run ended with `Input/output error`, although 7 other disks had the records.

**Cause:** A missing or corrupt database was tolerated, and an I/O error was not.

**Fix:** The node opens the database up to 3 times. Then salvage, and also a reset, names the disk and uses only its shards.

**Cost:** None.

**Test:** `survivor_with_a_corrupt_label_and_old_disk_with_an_unreadable_database_count` and
`any_damage_that_leaves_eight_blocks_of_each_stripe_loses_no_object` in `crates/barrow/tests/cluster/salvage_damage.rs`.
