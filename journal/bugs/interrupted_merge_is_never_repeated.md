# An interrupted merge of an overlooked set was never repeated

**Found by:** a developer, a model, with a script for a tester's lead about crashes during a merge.

**Symptom:** One of 24 contested keys was merged before two nodes' attempts collided. Both sets then served, and status was healthy.
The other keys kept two owners, and their earlier versions were unreadable.

**Cause:** The merge runs in a view of the cluster in which the successors are active. It copied that view's retirements to the overlooked
set with the other cluster records, so the next attempt found the reset finished. The probe of a slow old disk sent them too.

**Fix:** The node's own view copies the records, and the probe sends no retirements.

**Test:** `merge_that_fails_after_its_first_step_is_repeated` in `crates/barrow/tests/cluster/overlooked_sets.rs`. The probe has no test.
