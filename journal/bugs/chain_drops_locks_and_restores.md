# A chain of sites dropped locks, markers and restores

- **Found by** a tester of replication, a model. Script: `chain_drops_locks_and_restores`.
- **Symptom.** With A to B to C, C got no later change, while B showed `COMPLETED`.
- **Cause.** Changes that arrived were not sent on, because they could have returned and undone later ones.
- **Fix.** With [stamps](../replication-stamps.md) they cannot, so they are queued for every destination.
- **Cost.** A change also returns to its sender, as one HeadObject.
- **Tests.** `test_chain_passes_on_locks_markers_and_restores` in `tests/clients/test_several_sites.py`.
