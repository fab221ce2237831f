# Last attempts, and the streams of two clients, took every permit

- **Found by** the fixes tester, a model.
- **Symptom.** Beside 32 such bodies at 300 kB/s, a fast part got `SlowDown` after 50 s. In `stream_share_refuses_small_put`, so did a PutObject of 5 bytes
  beside 28 streams of its client and 4 free permits.
- **Cause.** The [share of streams](slow_streams_take_every_permit.md) counted per client, ignored last attempts, which are not evicted either, and applied to bodies of any size.
- **Fix.** One share of seven eighths counts all bodies above 2 MiB that are arriving and cannot be evicted. An upload or client without such a body is exempt, so that its own last attempt is not blocked.
- **Cost.** A last attempt can wait while first attempts get the last eighth.
- **What remains.** Five or more slow senders can still take every permit together. A body's speed is unknown at its grant, and evicting these bodies
  [failed masters](shares_evict_or_block_other_requests.md).
- **Test.** `unevictable_bodies_leave_an_eighth_to_other_senders_and_small_bodies` in the scheduler's tests.
