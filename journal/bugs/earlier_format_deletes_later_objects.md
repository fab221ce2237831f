# Disks from before a reset by 0.2.0 deleted later objects

**Found by:** a tester of the fixes, a model.

**Symptom:** After a second loss with 3 survivors, the salvage of those disks removed the current objects as `outdated`.

**Cause:** Both histories have generation 0. If the earlier one had the higher ballot, the survivors seemed to have missed a deletion.

**First fix:** In that generation, a record outdated no version that was later than all of its own. The fifth operator tester, a model, showed that dates do not decide:

- Every cluster that a release has formatted has generation 0. There, a failed write or a deleted object superseded an acknowledged master.
- Release 0.2.0 stored no date of a deleted version, so salvage kept the objects and delete markers whose deletion the survivors had missed.
- With the disks of both histories in one command, salvage deleted a readable version of the earlier one.

**Fix:** The start vectors decide. In generation 0, a record outdates a version only if its disk shares a start with a disk that has the version,
and knows no earlier start of any member than that does. A start has a random nonce.

**Cost:** Release 0.1.0 had no nonces, and a cluster below version 4 does not read the vectors. Salvage then removes no version of generation 0.

**Tests:** `crates/barrow/tests/cluster/salvage_of_release_0_2_0.rs`.
