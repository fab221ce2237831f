# The simulation expected a node with only a blank disk to know the cluster version

**Found by:** the simulation, seed 402143 on 5de89813.

**Symptom:** "node 10 writes version 2, expected 3".

**Cause:** The check was wrong. The node's only disk was wiped, and it restarted during a power cut of the cluster. A node learns
the [version](../../docs/design/versions.md#the-cluster-version) from a label or a peer's handshake, and it had neither. The check
took every open disk for a labelled one.

**Fix:** The exception for a node that has read no label includes open disks without one.

**Test:** `node_with_only_a_blank_disk_learns_the_version_once_its_peers_return` in `testing/simulation/src/scheduled/upgrade.rs`.
