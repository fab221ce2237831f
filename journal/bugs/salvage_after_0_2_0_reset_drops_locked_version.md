# After a reset by 0.2.0, a later version superseded a locked one

**Found by:** the fifth operator tester, a model. Release 0.3.0 has it too.

**Symptom:** The survivors had missed a version, and a client added another after the reset. Salvage called the first `superseded`, and exited with 0.

**Cause:** That reset chose no new generation, so the key has no log. The later write reused the upload number, and the version seemed deleted.

**Fix:** A version that 8 disks have and that no write can have replaced is `uncertain`, and the exit status is 2.

**Failed attempt:** Salvage restored the version if the current one had the same number and another nonce. That also
[undid later deletions and writes](../testers/fixes14.md), so it was removed.

**Cost:** With 8 copies of the disks of a set of generation 0, a version that a client has deleted since is `uncertain` too.

**Open:** An `uncertain` version is not restored, because a key without a log keeps no trace of a deleted version.

**Tests:** `record_without_a_new_generation_takes_a_version_whose_number_it_has_reissued` is expected to fail. `salvage_restores_a_dropped_version_below_two_later_writes`
checks the report, and is then expected to fail.
