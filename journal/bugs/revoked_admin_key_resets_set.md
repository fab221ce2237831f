# A revoked admin key reset a set

**Found by:** the operator tester, a model.

**Symptom:** The 3 survivors had missed the revocation, and `reset-set` accepted the key.

**Cause:** Without a quorum, the command is checked only against the disks that answer. Those cannot tell a revoked key from a
valid one.

**Fix:** The call then has to prove the secret of every admin key of its node that is not known to be revoked. The last admin key
cannot be revoked, so the caller has a valid one. `fault` and `cluster format` need the same proof.

**What has no fix:** Status and the other reports still accept a revoked key on a node that reaches no disk with the revocation. That
node has the same files and messages as in a history without the revocation, where it must report the outage to that key. A
monitoring key has no other secret to prove. Letting `revoke-key` wait for every node would only move the case: the key would
still work on a node that was down, and the command would fail whenever one is.

**Cost:** The operator needs all those secrets, or has to remove the other keys from the nodes' files.

**Test:** `revoked_key_neither_resets_the_set_nor_works_afterwards` in `crates/barrow/tests/cluster/outdated_survivors.rs`.
`revoked_key_gets_no_status_from_a_node_that_has_missed_the_revocation` is expected to fail.
