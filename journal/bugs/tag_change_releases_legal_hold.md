# A change of a tag released a legal hold at the other site

- **Found by** a tester of replication, a model. Script: `tag_change_releases_legal_hold`.
- **Symptom.** One site set a hold, the other tagged its copy or started a failback, and the hold was off at both. A lifecycle rule then deleted the version.
- **Cause.** A pending version did not record which attribute had changed, so the worker overwrote all.
- **Fix.** Holds and tags have [stamps](../replication-stamps.md). A release ends only the holds that its site has seen, and a plain remote gets a release only for a client's.
- **Cost.** New optional fields in replicated versions.
- **Tests.** `test_only_a_release_ends_a_hold_and_only_a_change_of_tags_replaces_them` in `tests/clients/test_replication.py`, and `test_two_way_keeps_a_hold_and_tags_that_the_other_site_has_not_seen` in `tests/clients/test_several_sites.py`.
