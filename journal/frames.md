# Frames on hard disks

## Problem

The AWS CLI sends a frame of 12 MB as a multipart upload of two parts. A disk writes its shards in 7.5 ms, but the frame needs about 8 durable steps in a row:
two for Create, two for the parts, and four for Complete.

*Many clients* is `steady.py --load-arguments "--clients N --part-size 6000000 --parts 2 --masters-per-client 3000"`, with N frames in flight. One CLI is `frames.py`.
All are single runs of an optimized debug build on modelled SATA disks.

## Where the time goes

Milliseconds in each second of a real-time disk. The first column is from a machine without idle CPU time, which costs about 10 points at the right.

| | Before, N = 64 | After, N = 64 | After, N = 256 |
|---|---|---|---|
| Transferring shards | 133 | 377 | 523 |
| Reaching the XFS log | 317 | 200 | 101 |
| Reaching the registers | 208 | 210 | 132 |
| Reaching manifests and inodes | 108 | 94 | 129 |
| Reading footers | 62 | 0 | 4 |
| Idle, mostly between fsyncs that find nothing to write | 150 | 92 | 87 |
| Share of the roofline | 13% | 37% | 49% |
| Create; part; Complete, median at half speed | 0.6; 3.5; 2.4 s | 0.4; 0.9; 1.2 s | 0.9; 3.1; 2.9 s |

## What was tried

On the busy machine, at a quarter of the speed:

| Step | N = 64 | N = 256 |
|---|---|---|
| Before, at half speed | 13% | |
| Manifests are fsynced and renamed with the group; no footer reads of own shards from 1 MiB. This includes the longer [slices](disk-scheduler.md) | 24% | |
| Registers may start only during a pause, or once per group | 22%, 22% | |
| Registers get one turn at the *end* of each pause, and the manifest's write is a transfer | 27% | 33% |
| With a second turn at the start of the pause | 27% | |
| With groups of at least 96 MiB instead of 32 | | 36% |
| With 96 MiB, and checkpoints only when the log is full | | 37% |
| With 32 MiB, those checkpoints, and no interruption of a group while changes are frequent | | 40% |

The last is built, with a checkpoint at 256 registers instead of 64. **Wrong guess:** that it is enough to keep the registers out of the writes. The trace showed them
between every two steps of the pause instead, and since each flush empties the whole cache, every step paid for their seek too.

On idle cores one CLI went from 59 to 74 MB/s by the registers' turn, beside 158 MB/s for a master: from 0.37 to 0.47. It was 0.35 before any change, on the busy machine.

Merged with the queue per set and the new size of groups, on idle cores: 42% with N = 64, 50% with N = 256, and 88.6% for `healthy`. One CLI had 71 MB/s twice, which is 0.54 and 0.52 of a master,
but only because the master fell to 132 and 138 MB/s. That fall is not bisected.

## Fewer steps

A step waits for the ninth of 12 unsynchronized cycles of the disks, and a frame had nine steps, not eight. Three are gone. They were measured only together.

| Step | Change |
|---|---|
| The repeated prepare phase before the publication. It writes nothing, but waited for the registers' turn | A hard disk answers a ballot that it has already promised from its durable state |
| The prepare phase that begins the epoch | Complete continues the round of Create, after such a repeated prepare phase. That needs the same gateway. Other changes do not, because it can turn a definite failure into an unknown outcome |
| The manifest | With up to 16 parts it is sent while the epoch begins, for one more inventory. It counts if the epoch's own inventory finds the same parts committed on the same members |

One run each. The first column is a release build and the others are debug builds. The last also has the disks' single journal write, and the newer rules for hints.

| | Before | With the three | Merged |
|---|---|---|---|
| One CLI with 200 frames, MB/s; of a master | 76; 0.39 | 83; 0.43 | 88; 0.44 |
| N = 64, of the roofline | 40% | 45% | 45% |
| N = 256 | 57% | 58% | 55% |
| Its frames with 11 holders; with 9 or 10 | 31; 0 | 8; 16 | 0; 0 |

