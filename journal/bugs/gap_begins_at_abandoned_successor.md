# A gap began at a successor that had never served

- **Found by** a developer, a model, while searching for the cause of simulation seed 771059.
- **Symptom.** A reset was interrupted after it had opened a [gap](../../CHANGELOG.md#050), and its pending successor lost 5 or more disks.
  After the next reset, a salvage of the original disks left the gap open, so access keys stayed suspended.
- **Cause.** A gap began where the previous one ended, so it needed 8 disks of the abandoned successor.
- **Fix.** If 4 survivors show that the successor was never active, the new gap begins where the previous one does. Fewer may have missed
  an activation and later revocations, so the gap then needs 8 disks of that successor, or `confirm-records`.
- **Test.** `salvage_closes_the_gaps_after_the_loss_of_a_pending_successor` in `testing/simulation/src/scheduled/resets.rs`. Its variant with 3 survivors is expected to fail.

Seed 771059 had this symptom, but probably another cause: the simulation loses no disk during a reset. Its build no longer exists.
About 1,800 runs of only a total loss and competing resets under faults, 1,100 of them on defff8e, did not reproduce it.
