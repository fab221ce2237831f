# An empty multipart object blocked its key after a reset

- **Found by** a tester of replication, a model. Script: `reset_breaks_pending_copies`.
- **Symptom.** It and its later versions stayed `PENDING`.
- **Cause.** A reset imports it without a manifest.
- **Fix.** The worker derives its one empty part, as GetObject does.
- **Cost.** None.
- **Tests.** `test_empty_multipart_object_is_copied_after_a_reset` in `tests/clients/test_faulty_targets.py`.
