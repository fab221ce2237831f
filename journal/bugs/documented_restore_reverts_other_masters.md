# The documented restore of one master reverted others

- **Found by** the operator tester, a model.
- **Symptom.** Restoring `film/master.mov` also reverted `film/trailer/master.mov`.
- **Cause.** An rclone pattern without a leading `/` matches at every depth.
- **Fix.** The printed patterns are anchored, and the page says which characters to escape.
- **Tests.** `test_deleted_and_overwritten_masters_are_restored` in `tests/operations/test_procedures.py`.
