# The documented backup and restore skipped keys without an error

- **Found by** the third operator tester, a model, as a lead. A test of all special characters and key shapes found the other forms.
- **Symptom.** Each of these ended with exit status 0:
  - The backup and the migration skipped `/a`, `a/`, `a//b` and `a/../b`. The manual admitted that.
  - The restore of lost objects ignored a key that the backup lacked, or whose name it had encoded wrongly, as with U+201B.
    The lead's U+240A was already encoded correctly.
  - With rclone 1.60, the copy during the loss of a set skipped `a/b` if `a` was a key too.
- **Cause.** rclone maps keys to paths, and that mapping is not reversible. `--files-from-raw` ignores a name that neither store has, also in `check`.
  With `--no-traverse`, a file hides the directory of the same name.
- **Fix.** `format_keys` names the keys that rclone cannot copy and fails, and each procedure that starts from Barrow or an old store runs it on a listing
  that rclone has not made. The restore compares its list with the result. The copy takes one run for each depth.
- **Cost.** A backup lists the bucket once more. It fails while the bucket has such a key, including a folder marker, but copies all others.
- **Tests.** `tests/operations/test_backup_keys.py`, which passes with rclone 1.60 and 1.73.
