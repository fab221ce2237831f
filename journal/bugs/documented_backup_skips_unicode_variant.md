# The documented backup skipped a key

- **Found by** the operator tester, a model.
- **Symptom.** Of two keys that differ only in Unicode normalization, the backup had one, and its check passed.
- **Cause.** rclone normalizes names when it matches the two stores.
- **Fix.** Each printed command that matches whole buckets has `--no-unicode-normalization`.
- **Tests.** `test_survivors_are_copied_out_and_only_lost_masters_are_restored` has such keys.
