# After a failed merge, a node served a replaced object and lost writes

**Found by:** a developer, a model, by reading, and then on a cluster of 8 nodes.

**Symptom:** A version of an overlooked set did not fit into its key's home. The home's nodes then paused for 12 s during a GET.
That node returned the replaced object, also after the pause, and acknowledged a PUT that another node did not see.

**Cause:** A [failed merge](overlooked_set_serves_before_merge.md) leaves two owners. A reader whose home is silent accepts and caches any set that owns the key.

**Fix:** The merge gives the overlooked set's record a reserved ownership generation, and ends its open uploads. A request uses such a record only
if the home forwards to it. No format changes.

**Cost:** That key answers 503 while its home is down. Nodes of 0.3.0 ignore the reserved generation.

**Test:** `unmerged_key_serves_no_replaced_object_while_its_home_is_down` in `crates/barrow/tests/cluster/overlooked_sets.rs`.
