# Copies continued after their rule and remote were removed

- **Found by** a tester of a studio's use, a model. Script: `copies_continue_after_rule_removal`.
- **Symptom.** 19 further versions of one key reached the remote.
- **Cause.** The worker read the rules and the remote once for each pass.
- **Fix.** The swap that records a copy tells whether the rule still exists, and each version gets the configured remote anew. The parts of a master read the rules every 5 s.
- **Cost.** None for a small object.
- **Tests.** `test_deletion_of_the_rules_ends_a_running_backlog` in `tests/clients/test_replication.py`.
