# One scheduler for each hard disk

[Disk scheduling](../docs/design/disk-scheduling.md) has the rules, and [hard disks](../docs/performance/hard-disks.md) the current figures. This file has the first
design and then [its second](#the-second-round) and [third round](#the-third-round). [Reads, rebuilds and scrub](read-pipelines.md) have their own file.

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

## The first design

The rules replace the write-bound test, the smaller groups beside readers, four timeouts in units of
the last fsync, the markers' own timeout, and the lock that serialized large reads outside the scheduler.

| Question | Chosen | Why not the alternative |
|---|---|---|
| What tells a hard disk from latency | A slow fsync whose repetition is quick | Write times depend on the pause that they are to decide. The kernel's `rotational` flag is arbitrary on virtual devices |
| How to keep the cache short | Predict it from the rate of earlier groups | A FLUSH after every 32 MiB would be exact, but loses a revolution each time, 5% by calculation |
| When a group ends | When it is large, or the disk would become idle | Timers in seconds suit only one speed of disk. A group that is always busy also measures the rate for free |
| One log write per group, by renaming before the fsync | No | It is safe only by how XFS and ext4 order their journals, and saves 8 ms |
| The readers' share | Equal to the writers', until the second round | A fifth of that weight would give about 75% ingest beside 13% for readers, by calculation, but would also cap any number of readers there |

## Its results

Three alternating runs of 24 to 44 s each, on a machine that ran four clusters at a time. Both builds had `logbsize=256k`, which the baseline
had not. The new build is the first version of the detector, and precedes hinted handoff. No master failed.

| Ingest, % | 0.4.0 | Scheduler | Target |
|---|---|---|---|
| `long`, SATA | 82.5, 80.9, 78.5 | 92.3, 92.7, 92.8 | 94 |
| `long`, SAS | 90.6, 90.8, 90.6 | 91.2, 92.2, 92.6 | 94 |
| `healthy`, SATA | 68.0, 78.0, 76.4 | 88.2, 88.5, 87.9 | 90 |
| `healthy`, SAS | 85.1, 87.5, 87.8 | 87.3, 88.2, 87.4 | 90 |
| Their masters with under 12 holders | 14 of 49 | 3 of 49, all with 11 | 0 |
| `aged`, SATA | 70.9, 73.7, 80.5 | 83.1, 81.6, 82.4 | 87 |
| Its masters with 9 holders | 2 of 16 | 2 of 21 | |
| `degraded`, SATA (readers) | 69.5 (9.0), 72.4 (8.5), 60.0 (21.7) | 68.6 (17.3), 69.5 (18.5), 67.6 (20.3) | 77 (13) |
| `small-parts`, SATA | 54.6, 56.2, 51.5 | 72.0, **63.7**, 68.6 | 72 |
| `small-parts`, SAS | 69.1, 68.2, 69.0 | **62.1**, 65.5, 64.1 | 72 |

In the two bold runs every master had 10 holders. Single runs on the shared machine:

| | 0.4.0 | Scheduler | Target |
|---|---|---|---|
| `long` on ext4 | 76% | 85% | Not slower |
| `long` with XFS's default log buffer | 75% | 92% | |
| Cold read | 105% | 121% | 128% |
| Scrub, MB/s | 124 to 142 | 139 | 165 |
| Idle refill, MB/s | 98 to 123 | 110 | 175 |
| Refill at the brief's peak, MB/s | 25 | 61 | 80 |
| Refill at saturation, MB/s; ingest | 19 and 0; 69 and 85% | 13; 83% | 24; 78% |
| p99 of Create, Complete and the first byte, in wall-clock seconds at half speed | 6.4, 8.0, 1.0 | 2.2, 5.3, 0.5 | 2, 2 and 1 at full speed |

The changes were measured apart only on one disk, above, and not in the cluster. Rebuild windows of 64 MiB instead of 32 gave 15.5 MB/s at saturation,
which is within the noise. Reading 1 MiB at a time in scrub showed no gain in the cluster, where checking the blocks leaves the disk idle for 22% of the time.
`power_loss.py` found nothing in 25 cuts each on XFS with SATA and SAS, and on ext4.

A disk's second in `long` is now 937 ms of shards, 38 of log, 11 of inodes, 8 of seeks between shards, 2 of registers and 4 idle.

### The first detector was wrong in both directions

- On a device with 20 ms of fsync latency (`run.py --profile straggle --fsync-ms 20 --disk-mb-s 40`) it gave 288, 285 and 275 MB/s against 296, 286 and 279.
  It tried a group every 10 s, and each trial paused the disk while it waited 250 ms for stragglers. Trials are now a minute apart.
- We suspect it of the bad runs with small parts, but did not catch one in a trace. A small group on an empty cache can be fsynced in 12 ms, which counted as an SSD,
  and one repetition that met a register's fsync counted as latency. A hard disk is now reclassified only under 4 ms, or after three slow repetitions.

With the corrected detector, and with hinted handoff:

| Case | Result |
|---|---|
| 20 ms of fsync latency, 3 alternating runs | 296, 298 and 298 MB/s, against 292, 292 and 291 of 0.4.0 |
| `small-parts`, one run each on SATA and SAS | 70% and 73%, all masters with 12 holders. Two runs do not prove that the bad ones are gone: the first detector also had a run with 71% |
| `moving-slow`, one run of 60 s | 66%, or 61% by the disks' transfers; 9 or 10 holders, and disks idle for 25% of the time. That is no better than 0.4.0, and is not traced |

## The second round

Unless a table says otherwise, each figure is one run of 45 to 60 s on a machine that ran four clusters at a time. Equal runs differ by about 1 point, and those with
short masters by 2. The disks' own share of shard writes is given, because the slope of acknowledgements varies twice as much.

### The size of a group is limited by the parts in flight

**Wrong guess:** that a higher limit makes groups larger. With 256 MiB instead of 192, those of `long` had only 24 shards. A part waits for one commit as a shard, and for the
next as a marker, and its client then needs time to send another. So a group can have only about 40% of the parts in flight. Above that the disk runs dry, all parts fall
into step, and large and small groups alternate.

The first rule left half a group's size of writes queued. It failed for small parts, because the pacer had already started those: they belonged to the same group.
We compared rules in a throwaway model of 12 disks and closed-loop clients, which reproduced the alternation. It reads about 4 points above the cluster.

| Rule, in the model | 74 parts of 8 MiB | 30, 40 and 60 parts of 64 MiB |
|---|---|---|
| Leave half of the group's size | 72.0% | 85, 89, 92% |
| Leave its whole size; a quarter | 73.9%; 72.0% | |
| Keep a small group open for 50 ms while shards arrive | 72.0% | |
| End when markers wait, and little is queued | 72 to 73.7% | |
| A fixed size of 32 MiB, which suits only this load | 75.3% | |
| End at 80% of the previous group plus the queue | 75.2% | 85, 89, 93% |
| **The same with 70%** | 75.6% | 89, 91, 92% |

In the cluster, other divisors of the old rule gave 66 to 69% for `small-parts`. A remainder of at most 48 MiB gave 93.0% for `long`.
The new rule, together with the next change, gave 72% and 93.8%.

Admission therefore must not hold a hard disk's queue short: in the model, 40 parts in flight cost 1 point against 60, and 30 cost 4.

### The time between the two writes of the journal

Each further fsync of a group only flushes an empty cache, but a group of 65 shards left the drive idle for 19 ms, which is two more revolutions. After the first fsync, four threads now share them.
The markers are created before the first, while the drive still empties its cache. That alone measured as noise: 65.9% with it and 67.2% without.

### Complete

It had six steps with fsyncs: two for the register at its start, two for the manifest, and two to publish. The manifest's steps took four flushes, each behind new writes,
and a straggling disk first waited for the end of its group.

| Change | Effect |
|---|---|
| A manifest, or a shard that one waits for, ends the group after 32 MiB, and is stored in its pause | Median of `healthy` from 3.8 s to 1.9 and 2.2 s at half speed. Ingest was 88.6% without it, and 87.0 and 88.9% with it |
| Publishing repeats the prepare phase with the ballot that the gateway has just committed | One fsync less, also for PutObject. Not measured alone |

The fence of a publication needs a prepare phase only to learn of restarts, and a ballot that is promised already changes no state. If another proposer has come
between, the phase is rejected, and a new round starts at once. We did not make promises volatile, which would save one more step: that changes the consensus protocol.

### The readers' share

With equal weights, three downloads took 19% and left ingest 69%. A fixed lower weight would cap any number of readers, so the weight now grows with the reads that wait.

| Weight, against 56 for writes | Ingest | Readers |
|---|---|---|
| 56 | 67% | 22% |
| 2 for each waiting read | 76%, 79% | 11%, 11% |
| **The same, and 2 more** | 76%, 76%, 77% | 13%, 12%, 13% |

This moves time from readers to writers, as the target asks, and gains little in the sum. Small reads got a lane of their own, which replaced a handicap of 2 s for large ones.
**A mistake on the way:** a lane that became active started at the writers' virtual time, so a small read waited behind all the credit of the deferred large reads.

### Finds of the independent test

| [Find](testers/disk-scheduler.md) | Change |
|---|---|
| Small writes delay reads | A write that fsyncs itself counts its seek toward the slice. Not measured again |
| `--sync-time` counts as latency | The repeated fsync of an unchanged file is free, so the fault models a hard disk again |
| The mount option's warning misses subdirectories | It uses the enclosing mount, and says that a remount has no effect |
| The pacer can keep a wrong prediction | Every commit ends it |

### Where the time goes

Milliseconds of a disk's second on SATA, which the model's trace attributes. The limit is 1,000 ms of shard transfers. The CPUs were 40 to 52% idle, so the disks are the bottleneck.

| | `long` | `long`, full speed | `healthy` | `aged` | `degraded` | `small-parts` | The same on SAS |
|---|---|---|---|---|---|---|---|
| Shard writes | 938 | 945 | 891 | 861 | 770 | 721 | 694 |
| Shard reads | | | | | 107 | | |
| Positioning between shards | 5 | 4 | 8 | 21 | 26 | 9 | 11 |
| XFS log | 32 | 27 | 47 | 48 | 43 | 157 | 152 |
| Inodes, directories, manifests | 13 | 5 | 16 | 24 | 22 | 20 | 19 |
| Registers | 3 | 2 | 22 | 31 | 14 | 17 | 16 |
| Idle | 9 | 17 | 14 | 13 | 16 | 74 | 107 |
| Shards in a group | 30 | 32 | 21 | 19 | 18 | 30 | 30 |

At full speed, a Complete at saturation takes 1.1 to 1.3 s, and the slowest of 42 took 2.1 s. By the traces, each of its four steps with an fsync waits for the 25 to 45 MiB in the cache of the
ninth fastest disk. We did not trace the slowest.

## The third round

Single runs of 30 to 55 s with a trace, on a busy machine. Milliseconds of a disk's second on SATA, before and after the first three changes below, which were not measured apart in the cluster.
The trace's causes separate them.

| | `healthy` before | After | `small-parts` before | After | `long` on SAS, after | `degraded`, after |
|---|---|---|---|---|---|---|
| Shard writes | 871 | 918 | 709 | 770 | 953 | 802 |
| Shard reads | | | | | | 100 |
| Positioning between shards | 5 | 1 | 11 | 2 | 2 | 20 |
| XFS log, and its writes per second | 48 (2.9) | 32 (1.5) | 150 (9.2) | 139 (5.4) | 22 (0.9) | 29 (1.4) |
| Inodes, directories, manifests | 14 | 14 | 22 | 29 | 10 | 20 |
| Registers | 24 | 23 | 24 | 22 | 2 | 20 |
| Idle | 38 | 11 | 83 | 37 | 10 | 9 |

The first column ran without idle CPU time, and had 891 and 14 on a quiet machine.

### One journal write for a group

The first design rejected this, because it depends on the journal's order and seemed to save only 8 ms. **That was too low:** the drive also idled for 2 to 37 ms between the two writes, while 30 files
were fsynced. And XFS does promise the order: it logs a file's size and extents before a direct write returns, logs the inode again in the rename, and recovers its log only in order.

| Option | Verdict |
|---|---|
| **Flush the cache through the fsync of an unchanged file, rename, fsync the directories** | Built. A shard is still on the media before it has its name, and fails if any fsync has failed since its write |
| Rely on the flush that precedes the log write | It would save 2 to 5 ms of idle time. But after a failed flush and a crash, a shard could have its name without its data |
| The same on ext4 | It can be mounted without a journal, and `statfs` does not tell |
| The same with a manifest | That is written through the page cache, and waiting for its writeback needs `sync_file_range`, so unsafe code |

One group in 30 s still uses fsyncs, to measure the device. **Our first version flushed through the label,** which the target of a drain lacks, so a drain of 20 s took 10 minutes. The drain benchmark found that, and it now uses the token.
The simulation gives half of its slow drives this order. `power_loss.py` cut the power too early and among too many manifests to reach this path, so it has gained `--long-masters`. Its default load is unchanged.

### Other changes

| Change | Problem | Effect |
|---|---|---|
| Copies of markers that already wait for a group join it | Backfill took them for missing. Each copy was a journal write in mid-group: two flushes, two seeks and a lost revolution, about 41 ms | Part of the fall in log writes above |
| A write runs alone for half of its time | Four writes started together after each commit. They arrived out of order, and some landed in another allocation group | Positioning between shards fell by three quarters |
| The read probe waits up to 20 s while large reads succeed | It interrupted a shard every 4 s | No gain that we could measure: aged cold reads stayed at 98% |
| A round of repair starts at the previous one's deadline | At saturation the sources read nothing for 4 of every 14 s | Refill rose from 19.3 MB/s to 23.3-28.1 |
| Downloads weigh 3 more instead of 2 | Ingest had 78.9% and readers 12.1%. With 4 they had 77.1 and 14.4% | 78.3 and 13.4% |

The [I/O window](io-window.md) has its own file.

### One `aws s3 cp` had not become slower than 0.4.0

The 158 MB/s were from an intermediate build, and we found no fall against 0.4.0. We did not bisect that build. Single runs, in MB/s:

| | 0.4.0 | Before this round | After |
|---|---|---|---|
| `frames.py`, where the disks seem not to be the limit | 190 | 189 | 191 |
| The same at a quarter of full speed, on a busy machine | 67, 101 | 80, 93 | 114, 106 |
| `s3load` with 10 parts of 8 MiB in flight, at that speed | 126 | 129 | 143 |

Ten parts in flight give groups of 3.3 shards, and the disk spends 59% of its time reaching the log.

### Other devices

| One run each | 0.4.0 | Now |
|---|---|---|
| `long` on ext4 | 74% | 90% |
| `run.py --profile straggle --fsync-ms 20 --disk-mb-s 40`, MB/s | 302 | 305 |

### Ceph

[The comparison](../docs/performance/hard-disks.md#beside-ceph-and-minio) ran on two quiet machines of one type: first Barrow and MinIO, four clusters at a time, and then two Ceph clusters beside one of Barrow.
Ceph was meant to run on the first, but 13 of 15 starts failed with two clusters at once. All 15 worked with `fs.aio-max-nr` raised. Beside Ceph, a later build of Barrow had 89.8% for `healthy`, and 76.9 and 12.8% for `degraded`.

### The tests fail without their mechanisms

We made 21 edits of the window, the pacer, the slices, the queue and the detector, one at a time, and a test failed for each. Three more, of the flush, its confirmation and the markers' copies,
failed their own tests. The overlap of repair's rounds and the rarer read probe have no test of their own.

## Changed tests

- `disk_uses_groups_only_while_its_fsyncs_are_slow` made every fsync slow, which now means latency. `disk_uses_groups_only_while_it_seeks` and the detector's own tests replace it.
- `stuck_fsync_delays_only_its_own_group` blocked every fsync of its file, and hung at the repetition. It now blocks the first, and asserts the same.
- In the simulation, a repeated fsync of an unchanged file takes no time. Otherwise its slow drives would count as latency and form no groups.
- The test of `ReadLimits` no longer expects large reads to be serialized there. The scheduler's tests do.
- `disk_uses_groups_only_while_it_seeks` lets the write path measure an injected `sync_time` again, as its review asked.
- `pacing_follows_a_disk_that_recovers_from_a_long_slowdown` stays slow for 120 s instead of 90, because four groups of the new size take 108 s. Its assertion is the same.
- The scheduler's tests expect repair's new share and the new size of a full group.

## What stood in the way after the third round

[Small requests on hard disks](small-requests-on-hard-disks.md) continues from here, and corrects points 3 and 4.

1. **Small parts** are 3 points behind Ceph, whose journal is in memory. The way to the log and back takes 139 ms of a second, and 80 parts in flight allow no larger groups. Only a journal on another device removes that.
2. **Short masters** cost `healthy` 5 points against `long`, for about six register writes and a manifest each. The disks write shards for 90 to 91% of their time, and acknowledgements scatter between 88 and 90%.
   `aged` has 88 to 89% and 86 to 88%. Its one run on SAS had only 83 and 82%, while the host took CPU time from the machine, and was not repeated.
3. **Cold reads** miss by 4 points, and aged ones by 7. One seek for each shard allows about 131 and 114%, and the disks make 1.5 to 1.7. The timelines show three causes: two small windows at the start of each master of only 36 parts,
   shards that were written in two extents when memory was short, and one check of every object soon after the ingest. The last two thirds of an aged window read 104 and 108%.
4. **The slowest Completes of masters** take 2.3 and 4.5 s at full speed, against a target of 2 s, whereas those of one part take at most 1.4 s. We suspect their wait for the hints of a twelfth holder, and did not trace it.
5. **XFS writes its inodes back** every 30 s, with about 70 writes over all allocation groups in 240 ms. Half speed doubles this cost.
