# A disk that failed 20% of its operations needed no action

**Found** in a browser by a tester, a model.

**Symptom.** It was `catching up` or `repairing`, with the next step "None". A disk at 100 kB/s also lost its warning for a while.

**Cause.** Operations and probes are repeated, which hid the errors. Any moment in which a disk did not seem slow restarted the 30
s before its warning.

**Fix.** Every error of the device makes the disk `failing` for a minute, even if a repetition succeeds. A reported slow period
ends only after 30 s of recovery.

**Cost.** Both warnings outlast their cause by that long. Neither changes the exit status.

**Test.** `test_disk_that_fails_some_operations_keeps_its_warning`, and the unit test
`short_recovery_ends_only_an_unreported_slow_period`.
