# A key that MinIO does not list was copied twice

- **Found by** a tester of replication, a model. Script: `minio_hidden_key_is_duplicated`.
- **Symptom.** After a rule's deletion, a change of tags and the rule's return, MinIO had 4 copies of 2 versions.
- **Cause.** The cancellation forgot the copy's id, and the search depends on the listing.
- **Fix.** A cancellation keeps the id.
- **Cost.** None.
- **Tests.** `cancelled_copy_needs_another_scan` in `crates/protocol/src/records/key/outbox/tests.rs`.
