# A failback locked expired versions again, or waited for them

- **Found by** a tester of replication, a model. Script: `failback_locks_expired_versions` and
  `failback_waits_for_expired_version`, both with the new step 1.
- **Symptom.** A version whose retention had ended got 7 years of `COMPLIANCE` at both sites. A surviving site's
  lifecycle rule deleted a verified version, so step 3 never ended.
- **Cause.** Step 1 imported the default retention, and left a surviving site's lifecycle rules and quota in force. The
  first site cannot tell a failback from ordinary copies, to which those settings must apply.
- **Fix.** Step 1 has `--clear lifecycle,quota,default-retention`, and step 4 restores them. The first design had
  `--without` and three more commands for each bucket. One of them, `put-object-lock-configuration`, would have enabled
  object lock for good on a bucket without it.
- **Cost.** Until step 4, the first site's buckets lack these settings.
- **Tests.** `test_cleared_settings_are_removed_although_the_file_has_them` in `tests/operations/test_bucket_import.py`,
  and `tests/operations/test_second_site.py`.
