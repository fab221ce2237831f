# Reading whole shards from hard disks

## Problem

With contiguous shards and windows of 1 MiB per disk, a cold read on the `hdd` profile still took 11
seeks per shard and reached 50 to 71% of the ingest roofline, and 23 to 32% with `--min-seek-ms 8`.

## What each change gained

Single runs, not alternated, with 12 to 16 parts per master. Other work left the CPUs under 10% idle,
so small differences mean nothing. Seeks are per shard. The first row is from the runs of the write path.

| Build | Read; seeks | With `--min-seek-ms 8` | Scrub | Refill |
|---|---|---|---|---|
| Windows of 8 MiB | 71%; 10.8 | 23%; 12.4 | | |
| Windows of up to 64 MiB, two large reads per disk at once, three shards at once in scrub | 88%; 6.4 | 47%; 6.3 | 130 MB/s | 87 MB/s |
| One large read at a time, serial scrub, 16 shards in repair instead of 12 | 92%; 4.2 | 64%; 4.3 | 127 MB/s | 93 MB/s |

**Wrong guess:** a second queued read was meant to keep the drive busy. The kernel cuts 8 MiB into 32
commands. A busy drive continues with whichever is nearest, reads to the end, and seeks back: by the
model's rules about ln(32) + 0.6 = 4 seeks. An idle drive starts with the first command.

**No gain:** concurrent shards in scrub, which were removed. Rebuild windows of 32 MiB and more shards
in repair also left the refill at its earlier 92 MB/s. They are kept because sources that read 1 MiB at a
time deliver about 105 MB/s, and a refill at 160 MB/s needs 116 from each. Target and sources were
only 63% and 58% busy, and one node hashes 8 bytes for each that it writes. A run with idle CPUs is missing.

## Limits that remain

- The write probe of an otherwise reading disk flushes about 5 times every 4 s. The rig slows the disks
  but not the timers, so it costs 4 times its real share: about one of the 4 seeks per shard.
- After ingest with 24 parts per master the disks flushed twice as often, and the read reached 79%
  with the CPUs 76% idle. The source of those flushes was not traced.
- A reader needs two parts to grow its windows, and read-ahead that is undelivered when the timing
  ends does not count: up to 11 points in 25 s.
- A window never spans parts, so parts of 8 MiB gain nothing. They read at 32%, against 45% in an
  earlier build with another load; the two were not alternated.
- In the read phase of `hdd-degraded` the disks read 98 MB/s before and after, but clients got 60%
  before and 44% after, in 15 s. Undelivered read-ahead can explain up to 18 points; hedges were not counted.

## Design

| Question | Choice |
|---|---|
| Where the shard waits | In the gateway, under its read budget. A prefetch into the disk node's page cache would need no budget but a new message; not built |
| A 64 MiB part has 129 blocks per shard | The frame limit is 9 MiB. A separate read of the last block would cost a seek |
| Fast devices | They keep 8 MiB windows. The disks' reported read rate decides |

## Latency of range reads

`tools/rig/range_reads.py`, p50 / p99 in ms, one run each. The disks are 4 times slower than real.

| Build | Alone | Beside 8 downloads | During a refill | Refill meanwhile |
|---|---|---|---|---|
| Before | 84 / 348 | 221 / 749 | 99 / 634 | 63 MB/s |
| One large and one repair read per disk, and readers skip the refilled disk | 72 / 253 | 31 / 537 | 69 / 255 | 50 MB/s |

These changes were not measured separately. Downloads and the refill warm the page cache as they go.
