# A rollback to 0.2.0 leaves a stale counted time

- **Found by** the fourth operator tester, a model.
- **Symptom.** One node was upgraded and rolled back. After the real upgrade, retentions ended late by the time between the two.
- **Cause.** The first upgrade had stored a counted time, which 0.2.0 does not advance.
- **Not fixed.** Raising the counted time to the clock of the set at each start [expired objects early](upgrade_under_wrong_clocks_raises_counted_time.md), and was undone. A node cannot tell the time since a rollback from a jump of all clocks. `barrow admin confirm-clock` ends the delay.
- **Test.** `time_after_a_rollback_to_a_release_without_counting_is_counted` in `known_issues/release_0_2_0.rs` is expected to fail.
