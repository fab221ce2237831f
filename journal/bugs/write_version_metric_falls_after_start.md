# `barrow_write_version` is 2 for a second after a start

- **Found by** a CI run, in which `upgrade_under_load_permits_a_rollback_and_keeps_all_state` failed once.
- **Symptom.** A restarted node of e76d598 passed `can-stop --after` within 0.07 s, but reported version 2 until 1.0 s, in 3 of 3 runs.
- **Cause.** The task that stores a disk's label also set the metric, and it sleeps for 1 s while the disk is not open.
- **Fix.** The metric has its own task, which follows the version. The upgrade test also reads the metric of the previous
  release, so it now waits for the expected value. That is as strict, because a version never falls.
- **Test.** `restarted_node_reports_its_write_version_once_its_disk_serves`.
