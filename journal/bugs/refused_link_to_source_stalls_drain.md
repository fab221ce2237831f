# A drain stalled if its source refused the target's connections

- **Found by** a tester, a model. Script: `refused_link_to_source_stalls_drain`.
- **Symptom.** The drain never ended.
- **Cause.** Only a timeout made the mover give up the copy.
- **Fix.** Any failed call does, after the same 20 s. The shards are then rebuilt.
- **Test.** `drain_ends_although_its_source_refuses_the_calls_of_its_target` in the simulation's `move_obstacles.rs`.
