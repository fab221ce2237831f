# One scheduler for each hard disk

## Problem

In [the steady state](steady-benchmark.md), 0.4.0 ingests 75 to 80% of the roofline on SATA and 88 to 90% on SAS.

1. **A feedback loop.** Transfers paused for a group's fsyncs only if its writes had been quicker than those. Writes that wait
   behind a FLUSH look slow, so the next group ran without a pause. Each of its fsyncs then drained a refilled cache of 128 MiB,
   which kept the writes slow. The disk committed nothing for up to 7 s, was judged slow, and lost shards.
2. **The drive's cache hides the queue.** A group of 160 MiB enters the cache in 150 ms, and the FLUSH takes the other 680 ms.
   Each of the 6 to 8 sequential fsyncs of a Complete waits for one such group.
3. **Reads shrank the groups** to 24 MiB, so a disk with readers spent 11% of its time at the log.
4. **Below saturation each shard is a group**, which took 37% of a disk that was 39% loaded, and left repair nothing.

## Experiments on one disk

A throwaway program wrote groups of shards to one real-time `hddsim` disk under XFS, as Barrow does: direct writes, fsyncs, renames, the
previous group's markers, and directory fsyncs. Single runs of 12 to 20 s, which vary by about 1 point with 8 MiB and 3 with 1 MiB.

| Share of the media rate | 20 shards of 8 MiB | 24 shards of 1 MiB |
|---|---|---|
| Four threads fsync, as in 0.4.0 | 93.1% | 68.6% |
| One thread | 94.3% | 72.3% |
| One thread, markers as hard links | 93.2% | 68.3% |
| One thread, markers created before the files' fsync | 94.6% | 70.0% |
| Four threads, `logbsize=256k` | 94.2% | 72.1% |
| **One thread, `logbsize=256k`** | 95.5% | 77.4% |
| The same without any markers | | 78.0% |
| The same with writes paced at 225 MB/s | 95.6% | |

**Wrong guess:** that markers cost by their inodes. They cost because they push the commit over XFS's log buffer of 32 KiB, and each further buffer
waits for a revolution. With a larger buffer they are free, so they need no new format.

*Pacing* starts a write only when the drive should have less than 16 MiB left in its cache. Beside it, another thread ran six fsyncs in a row:

| | Share | The six fsyncs |
|---|---|---|
| SATA, not paced | 90.6% | Up to 1.7 s |
| SATA, paced 12% above the media rate | 93.1% | Up to 0.9 s |
| SATA, paced 5% above it, with 8 MiB in the cache | 90.2% | Up to 0.8 s |
| SAS, not paced | 90.3% | Up to 1.5 s |
| SAS, paced 12% above the media rate | 91.4% | Up to 0.9 s |

The first fsync of a group took 140 to 700 ms, and a second one of the same file 0.2 ms. On a device whose fsync is pure latency both take equally long.

Whole shards in random order, in MB/s:

| Reads | New disk | Seeks of at least 8 ms |
|---|---|---|
| One at a time, through the page cache | 171 | 148 |
| Two at a time | 159 | 116 |
| One at a time, and the first 256 KiB of the next one ahead | 175 | 151 |
| `O_DIRECT`, 8 MiB at a time | 163 | 130 |
| `O_DIRECT`, 4 MiB at a time, as scrub did | 160 | 106 |
| `O_DIRECT`, 1 MiB at a time | 174 | 142 |
