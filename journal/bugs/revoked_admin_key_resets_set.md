# A revoked admin key reset a set

**Found by:** the operator tester, a model.

**Symptom:** The 3 survivors had missed the revocation, and `reset-set` accepted the key.

**Cause:** Without a quorum, the command is checked only against the disks that answer. Those cannot tell a revoked key from a
valid one.

**Fix:** The call then has to prove the secret of every admin key of its node that is not known to be revoked. The last admin key
cannot be revoked, so the caller has a valid one. `fault` and `cluster format` need the same proof.

**Reports:** Status and the other reports at first still accepted a revoked key on a node that reached no disk with the revocation.
We called that unfixable, because the node has the same files and messages as without the revocation. That assumed that it must
report the outage to any single key. It now asks for the same proofs, and otherwise answers 503, so a monitoring key has only the
metrics in a total outage. This also closed a wider gap: reports had skipped the check whenever it took over 500 ms.

**What remains:** A node that was down while all its admin keys were replaced and revoked still accepts them while it is cut off.
Refusing those too would leave no way to diagnose or reset a cluster without a quorum.

**Cost:** The operator needs all those secrets, or has to remove the other keys from the nodes' files.

**Test:** `revoked_key_neither_resets_the_set_nor_works_afterwards` in `crates/barrow/tests/cluster/outdated_survivors.rs`.
`revoked_key_gets_no_status_from_a_node_that_has_missed_the_revocation` covers the reports.
