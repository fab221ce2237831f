# A hung vacated disk blocked `create-sets`

- **Found by** a tester, a model. Script: `hung_vacated_disk_blocks_create_sets`.
- **Symptom.** Status never named the disk, and `create-sets` said that a node had not examined its spares.
- **Cause.** The disk never closed, so the worker of a spare never began, and it stayed `opening`.
- **Fix.** A spare that is opening while its I/O is stalled is `failed`. A timer on `opening` would also have condemned a spare that only waits for
  the move record.
- **Test.** `vacated_disk_that_hangs_is_failed_and_does_not_delay_new_sets`. The simulation's stall does not keep a disk from closing.
