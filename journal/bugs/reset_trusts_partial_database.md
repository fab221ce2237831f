# A partial database counted as a complete survivor

**Found by:** the operator tester, a model.

**Symptom:** A survivor had a corrupt database and an intact log. The reset opened no gap, so a revoked key worked and a removed rule
deleted a master. With 9 such disks, salvage omitted 400 keys and exited with 0.

**Cause:** The node had replayed the log into a blank database. Any row made that count among the 4 that have every acknowledged record.

**Fix:** From cluster version 4 on, resets and salvages ask each old disk whether its database has finished a catch-up. They use the
records of one that has not, but conclude nothing from their absence.

**Cost:** One more call to each old disk for each key of a salvage.

**Test:** `databases_with_only_the_records_of_their_log_count_as_incomplete` in `crates/barrow/tests/cluster/outdated_survivors.rs`.
