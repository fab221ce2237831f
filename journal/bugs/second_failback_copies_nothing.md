# A second failback copied nothing

- **Found by** a tester of replication, a model. Script: `second_failback_copies_nothing`.
- **Symptom.** After a rehearsal, no master reached a new first site, and nothing was pending.
- **Cause.** The scan skipped versions with a state for that remote's name.
- **Fix.** A destination whose rules return gets a new epoch, and the scan queues the states of earlier ones.
- **Cost.** Such a rule verifies every copy again.
- **Tests.** `test_rule_that_returns_sends_what_the_remote_has_missed_or_lost` in `tests/clients/test_replication.py`, and `test_clients_move_to_the_second_site_and_back` in `tests/operations/test_second_site.py`.
