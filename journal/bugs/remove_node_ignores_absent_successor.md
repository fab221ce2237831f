# `remove-node` accepted a needed node while its successor was down

- **Found by** a tester, a model, with `remove_node_ignores_absent_successor`.
- **Symptom.** An object whose eighth shard was on the removed node turned from `unavailable` to `lost`.
- **Cause.** The command refused only while a successor was known to be refilling, which a disk that is out of service is not. It also ignored open
  uploads, which a refilled disk can lack.
- **Fix.** Every successor must be known to lack no object, and the open uploads of its set must be readable without the node.
- **Cost.** A node cannot be removed while one of its successors is down.
- **Tests.** `disk_that_fails_during_its_drain_is_not_given_up_and_not_removed` and
  `part_with_its_eighth_shard_on_a_vacated_disk_is_unavailable_and_then_completes` in `scheduled/former_disks.rs`.
