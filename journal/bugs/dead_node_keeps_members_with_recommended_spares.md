# The recommended spares did not cover a dead node

- **Found by** a tester, a model. Script: `dead_node_keeps_members_with_recommended_spares`.
- **Symptom.** With 4 racks, most members of a dead node got no spare.
- **Cause.** Each rack has 3 disks of a set already, so only the spares of the node's own rack fit. The runbook counted all.
- **Fix.** The limit stays, because a fourth disk would let one rack stop writes. The runbook counts spares by rack, and status and `cluster check`
  name a node that they do not cover.
- **Test.** `coverage.rs`, and `status_says_when_the_spares_cannot_take_the_members_of_a_node`. The script now has the runbook's new count.
