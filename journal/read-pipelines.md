# Reads, rebuilds and scrub on hard disks

## Problem

With the first [disk scheduler](disk-scheduler.md), an idle set refilled a disk at 110 MB/s of a possible 185, and left its sources half idle. Beside the brief's peak it reached
61 MB/s, and at saturation 13. Scrub read 139 MB/s of 179, and clients 121% of the ingest roofline, of 134%.

Figures are single runs of `steady.py` at half speed, converted to full speed. We found the causes in the model's timelines, and by logging the time of each step of each rebuild.

## One seek for each shard

A throwaway program read 50 shards of 8 MiB in random order from one disk.

| Method | New disk, MB/s (seeks per shard) | Seeks of at least 8 ms |
|---|---|---|
| All commands at once, as before | 172 (1.36) | 130 (1.86) |
| The first 256 KiB, and the rest once those have arrived | 170 (1.00) | 151 (1.00) |
| **The same, and the next shard starts when half has arrived** | 175 (1.00) | 152 (1.00) |
| `O_DIRECT` in steps of 1 MiB, as scrub did | 167 (1.58) | 139 (1.48) |
| **The same after a first small step** | 169 (1.10) | 140 (1.20) |
| `O_DIRECT` in steps of 4 MiB, after a small one | 162 (1.00) | 142 (1.04) |
| `O_DIRECT` in steps of 256 KiB | 119 (3.34) | 109 (3.28) |

A drive that has several commands of a shard before it seeks starts with the nearest, and must return for the earlier ones. After a small first read its head is at the start,
and its own read-ahead covers the time until the other commands arrive.

The same happened when a write was still in the cache: the drive left the read for it, and resumed in the middle. The pacer's prediction was too rough for that, so the first large read
after a write now flushes the cache, through an fsync of the unchanged file.

| Other change | Effect |
|---|---|
| The write probe of a disk that is busy reading runs every 20 s instead of 4 | Its journal writes take 2 to 12 ms of a disk's second instead of 21 to 30 |
| A large window decodes a shard if that disk has two more reads queued than a parity disk | Disks idle for 1.2% instead of 3%, in different builds. It is off while disks write, whose backlog changes too quickly |
| A reader goes from 8 MiB windows to whole parts in one step | Each master had started with about 7 small windows |

**The scrub benchmark was wrong.** It ran after ingest had been cut off, so half of the data belonged to open uploads, which scrub decodes with 8 more reads. The `at-rest` variant has none.
The same build gave 129 to 143 MB/s with open uploads and 170 without, so most of scrub's apparent gain is this correction. We never pipelined scrub: the "idle" time
of its disks was the drive reading ahead.

## Rebuilds

| Step | Idle refill, MB/s | What the measurement showed |
|---|---|---|
| Before | 102 to 110 | Windows of 32 MiB from the readers' budget, held until the commit |
| Whole parts from one budget, which is returned before the commit; 32 in flight | 105 to 156 | Half of the runs still read 1 MiB at a time |
| The window is chosen after the wait for memory, and each rebuild has its own task | 81 | Still small reads |
| A hard disk reports at most 400 MB/s of reads | 99 to 112 | Whole shards, and sources idle for half of the time. At a quarter of full speed it was 161 |
| Two CRCs replace the MD5, and the node has 4 threads instead of one | 173 | The refilled disk is idle for 1%, and its sources for 22% |

- **Small reads sustained themselves.** The kernel read ahead of them, the hits made the disk report gigabytes per second, and so the gateway took it for an SSD and kept reading small.
- **Disks that had only written had no read rate**, so beside clients the first 20 rebuilds used small reads. They took 25 s, and held the round open. The write rate now stands in.
- **Wrong guess:** that one task for all rebuilds of a disk was the limit. It would be on a real node, but in the benchmark each of the 12 nodes has one worker thread on 8 CPUs, and a refill sends 8 bytes to one
  of them for each that it writes. The steps of all rebuilds ran one after another there.
- **The MD5 took 0.2 s of a thread for each part**, and the other steps 0.05 s. Since version 5 a part records its CRC64NVME, which the encoder derives from the block checksums anyway.
  **Our first version compared only that, and was wrong:** the block checksums have the same polynomial, so it missed exactly the errors that they miss, which the tests inject. A rebuild now also needs the
  cross-checksums, on which a GET relies. After any difference, and for older parts, the MD5 decides as before.

| Not built | Why |
|---|---|
| Sources prefetch a shard into their page cache, and the gateway reads 8 MiB windows | It needs no large buffers, but a test for cached pages that starts no I/O, which `RWF_NOWAIT` did not promise us, and the same sources for every window |
| A budget of 1 GiB for one set instead of 640 MiB | 156 against 152 MB/s. Memory was not the limit |
| Rounds of 100 s instead of 20 | 152 against 148 MB/s. An urgent object would wait that long |

With all of this, a refill beside the brief's peak reached 91 MB/s, and one at saturation 23 MB/s with ingest at 79%. These three runs used a development build that did not yet check the cross-checksums.

Beside a light load, a group under 32 MiB now stays open for the time of 80 MiB of reads, if a large read has started that recently. Before, it stayed open only while a read was queued, and each gap
between two reads cost a commit.

Repair's weight rose from 12.5% to 13.8%, because the refilled disk writes within that share, and 12.5% of 185 MB/s is below the target of 24.
