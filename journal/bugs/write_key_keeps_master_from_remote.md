# A key with only `write` kept its master from the remote

- **Found by** a tester of access, a model. Script: `write_key_keeps_master_from_remote`.
- **Symptom.** An upload claimed to be the replica of an earlier draft, and was `COMPLETED` without a copy.
- **Cause.** Any key could set the source id, and an equal id counted as a copy.
- **Fix.** The claim [needs rights](any_key_skips_replication_of_changes.md), and a version with another size or ETag is no copy. The script was adapted to accept the 403, and then to upload without the headers.
- **Cost.** None.
- **Tests.** `test_header_of_replication_needs_a_signature_and_rights` in `tests/clients/test_several_sites.py`.
