# An abandoned expansion blocked all later ones

**Found by:** the operator tester, a model.

**Symptom:** A proposal reached 3 disks of a node that crashed. Status showed no added node, so the operator removed them. Nodes
with other names then exited at every attempt.

**Cause:** Readers ignore a proposal, but it bound every later proposer.

**Fix:** A later proposal replaces it. An expansion is binding only once a second swap on set 0 has listed it, which readers and
status see.

That swap can itself reach a few disks, and once took effect after status had omitted the added nodes. Status therefore commits a
proposal again when it finds one, which either finishes the interrupted swap or outranks it for good.

**Cost:** One more swap per join, and one more read per status. Proposals are replaced only from cluster version 4 on.

**Test:** `later_expansion_replaces_an_abandoned_proposal` and the model in `crates/protocol/tests/model/expansion.rs`, and
`abandoned_expansion_that_status_has_omitted_is_never_listed` in `testing/simulation/src/scheduled/expansion.rs`.
