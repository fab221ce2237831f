# Salvage ignored a disk with a corrupt label

**Found by:** the disks tester, a model.

**Symptom:** One of 8 survivors had a flipped bit in its label. Salvage found 7 old disks.

**Cause:** The reset moved the corrupt file to `retired/` instead of writing a substitute, and the search skipped a directory
without an intact label.

**Fix:** The reset writes the substitute, with the generation that the disk's own records name. It used to name the first,
which merged records of different generations. For any other disk without a readable label, the shard footers give the set
and member. Its records are not used, because nothing proves their cluster or generation.

**Cost:** None.

**Test:** `survivor_with_a_corrupt_label_and_old_disk_with_an_unreadable_database_count` and
`any_damage_that_leaves_eight_blocks_of_each_stripe_loses_no_object` in `crates/barrow/tests/cluster/salvage_damage.rs`.
