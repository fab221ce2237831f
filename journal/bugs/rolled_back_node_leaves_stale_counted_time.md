# A rollback to 0.2.0 left a stale counted time

- **Found by** the fourth operator tester, a model.
- **Symptom.** One node was upgraded and rolled back. After the real upgrade, retentions ended late by the time between the two.
- **Cause.** The first upgrade had stored a counted time, which 0.2.0 does not advance.
- **Fix.** At each start, a node raises the counted time to the clock of its set if most members run 0.2.0. That release deletes by those clocks anyway.
- **Test.** `time_after_a_rollback_to_a_release_without_counting_is_counted` in `stored_formats/upgrade.rs`.
