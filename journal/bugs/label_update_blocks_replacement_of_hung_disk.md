# A label update on a hung disk kept its replacement from opening

- **Found by** a run of the test suite, and diagnosed by the reviewer of the changed tests, a model.
- **Symptom.** A disk began to hang just after the cluster version had risen, and was replaced. The new disk stayed empty.
- **Cause.** The update of the old disk's label held the slot's lock. The slot abandoned only its own work on that disk, and then waited for the lock.
  A format, a reset or an erasure could hold it in the same way.
- **Fix.** Abandoning a disk's jobs also cancels those four calls.
- **Cost.** None.
- **Test.** `replacement_is_rebuilt_while_the_old_disk_hangs` failed 13 of 24 runs without the fix, and none of 24 with it. Whether it meets a label update depends on timing.
