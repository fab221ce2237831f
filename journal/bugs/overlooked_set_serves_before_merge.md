# An overlooked set served before its merge

**Found by:** the tester of [that merge](reset_through_older_node_drops_forwards.md), a model.

| Symptom | Cause | Fix |
|---|---|---|
| Replaced objects were served, and writes were undone | Only the successors were pending | No set serves requests until the merge ends |
| Garbage collection aborted uploads | It read the earlier bucket on the overlooked set | The same, and that set gets the current records first |
| A merge into a full home never ended | Full disks were reported as a missing quorum, which is repeated | They are reported as full |
| A deleted namesake removed the bucket and its protection | Only an existing bucket regained them | The bucket is created again with its settings |
| The versions below an unreadable one were absent | The copy ended at its first error | It continues |

**Open:** If a version is unreadable or does not fit, the overlooked set keeps the key, and listings show it after its deletion.
Dropping the key would delete the remaining shards. An attempt released the key, kept its versions outside the listings, and repeated
the merge. DeleteBucket then no longer saw a version whose record had not moved, and a tester, a model, lost one under compliance retention. It was undone.
A repair that kept such versions passed that script, but came too late for a tester.

**Tests:** `crates/barrow/tests/cluster/overlooked_sets.rs`. `key_whose_merge_has_failed_is_not_listed_after_its_deletion` is expected to fail.
