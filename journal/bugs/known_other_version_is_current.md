# Three orders of deletions left another version current at the remote

- **Found by** the known issues of 0.5.0. Script: `known_other_version_is_current`.
- **Symptom.** A deleted version stayed current there, or a restored one hid a client's newer object.
- **Cause.** The swap guessed the remote's state from the deleted version, and the worker replaced whatever was current.
- **Fix.** A restore raises the version's [stamps](../replication-stamps.md) just above the deleted ones, and the worker replaces only a lower one.
- **Cost.** One more number in a replicated key's record.
- **Tests.** `test_restore_hides_no_newer_object_of_the_remote` and `test_newest_copy_is_current_below_versions_that_are_not_replicated` in `tests/clients/test_replication.py`.
