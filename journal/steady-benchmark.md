# A benchmark of the steady state

## Problem

The `hdd` profile lasts 10 s of a real drive, including its start and Complete. It reported 79%, and we believed that a
disk transferred 95% of the time in between. Continuous ingest showed that it does not: group commit has a feedback loop
that needs tens of seconds to develop. [Disk scheduling](disk-scheduler.md) has that story.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Where 50 GB per run go | Content is zeros except for 16 bytes per MiB, and the model stores no page of zeros | Deleting masters would add its own disk work. Parity and checksums still take 8% in tmpfs |
| The rate | The least-squares slope of acknowledged bytes | Parts are acknowledged in bursts of up to 80. The disks' own transfer share checks it, and was within 5 points in all runs below |
| Time scale | 2 | Scale 1 saturates 8 CPUs. Timers are not scaled, so probes and inode writeback cost twice their real share |
| Length | 20 s of warm-up and 60 s | An earlier window of 120 s gave the same 79% |
| Refill at the brief's peak | Saturate first, then limit the clients' rate | A warm-up at 39% leaves too few shards to refill |
| Cold phases | Freeze and thaw each file system first | After `sync -f`, XFS still wrote inodes during the window, for 4% of a disk's time |

## A drive that accepts commands during a FLUSH

The model never blocked commands. The loop driver did, so "SAS" needed a way around the kernel.

| Option | Result |
|---|---|
| Device mapper, with the FLUSH on a second device; NBD; ublk | The test machine's kernel has none of them |
| Complete the FLUSH at once, and hold the next log write | An fsync with nothing to log would be free. That hides the very step of the feedback loop that we want to test |
| No write cache, as many SAS drives are shipped | The kernel then sends no FLUSH at all. It is another question, and is not built |
| A cgroup, which gives the servers their own loop worker | Not enough by itself: from our reading of FUSE, an fsync holds the inode lock that every write needs |
| **The cgroup, and a second loop device whose fsync first writes one dirty page** | The model takes that write as the FLUSH, and no lock is held while it is pending |

A 4 KiB write every 10 ms beside continuous flushes reaches 19 IOPS on SATA and 89 on SAS. All other calibration
jobs agree within 3%. `power_loss.py --interface sas` passed 4 cuts, and failed at the first with `--ignore-flushes`.
Our first check used random reads, and showed no difference (10 against 8 IOPS): the model serves a sequential destage first.

## Baseline of 0.4.0

Commit 330f5a2e, XFS, seed 1, on 8 vCPUs of a machine whose other 24 were overloaded. Single runs. No master failed, and
every completed one was verified. Shares are of the ingest roofline.

| Case | SATA | SAS |
|---|---|---|
| `long` | 75% | 90% |
| `healthy`; masters with 12 holders | 80%; 4 of 9 | 88%; 9 of 9 |
| `degraded`; its readers | 62%; 17% | 75%; 8% |
| `moving-slow`, 90 s; masters with 9 holders | 62%; 5 of 8 | 67%; 4 of 9 |
| `aged` | 71% | 84% |
| `small-parts`, 40 s | 49% | 65% |
| `probes`; p99 of Create, Complete and the first byte, in wall-clock seconds | 76%; 6.4, 8.0, 1.0 | 82%; 2.2, 6.5, 1.9 |
| Cold read: new; aged | 105%; 65% | 106%; 82% |
| Scrub; idle refill, in MB/s | 124; 98 | 142; 123 |
| `refill`: MB/s; ingest | 19; 69% | 0; 85% |
| `refill-at-peak`: MB/s; ingest of the offered 39% | 25; 39% | 26; 39% |

The SATA runs of cold reads and scrub followed ingest that had left shards to repair, so their difference from SAS says nothing
about the interface. The first shard of a refill beside clients arrived after 20 to 25 s, and on SAS at saturation not within 60 s.

Six more runs each, on a machine that ran only four such clusters at a time, show the noise:

| Case | Ingest, % |
|---|---|
| `long`, SAS | 83.9, 89.8, 89.8, 89.9, 89.9, 90.1 |
| `healthy`, SATA | 70.0, 78.5, 78.7, 79.9, 79.9, 80.3 |
| `degraded`, SATA (readers) | 59.7 (15.5), 63.9 (17.0), 64.6 (15.6), 65.6 (14.1), 72.0 (11.6), 72.4 (12.6) |
| `moving-slow`, SATA | 61.5, 62.2, 62.7, 64.4, 65.8, 68.0 |

So the rig itself repeats within 0.3 points, and the rest is the store's own instability.

### Where a disk's second goes

Milliseconds of a real-time drive. The way back to the shards counts for the metadata that has left them.

| | `long` SATA | `long` SAS | `healthy` SATA | `degraded` SATA | `small-parts` SATA | `refill-at-peak` SATA | Cold read | Idle refill, sources |
|---|---|---|---|---|---|---|---|---|
| Shard writes | 769 | 903 | 782 | 621 | 526 | 393 | | |
| Shard reads | 19 | | | 137 | | 92 | 738 | 453 |
| Positioning between shards | 25 | 6 | 20 | 44 | 65 | 76 | 101 | 109 |
| XFS log | 68 | 63 | 78 | 110 | 324 | 369 | 26 | 23 |
| Inodes, directories, probes | 16 | 12 | 18 | 27 | 14 | 18 | 14 | 13 |
| Registers | 2 | 1 | 17 | 18 | 21 | 6 | | 6 |
| Idle | 100 | 13 | 83 | 41 | 48 | 45 | 122 | 397 |

Below saturation nearly every shard forms its own group, so a disk that is 39% loaded has no time left for repair.
