# A dense node could repair only about one of its disks at a time

- **Found by** the developer of repair, a model, while counting the limit of `dense-operations`. No run at full size has shown it.
- **Cause.** Each disk rebuilt its own shards, in its node's 768 MiB for rebuilds. That is 10 parts of 64 MiB, of which one saturated disk needs 8. The site's
  experiments did not scale that budget with their parts.
- **Fix.** A rebuild that finds no memory [runs on the node of one of its sources](../repair-under-load.md#the-memory-of-a-dense-node).
- **Cost.** One message, `rebuild.delegate`, in cluster version 6. A rebuild that fails on the other node is attempted twice.
- **Tests.** `rebuilds_that_exceed_the_memory_of_their_node_run_on_other_nodes` and `rebuild_that_fails_on_another_node_is_repeated_locally`. The random seeds
  shrink the budget to one rebuild.
