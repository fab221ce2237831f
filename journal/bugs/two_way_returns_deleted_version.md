# Two-way replication returned a deleted version

- **Found by** a tester of replication, a model. Script: `two_way_returns_deleted_version`.
- **Symptom.** A wrong upload was deleted by its id, and the other site sent it back as current.
- **Cause.** A replica whose original was absent was always sent.
- **Fix.** A replica knows its origin. Only a repair returns it, and only to a bucket without rules, as in a failback.
- **Cost.** HeadObject of another site also reads the bucket.
- **Tests.** `test_two_way_returns_no_version_that_its_origin_has_deleted` in `tests/clients/test_several_sites.py`.
