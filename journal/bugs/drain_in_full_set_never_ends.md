# A drain in a full set never ended

- **Found by** a tester, a model. Script: `drain_in_full_set_never_ends`.
- **Symptom.** It filled one spare after another, and status advised to replace each.
- **Cause.** A target without space counted as failed, but a full member has used a part of its reserve, which no copy may.
- **Fix.** A full target reports that, and stays. Without a larger spare, the drain is committed if the target has the size of the source.
- **Test.** `drain_in_a_full_set_ends_on_its_first_target` in the simulation's `move_obstacles.rs`, and `drain_steps/tests.rs`.
