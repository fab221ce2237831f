# The documented migration kept deleted keys

- **Found by** the operator tester, a model.
- **Symptom.** A key that was deleted from the old store between the two copies stayed in Barrow, and the check passed. A change of metadata alone was not copied either.
- **Cause.** The check had `--one-way`, and rclone compares only sizes and dates.
- **Fix.** The check compares in both directions. rclone cannot compare metadata, so the page says how to copy such keys again.
- **Tests.** `test_masters_are_migrated_backed_up_and_restored` in `tests/operations/test_procedures.py`.
