# A monitoring key could not read the usage of an empty bucket

- **Found by** the tester of a studio's administration, a model. Script: `monitoring_key_cannot_read_usage_of_empty_bucket`.
- **Symptom.** `usage BUCKET` said that it needs an admin key.
- **Cause.** It listed the bucket, to tell an empty one from an absent one.
- **Fix.** It reads the bucket's quota instead, which a monitoring key may now do. That key sees the quotas in status anyway.
- **Test.** `monitoring_key_runs_status_and_reads_or_changes_nothing`.
