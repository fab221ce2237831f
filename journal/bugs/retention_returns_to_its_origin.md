# A retention or a restore returned to its origin

- **Found by** the tester of the stamps, a model, before any release. Scripts: `retention_echo_changes_mode`, `retention_echo_undoes_bypass` and `restore_returns_expired_version`.
- **Symptom.** In two-way replication, a GOVERNANCE retention came back as COMPLIANCE from a site with that default, or came back after its removal. A restored version came back after its origin had expired it.
- **Cause.** To serve chains, a site queued every received change for all its destinations. Holds and tags have stamps, so their echo changes nothing. A retention has none, and a restore replaces a marker without one.
- **Fix.** A received restore has a flag of its own, and replaces no unstamped marker at the origin. Retentions have [stamps](../retention-stamps.md).
- **A fix that failed.** It sent a received retention only from one replica to another, and caused [two further bugs](retention_misses_or_returns_between_sites.md).
- **Tests.** `test_two_way_returns_no_retention_to_the_site_that_has_set_it` in `tests/clients/test_several_sites.py`, and the scripts in `tests/cases`.
