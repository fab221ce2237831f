# An overlooked set served before its merge

**Found by:** the tester of [that merge](reset_through_older_node_drops_forwards.md), a model.

| Symptom | Cause | Fix |
|---|---|---|
| Replaced objects were served, and writes were undone | Only the successors were pending | No set serves requests until the merge ends |
| Garbage collection aborted uploads | It read the earlier bucket on the overlooked set | The same, and that set gets the current records first |
| A merge into a full home never ended | Full disks were reported as a missing quorum, which is repeated | They are reported as full |
| A deleted namesake removed the bucket and its protection | Only an existing bucket regained them | The bucket is created again with its settings |
| A key with an unreadable version stayed listed after its deletion, and blocked DeleteBucket | The overlooked set stayed a second owner, to keep the shards | It releases the key, and keeps the versions outside the listings |
| A version that did not fit, or whose shards had transient errors, stayed lost | Each merge ran once | It is repeated about once a minute |

**Cost:** One index scan per minute on each overlooked set. A key cannot move to that set until its merge has ended.

**Tests:** `crates/barrow/tests/cluster/overlooked_sets.rs`.
