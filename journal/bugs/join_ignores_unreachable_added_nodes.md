# Nodes joined although the older ones could not call them

**Found by:** the operator tester, a model.

**Symptom:** Behind a one-way firewall, `expand` exited with 0 and listings got 503.

**Cause:** The join tested only the calls of the added nodes.

**Fix:** Before its proposal, an added node asks every older node to call all added ones, and waits while any reports a failure. A
node that is down, or of an earlier release, gives no verdict.

**Cost:** One call from each older node to each added one per attempt. A frozen older node delays an attempt by 10 s.

**Test:** `join_waits_until_an_old_node_has_dropped_a_wrong_address` in `crates/barrow/tests/cluster/expansion.rs`.
