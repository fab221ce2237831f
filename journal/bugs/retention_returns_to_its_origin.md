# A retention or a restore returned to its origin

- **Found by** the tester of the stamps, a model, before any release. Scripts: `retention_echo_changes_mode`, `retention_echo_undoes_bypass` and `restore_returns_expired_version`.
- **Symptom.** In two-way replication, a GOVERNANCE retention came back as COMPLIANCE from a site with that default, or came back after its removal. A restored version came back after its origin had expired it.
- **Cause.** To serve chains, a site queued every received change for all its destinations. Holds and tags have stamps, so their echo changes nothing. A retention has none, and a restore replaces a marker without one.
- **Fix.** Received work has flags of its own. A received retention goes only from one replica to another, and a received restore replaces no unstamped marker at the origin.
- **Cost.** A retention that a client sets on a replica reaches the origin, but not the origin's other remotes. `compare` lists that.
- **What remains.** A retention still returns to a duplicate at the origin (`retention_returns_after_concurrent_writes`), and by reading between two replicas. The cost above is an open bug too
  (`origin_drops_retention_for_third_site`). Telling replicas from originals was the wrong test: the sender's id in the queue, or a stamp for retentions, would end all three.
- **Tests.** `test_two_way_returns_no_retention_to_the_site_that_has_set_it` in `tests/clients/test_several_sites.py`, and the scripts in `tests/cases`.
