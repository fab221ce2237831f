# Disks from before a reset by 0.2.0 deleted later objects

**Found by:** a tester of the fixes, a model.

**Symptom:** After a second loss with 3 survivors, the salvage of those disks removed the current objects as `outdated`.

**Cause:** Both histories have generation 0. If the earlier one had the higher ballot, the survivors seemed to have missed a deletion.

**Fix:** In that generation, a record outdates no version that is later than every version that it has had.

**Cost:** Releases 0.1.0 and 0.2.0 stored no date of a deleted object. By reading, salvage therefore keeps a current version whose deletion the
survivors missed under those releases, as 0.3.0 did. That has no test.

**Test:** `record_of_an_earlier_history_has_not_reached_a_version_with_the_same_number` in `crates/protocol/src/records/key/restoration/tests.rs`
covers that comparison. Only the tester's script runs the whole case.
