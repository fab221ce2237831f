# Salvage called the acknowledged body of a 0.1.0 master `superseded`

**Found by:** the operator tester, a model. It was a regression since 0.3.0.

**Symptom:** A survivor had missed the replacement of a master of release 0.1.0. Salvage removed the outdated body, restored nothing, and exited with 0.

**Cause:** A key's log named versions by their sequence, which is 0 for every object of 0.1.0. Two null versions of one millisecond share one too.

**Fix:** The log names such a version by a number that is derived from its upload id. Dates order two null versions with one sequence.
An entry that 0.3.0 has written for sequence 0 names no upload, and so still applies to all.

**Test:** `removal_of_an_outdated_version_supersedes_no_other_with_its_sequence` in `crates/protocol/src/records/key/restoration/tests.rs`.
