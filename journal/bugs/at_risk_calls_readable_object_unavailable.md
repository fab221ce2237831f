# `at-risk` and ListParts did not count a disk that serves only reads

- **Found by** a tester of the fixes, a model.
- **Symptom.** With 7 disks and one that had restarted read-only, GET worked, but `at-risk` said `unavailable` and ListParts got 503.
- **Cause.** A disk listed its files only after its catch-up, and after an fsync of their directory. A read-only disk may be unable to do either.
- **Fix.** After such a refusal, both ask the disk for the files that it can read. Complete, backfill and salvage still use only durable lists.
  - The files that such a list lacks prove no loss of an object, so `delete-lost` never acts on it.
  - For ListParts it is an ordinary inventory. The disk is not blank, and the rules for attempts tolerate 4 disks that have lost votes unnoticed.
- **Cost.** A second call to each disk that has refused the first. It needs cluster version 4.
- **Tests.** `at_risk_counts_a_disk_that_was_reopened_read_only`, `parts_are_listed_from_seven_disks_and_a_read_only_one` and
  `file_that_a_read_only_disk_lacks_proves_no_loss` in the simulation's `scheduled/read_only_disks.rs`.
