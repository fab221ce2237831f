# Four takeovers and one more loss stopped a set for good

- **Found by** a tester, a model, with `takeover_leaves_set_without_quorum.py`.
- **Symptom.** Four disks returned errors for a while, and spares took over. A fifth was replaced while those copied the
  registers. The set stayed at 503, although 11 disks of each object were intact and online. With `--drain`, the drain
  of one healthy disk and 4 losses did the same.
- **Cause.** A move retires its source before its target has a register, and a blank target needs 8 peers. The mover
  committed moves down to exactly 8.
- **Fix.** A member waits while another disk of its set is blank, or while the set's latest target opens. A target with
  only 7 peers copies its fenced source in place of the eighth. See [the decision](../blank-targets.md).
- **Cost.** The last of 4 dead disks of a set waits for 3 copies of the registers, and for 3 surveys.
- **Test.** `set_recovers_from_two_losses_just_after_a_takeover_from_three_failing_drives` and
  `set_recovers_from_four_losses_just_after_the_commit_of_a_drain` in `testing/simulation/src/scheduled/moves.rs`,
  `crates/consensus/tests/model/moves.rs`, and the planner's tests.
