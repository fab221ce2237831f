# Repair under full load

This continues [repair-at-saturation.md](repair-at-saturation.md).

## The problem

After the faults of `dense-operations`, the [dense site's](time-at-the-dense-site.md#the-released-build) backlog stayed level for the remaining minute of load, and status
estimated between 22 minutes and over 2 hours. The target is a backlog that falls to 0 under load within twice the limit, and an estimate within a factor of 2.

`tools/site/recovery.py` has the same faults at the same seconds on one machine, and keeps the load on. It counts the missing shards from the files. Parts have 256 KiB,
disks 200 kB/s, and each set has 11.5 clients. The memory for hints is scaled to the site's share for each set, but is at least 1 MiB for each node. The rack is paused, and the nodes are killed.

## The limit

Repair has 10/66 of a saturated disk. That is 0.82 files of 36 KiB a second. A set needs 8 reads for each part and a write for each shard, on 12 disks, and each disk needs
its own writes. The limit is the longer of these two times, for the set or disk that needs longest. With one or two lacking disks in a set, that is the disk.

## Where the time goes

We expected wasted transfers, and found none. These are the 209 s after the last fault, in one set with a spare and a returned disk to fill, with 9bbb33f7:

| Guess | Measured |
|---|---|
| A part is read once for each missing shard | 2,667 reads for 339 rebuilt shards, or 7.9 for each. The two disks mostly lacked different parts |
| Hedged reads | 21 |
| Repair competes with backfill | Backfill wrote 58 of the shards, in the same share. It only changes the order |
| Objects are published with missing shards as fast as they are repaired | Yes, but they lacked those shards while they were open too. All 222 new hints were delivered |
| Audits, or an idle disk | 827 new shards and about 245 rebuilt ones took 95% of the spare's time |

**The backlog had been falling all along.** Status omitted the shards of open uploads, which were half of it. They entered its figure when their uploads were published, about as fast as repair emptied it.
A lacking disk restored 1.25 shards a second, which is 23% of its time instead of 15%. We did not find out why it exceeds its weight at this scale.

A backlog did stay level in a variant, in which [a spare copies from a node that has returned](bugs/copies_from_former_disks_outrun_repair.md). It fell by 0.1 shards a second, and by 1.25 with the fix.

## The estimate

| Option | Outcome |
|---|---|
| A longer window for the old rate | Rejected on paper. A disk that has paused, or whose share has gone to backfill, still has a tiny rate, and status takes the largest time of 2,088 disks |
| The backlog over repair's share of the disk's rate | Rejected on paper. It is 7 times too long on an idle set, and too short if the sources or the node are the limit |
| The slope of the cluster's backlog | Rejected on paper. Status keeps no history, and the sum falls faster than the backlog of the last disk |
| One rate for hints and rebuilds | The old way. Hints get up to half of a disk, so that rate is up to 4 times too high until they end |
| **Two rates, each over the time in which such work was running** | Chosen. A pause does not count, and a stall does. It needs no rule for the start or the end of a repair |

Our first version omitted the shards that were being written, and so gave 14 s for 35 s near the end. The simulation's test found that.
The second let the earlier work decay during a pause too. When hints resumed after minutes, their first seconds divided what was left of it: 16 bytes a second, and 8 hours for 58 s.
Only a real run showed that. Weights now decay only during work, and a pause of a minute discards them.

## Measurements

The first two rows are one run each on two cores, of which the nodes used 0.5 to 1.0. "Unoptimized" builds could run only one set there. A single set has one node in each rack, so its spare takes over after 80 s instead of 30.
Times count from the first sample after the restart. The estimates are those from 30 s after it until 30 s before the end.

| Build | Sets | Missing shards | Repaid in | Limit | Goodput | Estimate over the true time | Outside a factor of 2 |
|---|---|---|---|---|---|---|---|
| 0.5.0, release | 3 | 630 | 231 s | 305 s | 71% | 0 to 0.87 | 8 of 17 |
| The second version, unoptimized | 1 | 330 | 279 s | 401 s | 67% | 0.61 to 0.93, and once 493 | 1 of 21 |
| The final one, release, on 8 cores | 12 | 2,535 | 254 s | 338 s | 71% | 0.81 to 1.48 | 0 of 19 |

Goodput is 88% without a fault, so ingest loses what the lacking disk gains. The estimate was lowest in the first minute, in which repair ran at up to 1.9 shards a second.

### What is not measured

- No run has had more than 12 sets, or alternating builds. In that run, 124 of 763 masters used up their attempts, and the errors that it printed are refused connections.
- Delegated rebuilds have run only in the simulation, so their gain below is arithmetic.
- The refills of modelled hard disks and `repair_at_peak.py` were not repeated. No weight, window or budget has changed, and one set alone never delegates.

## The memory of a dense node

The site's experiments scale the memory for hints with their parts, but not the 768 MiB that a node has for rebuilds. At full size those hold 10 parts. One saturated hard disk needs 8 for its 29 MB/s,
so a rebuild holds its part for about 2.3 s. A returned node with 58 disks could thus write 36 MB/s, where their shares allow 690 MB/s. **That is 19 times the limit**, by arithmetic, and no scaled run shows it.

| Option | Outcome |
|---|---|
| A budget that grows with the disks | Rejected on paper. It needs 13 GB, and the node would receive 5.5 GB/s |
| Smaller windows | Rejected on paper. The memory in flight is the rate times the wait, whatever the window, and small reads seek |
| Always rebuild on a source's node | Rejected on paper. It adds a call and a transfer to every rebuild, and changes the measured refills of one disk |
| **Do so only when the node has no memory** | Chosen. 36 nodes have memory for 360 rebuilds, or 1.25 GB/s, where a returned rack's shares allow 2.1 GB/s. That is 1.7 times the limit, by the same arithmetic |

The other node never passes a rebuild on. After any failure there, the disk rebuilds the shard itself, so errors and verdicts on lost parts still come from one place.
