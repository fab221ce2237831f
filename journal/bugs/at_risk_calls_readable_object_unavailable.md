# `at-risk` and ListParts do not count a disk that serves only reads (open)

- **Found by** a tester of the fixes, a model.
- **Symptom.** With 7 disks and one that had restarted read-only, GET worked, but `at-risk` said `unavailable` and ListParts got 503.
- **Cause.** Both also prove losses from the disks' file lists, so a disk that has not caught up gives none.
- **Not fixed,** for lack of time. Such a list would have to count for the files that it has, but not for those that it lacks.
- **Test.** `at_risk_counts_a_disk_that_was_reopened_read_only` is expected to fail.
