# The share of slow clients starved and evicted healthy requests

**Found by** the clients tester, a model, in three scripts. All were regressions of [that share](slow_put_objects_take_every_permit.md).

| Script and symptom | Cause | Fix |
|---|---|---|
| `brief_stall_starves_fast_master`: after a stall of 1.5 s, an upload got no permit for 2 minutes | A lag of 1 s marked a body as slow for good, and only a fast body clears its sender | A lag counts only while it lasts |
| `small_put_fails_beside_free_permits`: a PutObject of 5 bytes failed 3 attempts beside 8 free permits | Its client's other bodies filled the share, which held even on an otherwise idle node | After a fifth of its timeout, a slow client gets the permits that no other client waits for, except the last |
| `body_above_minimum_rate_is_evicted`: `rclone rcat` at 2 MiB/s got `RequestTimeout` and failed | Any body that had been awaited for 5 s could be evicted | Above the minimum rate, eviction spares a body that its client may be unable to resend, or that will end within a third of the queue timeout |

Evicting last attempts too [failed masters](shares_evict_or_block_other_requests.md), so they stay exempt.
Eviction above the minimum rate remains, because 32 parts of 64 MiB at 300 kB/s would otherwise outlast all 3 attempts of another client.

**Cost.** A client that arrives beside slow ones can have a single permit for up to 17 s. Streams that get [their permits](slow_streams_take_every_permit.md) before they are known to be slow keep them until they end.

**Tests.** `body_that_catches_up_after_a_stall_ends_as_fast`, `slow_client_gets_free_permits_beyond_its_share_until_another_client_waits` and
`stream_or_body_that_ends_soon_is_not_evicted_above_the_minimum_rate`.
