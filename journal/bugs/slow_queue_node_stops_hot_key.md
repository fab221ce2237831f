# One impaired node nearly stopped a contended key

- **Found by** the record tester, a model.
- **Symptom.** The key fell from 8 changes per second to under 1 if the node with its [proposer queue](hot_versioned_keys.md) answered 0.4 s late, or if one writer's node reached only 8 disks.
- **Cause.** Each turn needs round trips to the queue's member, and only failed members were skipped. A node without a quorum used each of its turns to wait 10 s for silent members.
- **Fix.** The queue is on the first member that is neither failed nor slow, and a node leaves it while it knows of no write quorum. The turn in which it learns that still takes 10 s.
- **Tests.** `slow_node_with_the_proposer_queue_delays_no_other_writer` and `writer_without_a_quorum_delays_no_other_writer` in the simulation's `scheduled/hot_keys.rs`.
