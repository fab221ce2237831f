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

## What stands in the way

A cycle costs about 60 ms besides its shards: two writes of the log, one of the registers, and the way back. A step waits for the ninth of 12 unsynchronized cycles, so a frame takes
about 15 of them, and 64 frames put only 35 ms of shards into each. The remedies are fewer steps, which changes the protocol (Create's prepare phase, or the markers of a part), or registers on an SSD.

Checkpoints were measured on a nearly empty database. With 575,000 keys their pages are scattered, and will cost more.

## Changed tests

`group_starts_its_fsyncs_only_after_the_pause_that_was_requested` tested the manifest's own pause, which is gone. Two tests of the manifest's group and of the registers' turn replace it.
