# A cluster without faults that loses holders

## Problem

Once status counted only shards that were 30 s late, it still said `degraded` at peak without any fault, and it was right.
The load was 50 clients with 2 parts of 512 KiB in flight and masters of 20 to 40 parts, on 12 disks of 2 MB/s. Status, the
dashboard and the metrics were each sampled every 2 s. After about 170 s, uploads began to skip a healthy disk, and the set
never recovered.

## Wrong guesses

- A lack of CPU time. It happened at the same moment on an idle machine.
- Feedback from repair, which takes 12.5% of a disk while "slow" begins at 87%. That may keep a set from recovering, but
  did not start it. Crediting repair's share gave no measurable gain, and was dropped.

## Cause and options

Every scan of the index forced a checkpoint of the register database, and one member makes all reports of its set. Its
checkpoints grew with the database until it counted as slow.

One run each on an otherwise idle machine with 32 cores. "Trickle" adds 60 uploads that send 64 KiB every 3 s.

| Build | Seconds | Unhealthy status samples: peak, trickle | Exclusions | Skipped shards |
|---|---|---|---|---|
| Scans force a checkpoint | 600 | 90 of 133, 97 of 139 | 23, 28 | 797, 957 |
| Scans merge the log into the stored rows | 360 | 0 of 161, 0 of 139 | 1, 4 | 0, 12 |
| Also, a disk must lose 0.5 s before it is slow | 360 | 0 of 161, 0 of 159 | 0, 0 | 0, 0 |

The last build also had the credit, which cannot have acted, because no shard was rebuilt. Both changes stay. The median
time of a status fell from 2.1 s to 0.1 s.

The 0.5 s cost goodput in the rig's `degraded-peak`, probably because a very slow disk held up its set for one more check.
0.25 s was therefore chosen. Each row alternated with 0.2.0:

| Lost time | Goodput of 3 runs, MB/s | 0.2.0 |
|---|---|---|
| 0.5 s | 375, 374, 372 | 379, 382, 375 |
| 0.25 s | 377, 377, 380 | 368, 380, 380 |

With 0.25 s, no sample of 600 s was unhealthy: 791 at peak on 48 disks, and 837 with trickle on 12.

## Left

Masters of a single part still failed this test, once the set has about 3,800 of them: 10 of 41 samples. The index then exceeds the
database's cache of 2 MiB, each report reads all of it, and the injected bandwidth also limits reads that the page
cache would serve. With a cache of 64 MiB it was 3 of 75, and ingest rose from 55% to 63% of the disks' bandwidth.
That cache would cost 744 MiB more per node. [Totals](index-totals.md) have since replaced the scans.
