# A failed Complete used up the reserve

- **Found by** a tester of the fixes, a model. It was a gap in [an earlier fix](full_set_cannot_complete_scattered_parts.md).
- **Symptom.** A Complete whose missing shards could not fit left some on every full disk. A smaller one, which had fitted, then got 503 too.
- **Cause.** Complete started its rebuilds without comparing their total size with the free space.
- **Fix.** It rebuilds on a disk only if that disk's last report has room for all of them. Concurrent Completes can still each count the same space.
- **Test.** `full_set_completes_an_upload_whose_parts_are_on_different_disks` in the simulation's `scheduled/full_disks.rs`.
