# A reset released legal holds at the other site

- **Found by** a tester of recovery, a model. Script: `reset_removes_legal_hold_at_other_site`.
- **Symptom.** After the reset of a set with pending replicas, their originals lost their holds and tags.
- **Cause.** The import queued every pending version for a comparison, which overwrote the original.
- **Fix.** The import keeps the reason and the work. With [stamps](../replication-stamps.md), no comparison releases a hold or replaces newer tags.
- **Cost.** None.
- **Tests.** `test_only_a_release_ends_a_hold_and_only_a_change_of_tags_replaces_them` in `tests/clients/test_replication.py`, and `test_two_way_keeps_a_hold_and_tags_that_the_other_site_has_not_seen` in `tests/clients/test_several_sites.py`.
