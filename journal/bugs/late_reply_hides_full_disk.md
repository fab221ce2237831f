# A full disk whose reply was late counted as having room

- **Found by** CI, where `set_with_two_full_disks_takes_no_new_upload` failed once on a busy machine.
- **Symptom.** A set with two full disks accepted a CreateMultipartUpload.
- **Cause.** The check of a set's space waits 0.1 s for the last three replies, and ignored the disks that missed that.
- **Fix.** Such a disk counts with its last report, unless it is known to have failed. It costs nothing.
- **Test.** `full_disks_count_although_their_replies_are_late` in the simulation's `scheduled/full_disks.rs`.
