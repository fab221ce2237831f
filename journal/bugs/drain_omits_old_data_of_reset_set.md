# `drain --wait` released a disk with data from before a reset

- **Found by** a tester, a model, with `drain_omits_old_data_of_reset_set`.
- **Symptom.** The command said to switch off a survivor. Without its `retired/`, no object could be exported.
- **Cause.** It compared only the live files.
- **Fix.** After the move, the command makes the search of `salvage`, and fails if that finds old data on a drained disk. The drain itself is not
  refused, because a failing disk must be replaceable.
- **Cost.** One search of all sets at the end of the command.
- **Tests.** `drained_survivor_of_a_reset_is_not_released` in `cluster/spares/drains.rs`.
