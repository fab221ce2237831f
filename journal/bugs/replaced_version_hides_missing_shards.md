# A replaced version hid its missing shards

**Found** by the simulation (seed 7002528 of 9a80edb), and shown on real processes by the tester who diagnosed it, a model.

**Symptom.** A version had 9 holders and was overwritten during `status`, which exited with 0. Without any race, the metrics
dropped that version from the degraded objects for 30 s (`replaced_version_resets_lost_shard_metrics`).

**Cause.** A missing holder is work in progress until its deadline, and the repair queue kept deadlines per register. A replaced
version moves to its own register, where it looked new.

**Fix.** The deadline follows the upload into either of its registers. The entry of the old register stays until the new one has been
checked (`repair/batch.rs`). A disk that alone knows of its damage, and has not copied the new register yet, keeps the old entry until
a quorum says that the version is deleted.

**Cost.** Two local reads when a degraded version leaves a register, and a quorum read if the disk was repairing it.

**Tests.** `overdue_version_*` in `testing/simulation/src/scheduled/holder_counts.rs`. No test has the disk that lacks the new register.
