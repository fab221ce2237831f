# Completes that wait for shards delay those of intact uploads

- **Found by** the fixes tester, a model.
- **Symptom.** 96 Completes of parts with 7 reachable shards failed after 44 s, instead of 4 s on 0.3.0. Other Completes and Aborts got `SlowDown` meanwhile.
- **Cause.** To [outlast a dead disk that moves](moving_dead_disk_fails_masters.md), Complete searches twice for 20 s, and keeps its permit.
- **Fix.** None was attempted, for lack of time. The wait stays, because without it far more masters failed. It should give up its permit.
- **Tests.** `complete_without_sources_releases_its_permit_within_the_queue_timeout` is expected to fail.
