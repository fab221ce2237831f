# A broken link stalled a drain or a takeover

- **Found by** a tester, a model. Script: `broken_link_stalls_move`.
- **Symptom.** Two movers replaced each other's target for ever, or no spare took over.
- **Cause.** Each mover took a node that only it could not reach for a dead one.
- **Fix.** A survey asks such a node through 3 others. See [one decision for moves](../move-decisions.md).
- **Cost.** A survey beside a node that drops packets takes up to 4 s instead of 3 s.
- **Test.** `spare_takes_over_although_the_mover_cannot_reach_its_node` and `disk_that_other_nodes_reach_is_not_given_up` in the simulation's
  `move_obstacles.rs`.
