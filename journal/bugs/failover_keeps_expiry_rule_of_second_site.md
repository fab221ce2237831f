# A failover kept the second site's expiry rule

- **Found by** a tester of the operator's tools, a model. Script: `failover_keeps_expiry_rule_of_second_site`.
- **Symptom.** After `import-buckets`, the replica's own lifecycle rule deleted versions that clients had written since.
- **Cause.** The import skipped every setting that the file lacked.
- **Fix.** It removes those, and says so. Versioning and object lock stay, because no bucket can lose them. It also sets
  no lifecycle rule after versioning has failed, where `Expiration` would delete for good.
- **Cost.** A command that relied on the merge needs `--without`.
- **Tests.** `test_settings_that_the_file_lacks_are_removed` and
  `test_lifecycle_rules_are_not_set_without_their_versioning` in `tests/operations/test_bucket_import.py`.
