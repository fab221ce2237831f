# A reset that overlooked an added set made its keys 404 for good

**Found by:** the recovery tester, a model.

**Symptom:** The first set lost all disks while the added nodes were down, and was reset with an older node's file. After their
return, listings showed their masters, GET answered 404, and status was healthy.

**Cause:** Forwards were restored once, from the sets that were known then.

**Fix:** The retirements record a reset of all known sets. A node that learns of a set with a lower generation makes the
successors pending again, so they answer 503, and some node repeats the last steps of the reset.

A key that a client had written meanwhile then had two owners, and one that it had deleted returned. The same step now copies the
earlier versions below the later ones, as a salvage does, and removes them from the added set. A bucket that was created again regains
its versioning and object lock. If the later owner is full or a version is unreadable, the added set keeps that key's versions, and the node logs an error.

**What has no fix:** Before any added node returns, the running nodes have the same files and messages as in a cluster that was never
expanded. That must serve after its reset, so the keys of the added set are absent.

**Cost:** 503 for a few seconds and during those copies, or until all 12 disks of each set concerned are open.

**Tests:** `crates/barrow/tests/cluster/overlooked_sets.rs`. `key_of_an_overlooked_set_is_not_absent_while_its_nodes_are_down` is expected to fail.
