# A rolling restart continued after a node had returned without its disks

**Found** by the operator's tester, a model.

**Symptom.** It took 3 nodes out of service before the write quorum stopped it.

**Cause.** `--after` waited only for disks that were starting.

**Fix.** It also refuses while over half of the node's disks are closed, stalled or unable to store. A first fix exempted a single
failed disk, which left the bug on nodes with one disk.

**Cost.** The command cannot know whether a node's only disk was dead before the restart, so an operator must skip such a node.

**Tests.** `rolling_restart_stops_after_a_node_that_returns_without_its_disks` and `rolling_restart_stops_after_a_node_loses_its_only_disk`
in `tests/cluster/stop_check.rs`.
