# One misplaced disk stopped a node of an expanded cluster

**Found by** the operator tester, a model. A later one found that `cluster check` says nothing about swapped disks
(`cluster_check_accepts_swapped_disks`).

**Symptom.** A disk of an added node was mounted on one of the first nodes. That node exited without draining, did not start
again, and blamed its correct configuration.

**Cause.** A label has the map of its own node's expansion. The node compared the maps before the position, and took every
difference for a changed configuration. `cluster check` never compared the position.

**Fix.** The map of a disk from another position may be any epoch of the layout. A node exits over its labels only at its start, and only if
all of them contradict the configuration. `cluster check` names each misplaced disk in a warning, since the node starts without it.

**Test.** `disks_of_different_expansions_are_foreign_when_swapped`.
