# A retention missed a third site, or returned after its removal

- **Found by** the tester of the last fixes, a model. Scripts: `origin_drops_retention_for_third_site` and `retention_returns_after_concurrent_writes`.
- **Symptom.** A retention that a client set on a replica reached the origin, which said `COMPLETED` while its other remote had no lock. A removed
  retention returned to a duplicate at the origin.
- **Cause.** A site could not tell where a received retention had come from, and guessed that from whether both versions were replicas.
- **Fix.** Each change has a [stamp](../retention-stamps.md), and a site applies it once.
- **Cost.** About 40 bytes in a replicated version for each site whose clients have changed its retention. A change that a copy satisfies already takes one request.
- **Tests.** `each_retention_arrives_everywhere_once` in the model, and the last three tests of `tests/clients/test_several_sites.py`.
