# The first reset after the replacement of all disks got 503

**Found by:** a developer, a model.

**Symptom:** `reset-set` waited for up to 30 s, and then failed with "nodes are stopping or starting". A repetition succeeded.

**Cause:** Blank disks have no cluster version, so the reset first raises it. Without a readable map that takes 30 s. The nodes
begin the same in the background. One of them finished first, and the reset took the changed version for a failure.

**Fix:** A rise that another node has made counts as success. The wait stays, because an unknown added node may run an older program.

**Test:** `first_reset_succeeds_while_another_node_raises_the_cluster_version` in `testing/simulation/src/scheduled/resets.rs`.
