# The daily backup reported restored masters as missing

- **Script.** `backup_check_fails_after_restore`, which now runs the procedure's further command.
- **Found by** the tester of the operator's tools, a model.
- **Cause.** `rclone check --max-age` filters both sides, and a restored object is younger than its backup.
- **Fix.** The procedure lists the recent keys in Barrow, and checks those.
- **Test.** `test_masters_are_migrated_backed_up_and_restored`.
