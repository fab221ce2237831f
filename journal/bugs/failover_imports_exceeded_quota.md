# After a failover, every write exceeded the quota

- **Found by** a tester of replication, a model. Script: `failover_imports_exceeded_quota`.
- **Symptom.** The first site used 20% of its quota. The second had kept the deleted versions, and was at 160%.
- **Cause.** The import always set the quota.
- **Fix.** It skips an exceeded quota with a warning, except 0, which is meant to stop writes. `--without` accepts
  `quota`.
- **Cost.** The bucket has no new quota until the operator sets one.
- **Tests.** `test_exceeded_quota_is_skipped_unless_it_is_zero` in `tests/operations/test_bucket_import.py`.
