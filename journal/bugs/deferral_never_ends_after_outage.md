# After one outage, a saturated set deferred shards for good

**Found** by the tester of the write path, a model. Its script is `deferral_never_ends_after_outage.py`, also with `--one-disk`.

**Symptom.** 180 s after three disks had stalled for 30 s, every new master still had 9 holders. With one disk, the masters of the outage got no hints.

**Cause.** A disk deferred every new shard while hints were awaited, and the next Complete awaited those shards. So the set never slowed down, and the
backlog never fell. Repair awaited the hints of masters with 9 holders in the same way, ahead of every Complete, which left the next masters with 9.

**Fix.** An awaited hint permits the deferral of its size less the share of hints, so the backlog falls at that share. Repair causes no deferral:
its hints get half of the disk, behind those of Completes. [bounded-deferral.md](../bounded-deferral.md) has the options, the figures and the cost.

**Tests.** `disk_defers_less_than_it_delivers_by_the_share_of_hints` and `repair_gets_the_largest_share_but_neither_defers_shards_nor_delays_a_complete`
in `offers/tests.rs`, and `barrow bench scenario short-faults`.
