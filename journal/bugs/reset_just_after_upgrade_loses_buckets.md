# A set that was lost just after an upgrade from 0.1.0 took its buckets with it

- **Found by** a tester, a model, with `reset_just_after_upgrade_loses_buckets.py`.
- **Symptom.** 111 of 200 buckets vanished if a set was lost as soon as status had exited with 0.
- **Cause.** Release 0.1.0 stored a bucket only on its home. The replicator copies it at least 2 s after a start, and
  status did not wait for that.
- **Fix.** Before status reports a healthy cluster, it copies the buckets that the next set lacks. Waiting for the
  replicator's first pass was rejected: a node's pass does nothing until that node is a coordinator, and a restart would
  degrade every cluster's status.
- **Cost.** Two index scans for each set in each status, only in clusters that a release before 0.4.0 has formatted.
- **Test.** `buckets_of_release_0_1_0_outlast_the_loss_of_a_set_once_status_is_healthy` in
  `crates/barrow/tests/cluster/stored_formats.rs`.
