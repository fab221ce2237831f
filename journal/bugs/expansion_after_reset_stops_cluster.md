# An expansion after a reset stopped the whole cluster

**Found by:** the operator tester, a model.

**Symptom:** One node was partitioned during the expansion. After its return, all sets answered 503 until another `reset-set`.

**Cause:** The node learned of the added set before its generation, took it for [overlooked](reset_through_older_node_drops_forwards.md),
and told the others. That state never reverts.

**Fix:** The suspicion stays on its node, and ends when that learns the generation. It spreads only after 9 disks of the set have
answered in the lower generation.

**Cost:** Such a node answers 503 until its next exchange of the retirements, which it attempts every second.

**Test:** `node_that_learns_of_an_added_set_before_its_generation_stops_no_set` in `testing/simulation/src/scheduled/resets.rs`.
