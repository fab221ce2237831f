# A failback revived deleted masters

- **Found by** a tester of replication, a model. Script: `failback_revives_deleted_master`.
- **Symptom.** The first site served masters that were deleted at the second, and `compare` exited with 0.
- **Cause.** A scanned marker was sent only above a known origin, which a `null` or pending version is not.
- **Fix.** A marker is sent above any object with a lower order in its [stamps](../replication-stamps.md).
- **Cost.** None.
- **Tests.** `two_failbacks_keep_their_promises` in the model of replication.
