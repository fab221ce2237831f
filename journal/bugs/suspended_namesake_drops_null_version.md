# A namesake's suspended versioning dropped a locked null version

**Found by:** a tester of the fixes, a model, as a lead.

**Symptom:** A reset had overlooked the set with a bucket that had object lock. A client created the bucket again, suspended its
versioning and wrote a key. The merge then deleted that key's earlier `null` version.

**Cause:** Any write under suspended versioning counted as a deliberate replacement, although the suspension was another bucket's.
Salvage uses the same rule.

**Fix:** A suspension counts only in the version's own bucket generation. Otherwise the version returns under its unique id.
That alone let a repeated salvage revive a restored version that a client had replaced, so a write under suspension now logs the version that it removes.

**Test:** `suspended_versioning_of_a_namesake_drops_no_overlooked_null_version` in `crates/barrow/tests/cluster/overlooked_sets.rs`.
