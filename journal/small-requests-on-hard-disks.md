# Small requests on saturated hard disks, and the last points of throughput

This continues [the disk scheduler](disk-scheduler.md). [Hard disks](../docs/performance/hard-disks.md) has the current figures. Unless a line says otherwise,
runs are of `steady.py` at half speed, so latencies are twice those of a real disk. Equal runs differ by 1 point in the disks' time spent writing, and by 3 in acknowledgements.

## Where the time of a Complete went

We logged each step of 26 Completes, every write of a register log, and every shard that was written in pieces.

| Step | Typical | Slowest | What it waited for |
|---|---|---|---|
| Begin the epoch: two fsyncs of the registers | 0.6 s | 1.9 s | 25 to 48 MiB in the drive's cache, twice |
| Inventory | 0.01 s | 0.04 s | |
| Hints, in most runs once or twice | | 3 to 5.6 s | The end of the group that had the hint |
| Manifest on 9 disks | 0.6 s | 1.7 s | The cache, and 32 MiB of the group |
| The other 3 disks | 0.1 s | 1.4 s | |
| Publish: one fsync | 0.35 s | 0.7 s | The cache |

The limit is three or four visits of 30 ms, which is 0.25 s at half speed. Computing and sending took under 2%.

**The slowest Completes did wait for hints, but not for their number.** A run with 3 hints in all had a wait of 3 s. An awaited hint passed the disk's queue, and then stayed in a
group of 256 MiB, which takes 2.7 s. A healthy disk gets a few hints whenever it falls behind, as during XFS's writeback of inodes.

**The cache never emptied.** While an fsync drained it, the pacer admitted as many new writes, and its error of 7% grew through the whole group.

## Changes

| Change | Effect, each measured against the same build without it |
|---|---|
| No write starts during an fsync of the registers, and the pacer then knows that the cache is empty. Together with: the manifest of any upload is sent while its epoch begins | `healthy`: median Complete from 2.0, 2.1 and 2.0 s to 2.5, 1.6 and 1.4 s. `small-parts`: from 1.2 to 0.9 s. The same throughput. The two were not measured apart |
| A write starts when 8 MiB are left in the cache instead of 16 | Median Complete 1.0 and 1.1 s. The disks wrote for 91.1 and 91.3% of their time, against 89.0 to 91.0% |
| **12 MiB** | With 8, ext4 wrote for 83.5% of its time at a quarter of full speed, against 85.4% with 12 and 85.5% with 16. It made 2.8, 2.4 and 2.2 seeks for a shard |
| A Complete whose last hints are written ends their group. Together with: no write at all during the fsync | Slowest Complete of `healthy` and `aged` 1.6 and 2.6 s, against 1.5 to 7.6 s in 11 runs. The slowest Create took 0.6 s |
| The fsync waits for a running write, and consecutive batches share one visit | `aged` at a quarter of full speed: 84.6% against 82.8%, in one run each |
| Repair weighs 10 instead of 9 | Refill at saturation had been 23.3 to 24.2 MB/s against a target of 24, while ingest had 5 points to spare |

- **Our first version admitted 8 MiB during the fsync,** to keep the drive busy afterwards. A SAS drive takes those into its cache, returns to whichever command is nearest, and seeks twice more:
  42 ms of an aged disk's second instead of 13. Without any write it is 20 ms.
- An early manifest needs a second inventory. A long upload starts it only after 50 µs for each part, so fast disks, whose epoch begins sooner, never pay for it.
- **Not built: promises without an fsync.** They would halve Create and save two of a master's five visits to the registers. But a power loss of the whole set would lose them all, so they need a stored
  ceiling of ballots, which is a new format and a change of the consensus protocol.
- In its first 7 s, a new set writes its clock register about 25 times, because all 12 nodes initialize it. That is outside every window, and we left it.

The write meter's change in 6e6724ca cost nothing. The disks of `healthy` wrote for 89.7, 90.4 and 89.8% of their time before it, and for 89.8, 89.8 and 90.9% after it.

## Small parts: no setting helps

| `small-parts`, one or two runs | Ingest | Shards in a group | Log, ms of a second |
|---|---|---|---|
| Unchanged | 77.0, 75.9% | 31, 30 | 137, 138 |
| A group ends at 85% of the pipeline instead of 70% | 75.0, 75.5% | 29 | 141 |
| 8 MiB in the cache | 75.6, 76.2% | 30 | 140 |
| Groups of at least 24 MiB instead of 32 | 74.8% | 26 | 152 |
| Of at least 40 MiB; 48 MiB | 70.5, 69.8%; 69.9% | 24; 23 | 180 |
| **The XFS log on a fast device** (`--xfs-log tmpfs`) | **86.7%** | 30 | |

