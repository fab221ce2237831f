# Status hid why a drain to a drained node waited

- **Found by** a tester, a model. Script: `drain_to_drained_node_never_ends`.
- **Symptom.** The drain had no other spare, but status said that it finishes by itself. `remove-node` asked for a drain that had just finished.
- **Cause.** Status knew none of the mover's reasons for a drain.
- **Fix.** The mover reports each obstacle, and status shows it.
- **Test.** `status_says_why_a_drain_to_a_drained_node_waits` in the simulation's `move_obstacles.rs`.
