# A refused change stops the reads of its key beside a read-only disk (open)

- **Found by** a tester of the fixes, a model, by reading. Only the simulation has shown it: the tester's refused DELETE and Abort did not.
- **Symptom.** With 7 writable disks and a read-only one, a change of a key fails. Reads of its record then fail too.
- **Cause.** The failed round raises the promises. A disk that has the record as a copy then abstains, and a write-back needs 8 disks that can write.
- **Not fixed,** for lack of time. A copy that has once voted could keep its vote, but that takes a second stored flag, because repair also reads `is_copied`.
- **Test.** `failed_change_leaves_a_key_readable_from_seven_disks_and_a_read_only_one` is expected to fail.
