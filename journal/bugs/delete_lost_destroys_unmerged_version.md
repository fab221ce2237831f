# `delete-lost` destroyed a version whose shards were on an overlooked set

**Found by:** a tester of the fixes, a model, by reading. A developer, a model, reproduced it.

**Symptom:** A version did not fit into its key's home during a [merge](overlooked_set_serves_before_merge.md). `at-risk` called it `lost`, although the added set had
its 12 shards. `delete-lost` deleted it, and no salvage restored it afterwards.

**Cause:** The merge moves a version's record before its shards, and both commands looked only at the set that has the record.

**Fix:** Both also ask every overlooked set. If one may have the shards, the version is `unavailable` and stays. A salvage that names the disks of that set copies them.

**Cost:** While 8 disks of an overlooked set do not answer, no object is proven lost.

**Open:** The merge is not repeated by itself. Until that salvage, the 503 of a GET still says that the home has too few shards and the object is lost.

**Test:** `unmerged_version_is_not_lost_while_the_added_set_has_its_shards` in `crates/barrow/tests/cluster/overlooked_sets.rs`.
