# Concurrent deletions of different versions of a key failed

- **Found by** the record tester, a model.
- **Symptom.** With 64 workers, a quarter of the attempts got 503, and some calls failed 3 times.
- **Cause.** A deletion reads its version and then waits for the key's register. The key logged only 32 evictions, so the deletions ahead of it outdated that read, and the wait used up the 10 s for retries.
- **Fix.** The key logs 512, and retries start for 30 s. The longer log alone still failed the test.
- **Cost.** The record of a key with hundreds of versions is up to 5 kB larger.
- **Tests.** `concurrent_deletions_of_different_versions_do_not_outdate_each_other` in the simulation's `scheduled/hot_keys.rs`.