**A larger minimum makes groups smaller.** The clients have 80 parts in flight, and each part passes through two commits. Above 32 shards the queue runs dry, and large and small groups alternate.
So the limit is 32 shards of 5.3 ms for each visit to the log of 26 ms and 4 ms of handoffs, which is 85%. Registers and inodes take 3.5 points, and clients that are late 3.

Ceph's 79% are with its journal in memory. The comparison therefore now has both systems on both kinds of hardware.

## Cold reads

**Wrong guess:** that shards were written in two extents. The log showed no such write in two runs. The pieces came from the drive: when all commands of a shard are queued while its head is elsewhere, it enters in the middle.
That happened when the first small read was a hit in the drive's own read-ahead, as for the rest of a part after a small window, or when a metadata job came between.

| Window of 15 s | Aged disks | Their seeks for a shard | New disks |
|---|---|---|---|
| Before | 99.6% | 1.62 | 123.9, 124.3% |
| A large read takes single steps until no other job runs | 100.0% | 1.53 | |
| A long read starts with one small window instead of two or three | 102.3% | 1.44 | |
| **Both** | 101.9, 103.4, 102.7% | 1.44, 1.39, 1.38 | 117.6, 123.8, 124.4% |

The run with 117.6% had idle disks for 10% of its time, while the host took CPU time from the machine.

**Our limit was too high.** The model reads at least 512 KiB in a sequence, so it wastes 256 KiB at the end of each shard. With that and one seek, a shard takes 48.6 ms on a new disk and 55.5 ms on an aged one,
which is 129.6 and 113%. A first read of 260 KiB would avoid the waste, but only in this model, so we did not choose it.

The first periodic inventory pass after the ingest falls into the window, and reads 16 manifests that the rig has evicted. It lowers one third of a window of 15 s by 14 points, although passes take 0.5% in the long run. The final runs
therefore use `--phase-window 30`, which still includes it. On new disks that was a mistake: the readers ran out of data in the last third.

## Changed tests

- `frequent_register_changes_wait_for_the_end_of_the_group` now also takes 8 turns without an fsync, which must cost no credit. Its assertions are the same.
- `write_runs_alone_until_it_ends_or_has_had_half_of_its_time` uses writes of 4 MiB and expects half the time, because the pacer now delays the third of 8 MiB.
- `repair_gets_its_share_of_a_saturated_disk_and_all_of_an_idle_one` expects 135 to 165 writes of 1,000 instead of 100 to 150.
- `copies_of_queued_markers_wait_for_the_group_and_others_do_not` failed once, because a thread finished a job before the first poll of its future returned. It no longer asserts that this future is pending.
  The next line still asserts that the markers have not joined the group.

The single steps of a large read, the reader's first window and the early manifest of a long upload have no test of their own. They change only the order of work.

## Every row of the target

The runs alternated with 0.4.0, four clusters at a time on a quiet machine, with the release's disk code. No master failed or was corrupt. Ceph's and MinIO's earlier three runs stand, because the model is unchanged.

