# A reset forgot a pending restore

- **Found by** a tester of replication, a model. Script: `reset_breaks_pending_copies`.
- **Symptom.** The deleted upload stayed current at the remote.
- **Cause.** The import replaced the reason of every pending copy.
- **Fix.** It keeps the reason, the work, the stamps and the key's highest deleted order.
- **Cost.** None.
- **Tests.** `import_keeps_a_pending_restore` in `crates/protocol/src/records/key/outbox/tests.rs`.
