# With 6 nodes down, a master was sent without end

- **Found by** a tester of the leads, a model. Script: `stopped_rack_repeats_parts_of_copies`.
- **Symptom.** It was `PENDING` after 200 s and 6.5 times its size, and status blamed the remote.
- **Cause.** An attempt ended at the sixth node on which a part had failed, and its other parts kept running.
- **Fix.** Unreachable nodes get no part, and silent ones count toward no limit. After 6 other failures no part starts,
  but the attempt goes on if a running one succeeds. So a rack without a link to the remote is covered too.
- **Cost.** Up to 250 ms for each master while a node is silent.
- **Tests.** `test_nodes_without_a_link_leave_their_copies_to_the_others` in `tests/clients/test_faulty_targets.py`
  counts the parts with 6 failing nodes. Only the script stops them, since that needs 24 nodes.