| Row | Target | SATA | SAS | 0.4.0 | Verdict, and the limit of a miss |
|---|---|---|---|---|---|
| `long` | 94 | 94.8, 94.4, 94.4 | 94.7, 94.4, 94.4 | 81.0, 83.0, 83.1 | Met |
| `healthy` | 90, and 12 holders | 91.2, 89.9, 91.8 | 90.8, 88.9, 90.4 | 71.2, 71.1, 80.9 | Met by the medians, and 73 of 73 masters. The disks wrote for 90.6 to 91.9% in all six |
| `degraded` | 77 | 76.9, 77.2, 78.3 | 76.6, 80.0, 78.8 | 58.3, 71.7, 63.4 | Met by the medians |
| Its readers | 13 | 13.2, 13.3, 13.3 | 13.4, 13.1, 12.3 | 16.4, 12.1, 15.9 | Met by the medians |
| `aged` | 87 | 87.3, 86.8, 88.6 | 88.1, 86.7, 88.0 | 74.9, 75.9, 74.2 | Met by the medians |
| `small-parts` | 72 | 75.7, 76.7, 75.6 | 75.6, 77.3, 75.5 | 51.7, 52.2, 54.0 | Met |
| Cold reads | 128 | 122.3, 122.6, 122.8, and 123 to 126 until the data ran out | 122.4 | 112.5 | **Missed.** One seek for a shard allows 129.6. Probes, registers and the inventory take 25 ms of a second, and the disks idle for 15 |
| Aged cold reads | 105 | 106.8, 106.5, 106.0 | 106.4 | | Met in 30 s. **102.7 in the former window of 15 s** |
| `run.py --profile hdd` | 115 | 118.8 | | | Met, in one run of a development build |
| Idle refill, MB/s | 175 | 181.9, 178.1, 180.3 | 178.4 | 102.4 | Met |
| Scrub, MB/s | 165 | 168.2, 171.5, 171.6 | 170.0 | | Met |
| Refill at saturation, MB/s | 24 | **16.8**, 33.7, 28.5 | 26.5 | | Met by the median. The low run had groups of 10 shards and 6% idle time, and is not traced |
| Ingest beside it | 78 | 83.2, 78.2, 81.7 | **76.5** | | Met on SATA. In the one run on SAS the disks wrote for 79.7% |
| Refill at the peak, MB/s | 80 | 88.4, 90.7, 99.5 | | | Met on SATA, with 510beecb. See below |
| Slowest Create, full speed | 2 s | 1.3 | 1.3 | | Met, in one run each |
| Slowest Complete | 2 s | 1.8 | **4.5** | | **Missed on SAS** by at least one master. See below |
| Slowest first byte | 1 s | 0.3 | 0.4 | | Met, in one run each |
| ext4 is not slower | | 89.9 | | 74 earlier | Met, in one run of a development build |
| Fsyncs that are pure latency are not slower | | | | | Not repeated. It was 305 against 302 MB/s before these changes, which concern only disks that seek |
| Power loss | No loss | 10 cuts each: XFS, ext4, an external log, long masters | 10 cuts | | Met |
| `small-parts` beside Ceph | Ahead | 76 against 39.0 and 36.4 with only hard disks. 89.3, 88.6 and 88.5 against 79 with journals in memory | | | Ahead on equal hardware, and 3 points behind otherwise |
| Create beside Ceph | Ahead | 0.7 s against 0.1 | | | **Missed.** Two fsyncs on saturated disks, against none |

The scheduler, the cheaper markers, one file for each shard and the check of the mount option are in [disk-scheduler.md](disk-scheduler.md).

Milliseconds of a disk's second on SATA, as the median of three runs:

| | `long` | `healthy` | `aged` | `degraded` | `small-parts` | Aged cold reads |
|---|---|---|---|---|---|---|
| Shard writes, or reads in the last column | 956 | 918 | 883 | 789 | 779 | 724 |
| Positioning between shards | 0 | 3 | 11 | 19 | 2 | 230 |
| XFS log | 22 | 30 | 31 | 29 | 138 | 8 |
| Registers | 2 | 18 | 29 | 17 | 20 | 4 |
| Inodes, directories, manifests | 13 | 18 | 31 | 23 | 18 | 20 |
| Idle | 7 | 12 | 13 | 12 | 46 | 13 |

## What stands in the way

1. **The refill at the peak was first measured badly**, as 83, 74 and 57 MB/s, and 49 on SAS. To save time, the window began 10 s after the replacement instead of 20. Ingest in the four windows was 40, 44, 48 and 53% instead of 39%, and the refill fell in that order.
   We suspect the parts that were still queued from the saturated warm-up. The runs in the table have the default delay, and their ingest was 38 to 39%. SAS was not repeated.
2. **A Complete that waits for a twelfth holder can still take seconds.** At half speed, the slowest took 1.0 to 3.0 s in 10 of the 12 runs of `healthy` and `aged`, and 7.1 and 7.9 s in two on SAS. Both of those had hints,
   one of them 171. We did not trace them, nor the 4.5 s at full speed. Complete waits up to 10 s by design, because 12 holders come first.
3. **Three more runs of the probes and one of Ceph are void.** The host took over 2,000 CPU seconds from the machine meanwhile, and the disks idled for 30 to 41% of their time. Their slowest Completes took 6 to 10 s.
4. **Frequent small requests cost throughput.** Beside four probers, groups had 10 shards and ingest was 85 and 87%.
5. The cold start and aged scrub (148 MB/s) were not repeated after these changes.
