# The restore of a replica was never copied

- **Found by** a tester of replication, a model. Script: `restore_after_failback_is_not_copied`.
- **Symptom.** After a failback, a deleted upload stayed current at the other site, and `compare` exited with 0.
- **Cause.** Replicas were exempt from restores and from the comparison of the order.
- **Fix.** Every restored version gets a raised order in its [stamps](../replication-stamps.md).
- **Cost.** None.
- **Tests.** `two_failbacks_keep_their_promises` in the model of replication.