**Wrong guess:** that a third fewer steps give a third more. With 256 frames the disks are busy anyway, and with fewer each cycle only gets longer.

Promises could stay in memory, which would remove the prepare phase of Create too. It was not built: after a power loss of the whole set, it would be safe only if every accept request
were fenced by start numbers, and that changes the protocol that the models check.

## Where the time went then

Milliseconds in each second of a real-time disk, in the merged build:

| | N = 64 | N = 256 |
|---|---|---|
| Shards, with their seeks | 445 | 567 |
| The XFS log | 163 | 101 |
| The registers | 145 | 97 |
| Manifests and inodes | 144 | 141 |
| Idle | 97 | 90 |
| Create; part; Complete, median at half speed | 0.4; 0.8; 0.8 s | 0.9; 2.4; 3.1 s |

The log and the registers cost 300 ms with 64 frames, because each cycle visits both. The CLI has only 10 requests in flight. What remains are Create's prepare phase, the markers of a part, and registers on an SSD.
In the last third of both runs the rate fell, from 48 to 28% and from 62 to 45%.

## The fall is XFS's writeback

A run of 66 s had two such falls, 30 s apart, and the full rate between and after them. In each, a disk made about 400 small scattered writes instead of 65 a second, and wrote almost no shards for a second
of its time. XFS writes its changed inodes and directory blocks every 30 s, and new upload directories are spread over 256 prefixes and all allocation groups.

So the rate does not decay. The writeback costs about 3 points at half speed, where it comes twice as often in the disks' time. That run published 38 of 2,418 frames with 9 holders, and 29 with 10 or 11.
We suspect that disks look lagging during their writeback, and did not trace it.

## One journal write

A group [needs only one write of the log](disk-scheduler.md#one-journal-write-for-a-group) if all of its files are in the drive's cache. A manifest went through the page cache, and under this load nearly every group has one.
It is now written with `sync_file_range`, which returns after XFS has logged its size and extent.

| Option | Verdict |
|---|---|
| **`sync_file_range`** | Built. It needs one call of unsafe code |
| A direct write of a whole page, and then a truncation | By reading, the truncation zeroes the rest of the page through the page cache |
| Padded manifests | It would change a stored format |

| One run each, N = 64 | Before, over 66 s | After, over 25 s |
|---|---|---|
| Share of the roofline; in a third without writeback | 44.6%; 48.4% | 48.8%; 53.6% |
| The log, ms in a second | 175 | 136 |

`power_loss.py` found nothing in 15 cuts. Without the call of `sync_file_range`, it lost an object in the first cut, so its load reaches this path. The simulation's drives model it too.

Later builds, which also have the disks' shorter cache:

| | c7e5e67c, debug | The release |
|---|---|---|
| One CLI, MB/s; its master; ratio | 97; 206; 0.47 | 94 and 95; 207 and 189; 0.45 and 0.50 |
| N = 64, over 45 and 60 s | 48.0% | 46.9% |
| N = 256, over 30 s | | 61.4% |

All their frames had 12 holders. With this change alone, the CLI had 98 MB/s and 0.50. The ratio varies mostly with the master, which the CLI itself limits.

## What stands in the way

A disk's cycle has about 50 ms without shards: 14 to reach the log, 15 to reach the registers, 8 to return, 7 for manifests, which XFS puts into gaps, and 6 idle. A frame waits for about 8 cycles,
because each of its steps needs the ninth of 12 disks. With N frames of 7.5 ms, the shards' share is then 7.5 N / (7.5 N + 8 x 50): 55% for N = 64, before the writeback. Only fewer steps or a faster device for the log
and the registers raise that.

Checkpoints were measured on a nearly empty database. With 575,000 keys their pages are scattered, and will cost more.

## Changed tests

`group_starts_its_fsyncs_only_after_the_pause_that_was_requested` tested the manifest's own pause, which is gone. Two tests of the manifest's group and of the registers' turn replace it.
