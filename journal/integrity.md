# Damage that block checksums do not catch

## Problem

Three faults were reproduced or read from the code of 0.1.0:

- Without TLS between nodes, one flipped bit in one Accept changed an upload id. A later round
  adopted that copy, and the sweep deleted all 12 shards of a completed object, with status 0.
- A disk stored whatever arrived, so a shard damaged in transit counted until scrub read it.
- A changed block with a valid CRC passed scrub and `admin verify`, and repair copied the error
  into 4 other shards.

## Messages

A message or frame header has a CRC-32C, and its prefix has another. One CRC over both would not do: a
reader with a damaged size waits for up to 32 MiB that never come, while every call to that peer
times out. The prefix grew to 20 bytes, from 12 for a call and 8 for a frame. It is the same under
TLS, because a second format would save only a CRC of bytes that are encrypted anyway.

## Shards on receipt

Frame payloads have no CRC, because a shard read is spliced from the page cache and never enters user
space. The disk verifies the block checksums instead, which also covers the gateway's memory after
encoding. On one core, with the stripe in the CPU cache (`cargo bench -p barrow-erasure`), all 12
shards are verified at 29.9 GB/s of part, or 0.034 CPU s/GB. Encoding runs at 15.1 GB/s. The effect on
whole-cluster ingest was not measured. Under TLS the check is skipped.

## Rebuilds

| Check of the decoded part | Cost | Verdict |
|---|---|---|
| Read a ninth shard and compare | 12% more reads | Not built. Impossible with 8 shards left, and blind once an error has spread |
| The client's CRC | Small | Not built. Not every part has one |
| A new fast hash in each part's record | Small | Not built. A format change, and older parts would still need MD5 |
| **The part's MD5** | 1.6 CPU s/GB | Every stored part has it |

Repairing one disk's shards of twelve 64 MiB parts, three times, on 12 nodes in tmpfs:

| Build | CPU s per GB of parts, all nodes | Seconds |
|---|---|---|
| 0.1.0, release | 1.33, 1.23, 1.48 | 1.06, 1.10, 1.12 |
| With the MD5, optimized debug build | 2.99, 2.89, 2.87 | 1.54, 1.74, 1.70 |

The machine was oversubscribed fourfold and the runs did not alternate, so only the CPU column means much.
The difference equals MD5 without SIMD lanes (0.62 GB/s, see [hashing](hashing.md)). Rebuilds share the lanes
with uploads, so it should fall under load; that was not measured. If repair becomes bound by CPU, a
fast hash in new parts is the next step.

A rebuild encodes its output from the bytes that it hashed. Reconstructing the targets directly would
leave two inputs unchecked: the last stripe's padding, and a target's own damaged file.

## Finding the wrong shard

Trying every 8 of 12 shards against the MD5 reads the part up to 495 times. Instead the first pass
searches each inconsistent stripe in memory for the fewest members without which 9 agree. Later passes
exclude those, and then each other member in turn, which covers the case of one spare shard. That is at
most 14 passes, and normally 2.

- **Wrong guess:** two verified blocks differ exactly if their CRCs differ. The first test added the CRC
  polynomial to a block, and verify called the shard intact. Blocks are now compared byte by byte.
- Renaming a wrong shard to `.corrupt` is not enough, because readers fall back to that file and its
  checksums are valid. It is truncated too, but only after 8 other shards have matched the MD5.

## The rules in 0.2.0

A disk's check of the blocks that it receives takes 0.034 CPU seconds per GB uploaded
(`cargo bench -p barrow-erasure`, one Zen 5 core).

A memory error before the checksum is computed leaves a *wrong* shard, whose blocks match their checksums.
Every rebuild and `barrow admin verify` therefore compare the decoded part with its MD5, which takes about
1.6 CPU seconds per GB of the part. A rebuild commits nothing before they match. On a mismatch, the spare
shards locate the wrong ones, which are discarded and repaired.

| Readable shards | Wrong shards that are found |
|---|---|
| 12 | 3, or 4 if they are not all wrong in the same stripe |
| 11, 10, 9 | 2, 1, 1 |
| 8 | None. The part is reported, and nothing is rebuilt or discarded |

A GET and scrub check only the block checksums.

## Concurrent fsyncs

Random seeds failed P1 and P3 while fsyncs were failing. One fsync dropped the device's cache, and that of a
damaged shard succeeded before the first had returned its error. A successful fsync of a file now waits for the
fsyncs that are running on its disk, and fails if one of them does. Running them one at a time would also be
correct, but a group's files would no longer share a journal write. A stuck fsync now delays the others of its
disk. The effect on speed was not measured.
