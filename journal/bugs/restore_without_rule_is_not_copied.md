# A restore without a rule was forgotten

- **Found by** a tester of replication, a model. Script: `restore_without_rule_is_not_copied`.
- **Symptom.** The rule returned and the version was `COMPLETED`, but the deleted upload stayed current at the remote.
- **Cause.** The cancellation dropped the only record of the restore.
- **Fix.** The restore is in the version's [stamps](../replication-stamps.md), and a cancellation keeps the state.
- **Cost.** None.
- **Tests.** `test_rule_that_returns_sends_what_the_remote_has_missed_or_lost` in `tests/clients/test_replication.py`.
