# `at-risk` overlooked damage on a vacated disk

- **Found by** the developer of the search for old disks, by reading.
- **Symptom.** An object whose eighth shard was damaged on a vacated disk was `readable`, although every GET failed.
- **Cause.** Nothing discards a shard there, so the disk went on listing it as intact.
- **Fix.** The disk's node verifies the blocks that it serves, and lists a shard that has failed a read as corrupt too. The verdict then reads that
  part's stripes, as for a member. Reading all former shards in `at-risk` would have taken hours.
- **Test.** `object_whose_eighth_shard_is_damaged_on_a_vacated_disk_is_not_readable` in the simulation's `former_disks.rs`.
