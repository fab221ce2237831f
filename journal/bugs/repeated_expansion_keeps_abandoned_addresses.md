# A repeated expansion kept the addresses of an abandoned one

**Found by:** the operator tester, a model.

**Symptom:** Older nodes had loaded a file with the added nodes, and then one without. After an expansion with the same names at
other ports, their listings got 503.

**Cause:** A known name kept its address, because that might come from the configuration.

**Fix:** Only the nodes of the current configuration keep theirs.

**Test:** `join_waits_until_an_old_node_has_dropped_a_wrong_address` in `crates/barrow/tests/cluster/expansion.rs`.
