# One scheduler for each hard disk

**The scheduler is built, but is not part of the program yet.** It is the patch series in `patches/disk-scheduler/`, because it has had no
independent fault test and was hardly measured together with hinted handoff. [To apply it](#to-apply-it) has the steps.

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

## The design

The series adds `docs/disk-scheduling.md`, which has the rules. They replace the write-bound test, the smaller groups beside readers, four timeouts in units of
the last fsync, the markers' own timeout, and the lock that serialized large reads outside the scheduler.

| Question | Chosen | Why not the alternative |
|---|---|---|
| What tells a hard disk from latency | A slow fsync whose repetition is quick | Write times depend on the pause that they are to decide. The kernel's `rotational` flag is arbitrary on virtual devices |
| How to keep the cache short | Predict it from the rate of earlier groups | A FLUSH after every 32 MiB would be exact, but loses a revolution each time, 5% by calculation |
| When a group ends | When it is large, or the disk would become idle | Timers in seconds suit only one speed of disk. A group that is always busy also measures the rate for free |
| One log write per group, by renaming before the fsync | No | It is safe only by how XFS and ext4 order their journals, and saves 8 ms |
| The readers' share | Still equal to the writers' | A fifth of that weight would give about 75% ingest beside 13% for readers, by calculation, but would also cap any number of readers there |

## Results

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

The series has the corrected detector. With it, and with hinted handoff:

| Case | Result |
|---|---|
| 20 ms of fsync latency, 3 alternating runs | 296, 298 and 298 MB/s, against 292, 292 and 291 of 0.4.0 |
| `small-parts`, one run each on SATA and SAS | 70% and 73%, all masters with 12 holders. Two runs do not prove that the bad ones are gone: the first detector also had a run with 71% |
| `moving-slow`, one run of 60 s | 66%, or 61% by the disks' transfers; 9 or 10 holders, and disks idle for 25% of the time. That is no better than 0.4.0, and is not traced |

## To apply it

```sh
git am journal/patches/disk-scheduler/*.patch && git rm -r journal/patches/disk-scheduler
```

On top of a6947c63 it passed the 118 unit tests of `barrow-disk`, 26 cluster tests of `disks::`, and 40 seeds of the simulation. Of the simulation's 146 own tests, 14 failed,
and the same 14 failed without it. Clippy and `power_loss.py` last ran before the detector was corrected. Then:

1. Run `scripts/test`. The other cluster tests, the Python tests, and the unit tests of `ReadLimits` and of the mount option's warning have never run with it. Nor has that warning been seen on a real mount.
   The new scheduler tests were not run against a defect.
2. Run `power_loss.py` on XFS and ext4, a few thousand seeds, and an independent fault test, which should review the [changed tests](#changed-tests).
3. Compare `moving-slow`, `healthy` and `small-parts` with and without it, three times each. The hints' share of a disk comes from its write delay, which longer groups change.
4. Add to the changelog that XFS should be mounted with `logbsize=256k`, link `docs/disk-scheduling.md` from the README, and correct the rebuild times in `docs/capacity.md`.

## Changed tests

- `disk_uses_groups_only_while_its_fsyncs_are_slow` made every fsync slow, which now means latency. `disk_uses_groups_only_while_it_seeks` and the detector's own tests replace it.
- `stuck_fsync_delays_only_its_own_group` blocked every fsync of its file, and hung at the repetition. It now blocks the first, and asserts the same.
- In the simulation, a repeated fsync of an unchanged file takes no time. Otherwise its slow drives would count as latency and form no groups.
- The test of `ReadLimits` no longer expects large reads to be serialized there. The scheduler's tests do.

## Left to do, largest first

1. **Complete** still takes 4 to 5 s at half speed. It has about 8 fsyncs in a row, each behind up to 40 MiB of cache, and waits for stragglers and markers. Holding back writes
   while a metadata fsync runs should shorten each step. Registers and manifests also cost `healthy` 4 points against `long`.
2. **Idle refill** leaves its sources 48% idle and its target 34%. One node hashes 8 bytes for each that it writes, and a rebuild does not fetch its next large window while it hashes. Not traced.
3. **Refill at saturation** uses 7% of the sources, of an allowed 12%: a read waits for the end of a group on each of 8 disks, so it needs more rebuilds in flight.
4. **Small parts** alternate between groups of 6 and 50 MiB, and wait 3 to 10 ms between the two log writes of a commit. Other values of `REMAINDER_DIVISOR` are untried.
5. **At the brief's peak** each shard interrupts repair's reads, which costs 13% in seeks. Writes could wait for a minimum slice of reads.
6. **Scrub** should check one piece while it reads the next.
7. The comparison with Ceph and MinIO, `run.py --profile hdd`, `moving-slow`, aged cold reads and a real-time run of `probes` were not repeated.
