# The reset of a full set never finished

**Found by:** the recovery tester, a model.

**Symptom:** Every run failed with `too many disks of set 0 are full`. The set was retired already, and no command could free space.

**Cause:** The reset copies every record, with its inline object, beside the retired files, and checked no space.

**Fix:** It refuses before it retires anything if a disk has under 5/16 of its reserve. It stops restoring keys at half of the reserve,
activates the set, and names the first key that it has left to a salvage. By reading, a full set also refused the upload with which a salvage
confirms a bucket; that now works down to 3/4 of the reserve.

**Cost:** The omitted keys are absent until a salvage. For that, the records of 4 survivors now count like those of 8 old disks.

**Test:** `reset_refuses_full_survivors_or_leaves_keys_to_the_salvage` in `crates/barrow/tests/cluster/full_reset.rs`.
