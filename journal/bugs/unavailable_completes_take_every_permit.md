# Completes that waited for shards delayed those of intact uploads

- **Found by** the fixes tester, a model.
- **Symptom.** 96 Completes of parts with 7 reachable shards failed after 44 s, instead of 4 s on 0.3.0. Other Completes and Aborts got `SlowDown` meanwhile.
- **Cause.** To [outlast a dead disk that moves](moving_dead_disk_fails_masters.md), Complete searches twice for 20 s, and it kept its permit. A pool's shares separate only sets
  and clients. Long rebuilds, the changes of a contended key, and Creates that waited for a ninth disk held their permits in the same way.
- **Fix.** Such a request moves to a secondary pool before it waits. A Complete drops its inventories first, and the part lists in that queue are bounded in bytes.
  In the script, the intact Complete and Abort now take under 1 s. The wait of 44 s stays, because without it far more masters failed.
  A request checks its access key again after that queue. Only the fixes tester's script `revoked_key_deletes_from_secondary_queue` tests that.
- **Cost.** A Complete that rebuilds takes one more inventory. A node can run 128 more Completes, with their inventories and up to 556 MiB of part lists.
- **Not covered.** The requests of a secondary pool still compete with each other. ListParts and DeleteObjects keep their permits.
  A Complete that the secondary pool refuses ends its epoch, like any that fails, so an identical running one must begin another.
- **Tests.** The cluster tests in `secondary_pools.rs`, and `secondary_pool_frees_primary_permits_and_bounds_the_memory_of_its_queue`.
