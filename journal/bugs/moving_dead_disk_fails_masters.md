# Masters fail under a dead disk that moves

This is only partly fixed.

**Found by** `barrow bench sweep --seed 5095`.

**How it shows.** 261 clients overload a set. One disk has errors, one has latency, and another dies every 7 s. Parts spend two
attempts in the queue, and the third got 500.

**Cause.** A part waits seconds for its disks, and a stream that failed in that time was lost for good.

**Fix.**

- A retry keeps its frames, and sends a shard up to 8 more times to a disk that has returned.
- A commit that a start has voided is requested up to 8 times instead of once.
- A late stream is no longer dropped for finding a lower version, such as the part's failed attempt.
- Markers and the reads of the part wait up to 20 s for a quorum. A holder that restarts meanwhile reports its commit again.

These are single runs of development builds, on a machine with a load of about 50 to 340.

| Build | Failed masters of 261 |
|---|---|
| Before first attempts had markers | 76 |
| With [those markers](power_failure_makes_unacknowledged_part_lost.md) | 145, 157 |
| Drafts of this fix | 36, 30 |
| This fix | 15 |

**What remains.** The error that the last run reported was `SlowDown`. The set reaches 52% of its roofline, with 5,088 rebuilt shards. So the
76 s in flight take about 146 s, which three queue timeouts barely cover. Avoiding those rebuilds needs a handoff of missed shards.

A further draft also gave standby streams and kept frames to first attempts with only 9 working streams. It failed 0 and 12 masters
in two runs. It was left out: `shard_commit_of_a_disk_wiped_since_does_not_count` then gets 200, probably because the shard is sent again,
and neither that nor its cost on a set with 9 disks was checked.

**Cost.** Up to 1 GiB of memory per node, and a permit for those 20 s.

**Tests.** The simulation's `retry_is_stored_although_every_disk_fails_in_turn_during_its_body` and
`part_is_marked_although_its_holders_restart_and_its_quorum_has_a_gap`. The former is expected to fail for a first attempt.
