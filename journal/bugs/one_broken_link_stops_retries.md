# One broken link stopped all retries of a set

- **Found by** a tester of replication, a model. Script: `one_broken_link_stops_retries`.
- **Symptom.** A version stayed `PENDING` for good, although 11 of 12 nodes reached the remote.
- **Cause.** Only the set's coordinator repeated a failed queue.
- **Fix.** After any failure, a node [delegates its next attempts](../delegated-attempts.md) on that target to another
  node.
- **Cost.** The call `AttemptDelivery`, from cluster version 6 on.
- **Tests.** `test_nodes_without_a_link_leave_their_copies_to_the_others` in `tests/clients/test_faulty_targets.py`. The
  simulation must reach the delegation.
