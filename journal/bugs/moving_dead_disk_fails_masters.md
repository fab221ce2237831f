# Masters fail under a dead disk that moves

No master failed in the last five runs with enough CPU time, but the case still misses its goodput. [awaited-hints.md](../awaited-hints.md#seed-5095) has the
latest causes and figures; those below are earlier.

**Found by** `barrow bench sweep --seed 5095`.

**How it shows.** 261 clients overload a set. One disk has errors, one has latency, and another dies every 7 s. Parts spend two
attempts in the queue, and the third got 500.

**Cause.** A part waits seconds for its disks, and a stream that failed in that time was lost for good.

**Fix.**

- A retry keeps its frames, and sends a shard up to 8 more times to a disk that has returned.
- A commit that a start has voided is requested up to 8 times instead of once.
- A late stream is no longer dropped for finding a lower version, such as the part's failed attempt.
- Markers and the reads of the part wait up to 20 s for a quorum. A holder that restarts meanwhile reports its commit again.
- A first attempt with only 9 working streams gets standby streams and keeps its frames too, within half of the budget. That cut the answers
  of 500 from 887 to 48.
- Complete waits up to 20 s for a part to have 8 reachable shards, and blames no target for that. A round with progress resets its count of failed rounds.
- Complete is repeated for 10 s after a transient failure that a check of the quorum does not confirm. It resumed only after a confirmed one.
- From a write delay of 5 s, backfill restores quorums with repair's share instead of the clients' priority.

These are single runs of development builds, on a machine with a load of about 50 to 340.

| Build | Failed masters of 261 |
|---|---|
| Before first attempts had markers | 76 |
| With [those markers](power_failure_makes_unacknowledged_part_lost.md) | 145, 157 |
| Drafts of that | 36, 30 |
| The first four changes | 15, 5 |
| Also standby streams for first attempts | 5, from Complete |
| Also the wait for a part's shards | 1, 1, 0 |
| Also backfill that yields | 0, 0, 0, and 38 while the load was 175 |
| That, after a starting disk began to fence every open upload | 58, 123, 68, from Complete |
| Also the repetition of Complete | 9, 0, 1, 1 |
| Also a [secondary pool](unavailable_completes_take_every_permit.md) for Completes that rebuild | 0, 0 while the load fell from 90 to 20; 10 to 225 in 7 runs at higher loads |

The result depends mostly on the CPU time that the nodes get. In simultaneous runs of optimized builds at a load of 350, 118 and 131 masters failed
without the last change, and 118 and 148 with it. None of these 13 runs lost a finished master.

**What remains.** Third attempts of parts get `SlowDown`. The set reaches 55% of its roofline, with about 5,000 rebuilt shards. So the
76 s in flight take about 140 s, which three queue timeouts barely cover. Avoiding those rebuilds needs a handoff of missed shards.

**Cost.** Up to 1 GiB of memory per node, and a permit for those 20 s. On a set with 9 disks, each part copies 3 shards for its standby streams; that is
not measured. In overload, parts with 8 reachable shards regain the ninth more slowly, and more rebuilds are left to Complete.

**Tests.** In the simulation's `scheduled/parts.rs`: `retry_is_stored_although_every_disk_fails_in_turn_during_its_body`, which is expected to fail for a first
attempt with spare streams, `part_is_marked_although_its_holders_restart_and_its_quorum_has_a_gap`,
`first_attempt_with_nine_streams_replaces_a_failed_one_with_a_returned_disk` and `complete_waits_for_the_eighth_shard_of_a_part_while_the_set_has_a_quorum`.
The cluster test `complete_resumes_after_a_failure_that_leaves_the_set_a_quorum`. Backfill's class has only a unit test of its choice.

[lagging-disks.md](../lagging-disks.md#why-masters-failed-in-seed-5095) has three further causes, and their fixes.
