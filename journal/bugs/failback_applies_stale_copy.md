# A failback applied a stale copy to its original

- **Found by** a tester of replication, a model. Script: `failback_applies_stale_copy`.
- **Symptom.** A restore had made a second copy, and only that got a later hold. The failback released the original's hold, or never ended.
- **Cause.** Both replicas counted as authoritative for one original.
- **Fix.** Holds merge by their [stamps](../replication-stamps.md), and the newest tags among the versions of one origin count.
- **Cost.** A difference of a replica reads the key's other versions.
- **Tests.** `two_failbacks_keep_their_promises` in the model of replication.
