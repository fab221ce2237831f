# An abandoned expansion blocked all later ones

**Found by:** the operator tester, a model.

**Symptom:** A proposal reached 3 disks of a node that crashed. Status showed no added node, so the operator removed them. Nodes
with other names then exited at every attempt.

**Cause:** Readers ignore a proposal, but it bound every later proposer.

**Fix:** A later proposal replaces it. An expansion is binding only once a second swap on set 0 has listed it, which readers and
status see.

That swap can itself reach a minority of disks and take effect later, if the fault begins between the two swaps. The added nodes
must then return under the same names.

**Cost:** One more swap per join. Proposals are replaced only from cluster version 4 on.

**Test:** `later_expansion_replaces_an_abandoned_proposal` and the model in `crates/protocol/tests/model/expansion.rs`.
