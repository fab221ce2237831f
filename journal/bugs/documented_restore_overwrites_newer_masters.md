# The documented restore replaced newer masters

- **Found by** the operator tester, a model.
- **Symptom.** The last step of "Restore lost objects" replaced intact masters with the backup's older content, and brought back deleted ones. It skipped a lost master that object lock had kept.
- **Cause.** It copied the whole bucket, and `rclone copy` replaces whatever differs and skips whatever has the same size and date.
- **Fix.** The procedure copies only the keys of `lost.json`, with `--ignore-existing`, and then downloads and compares them. A separate command replaces a key that the comparison names.
- **Tests.** `tests/operations/test_lost_set.py` runs the printed commands beside newer, deleted, locked and unusually named masters.
