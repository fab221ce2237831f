# A rolling restart continued after a node had returned without its disks

**Found** by the operator's tester, a model.

**Symptom.** It took 3 nodes out of service before the write quorum stopped it.

**Cause.** `--after` waited only for disks that were starting.

**Fix.** It also refuses while over half of the node's disks are out of service, unless that is one failed disk. So the script,
whose nodes have a single disk that then fails, still stops only at the write quorum: that state is the dead disk which a rolling
restart must pass. An unmounted single disk does stop it.

**Test.** `rolling_restart_stops_after_a_node_that_returns_without_its_disks` in `tests/cluster/stop_check.rs`.
