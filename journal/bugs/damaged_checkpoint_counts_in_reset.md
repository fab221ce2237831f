# One damaged sector silently rolled a register database back

- **Found by** a tester of 0.5.0, a model. Script: `damaged_checkpoint_counts_in_reset`.
- **Symptom.** A page of the last checkpoint was damaged on one of 4 survivors of a lost set. `reset-set` exited with 0, about 20 acknowledged keys answered 404, and a deleted key was back.
- **Cause.** Checkpoints committed in one phase. redb then takes a bad checksum in its last commit for a torn write, and opens the one before. The log had been zeroed. A unit test avoided this case on purpose.
- **Fix.** Every commit has two phases, after which redb reports corruption, and the disk counts as blank.
- **Cost.** One more fsync for each checkpoint, which was not measured. Ordinary changes go to the log.
- **What remains.** By reading, a flip of the one bit that selects redb's commit slot still opens the previous commit.
- **Test.** `file_corrupted_while_closed_opens_intact_or_blank` in `crates/disk` now damages the commit that has the changes.
