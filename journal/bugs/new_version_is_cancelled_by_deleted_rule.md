# A deleted rule cancelled a version that was written after its return

- **Found by** a tester of replication, a model. Script: `new_version_is_cancelled_by_deleted_rule`.
- **Symptom.** The version went from `PENDING` to no status, and had no copy.
- **Cause.** The worker read the rules, waited 10 s for its predecessor, and cancelled whatever was pending then.
- **Fix.** The swap ignores a cancellation while the bucket has a rule for the destination.
- **Cost.** None.
- **Tests.** `cancelled_copy_needs_another_scan` in `crates/protocol/src/records/key/outbox/tests.rs`.
