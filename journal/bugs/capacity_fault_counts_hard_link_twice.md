# The fault `--capacity` counted a salvaged shard twice

**Found by:** the recovery tester, a model, as a lead.

**Symptom:** The salvage of a full set failed with that fault, and succeeded on real file systems.

**Cause:** The fault added the sizes of all paths, and a survivor's salvaged shard is a hard link to its retired one.

**Fix:** It counts each shard's path below `uploads/` once.

**Test:** `salvaged_shards_take_none_of_an_injected_capacity` in `crates/barrow/tests/cluster/full_reset.rs`.
