# A late copy stayed current above the newest master

- **Found by** a tester of replication, a model. Script: `late_copy_hides_newest_master`.
- **Symptom.** Below a marker that was not replicated, an old draft became current at the remote, whose lifecycle rule deleted the master.
- **Cause.** Only the current version was ever copied again.
- **Fix.** A queue ends with a check of the newest replicated version, which `compare` shares.
- **Cost.** A pass that does not end with the current version makes one more HeadObject.
- **Tests.** `test_newest_copy_is_current_below_versions_that_are_not_replicated` in `tests/clients/test_replication.py`.
