# A rule deleted objects after its removal was acknowledged

**Found by** a review of the versioning code, by a model, and first shown by the tester of known limits, a model.

**Symptom.** The coordinator paused during a lifecycle pass. DeleteBucketLifecycle got 204 and the objects still read. When the
coordinator resumed, it deleted up to 8 of them.

**Cause.** The rule and the key are in different registers, and nothing ordered the swap of the key with the removal of the rule.

**Fix.** A set has one register that names the up to 32 keys whose expiries may be running. A change of a bucket's settings reads it on every
set, and raises a counter in each of those keys before it answers. An expiry swaps only if the counter is unchanged.
`crates/set_client/src/expiries.rs` has the order of the steps.

The report proposed a deadline, or a bucket revision that the acceptors check. Both were rejected: a deletion that one disk has accepted
in time can be adopted by any later round.

**Cost.** Two more register changes per 32 expiries, and one more read per set for a change of settings. The register and the
counter are formats of cluster version 4, so the fix applies once the upgrade has finished.

**Test.** `paused_expiry_deletes_nothing_after_the_removal_of_its_rule` in the simulation.
- **Regression.** At first, full disks refused the new register, so no rule freed their space. `version_whose_flush_fails_is_counted_listed_repaired_and_expired` showed that. They now accept it like a deletion.
