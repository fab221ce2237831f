# Verifying a read with 8 shards

## Problem

The [ninth shard](wrong-shards.md) cut reads in the rig's `degraded-peak` from 462 to 418 MB/s. With 8 disks a GET read
its part twice, and the shortest range read 9 blocks. A node's peak RSS was 483 MB, against 390 MB in 0.2.0.

## Options

Only the first and the last were built. The others are counted.

| Option | Stored bytes | Disks read | Shortest range | With 8 disks | Other cost |
|---|---|---|---|---|---|
| A ninth shard | None | 9 | 9 blocks | Two passes | 12.5% more network |
| The ninth disk sends only a digest | None | 9 | 9 blocks | Two passes | |
| The MD5 of whole parts | None | 8 if the window is the part, else 9 | 9 blocks | Two passes for a range | Up to 1.6 CPU s/GB |
| A CRC for every part | 8 per part | The same | 9 blocks | Two passes for a range | S3 replies must hide it |
| A CRC per stripe in the manifest | 1.5 MB per 200 GB master and disk | 8 | 8 blocks | One pass | Complete must collect them, and a cold range loads them all |
| A further field in each block | 0.006% | 8 | 2 blocks | One pass | Two layouts, and a flag in every record of a part |
| **Half of the block checksum** | None | 8 | 2 blocks | One pass | A CRC-32C pass on ingest. A block's own check has 32 bits |

- One rule, the XOR of the checksum's two words, verifies blocks of both formats. No record says which format a shard has, and
  one part can mix them. An old block just fails the cross-check, except once in 2^32.
- A data block holds the CRC of its predecessor, not of the stripe, so that 2 blocks suffice for a short range. Any 8 shards
  are either all the data shards, or include a parity shard, which covers the stripe.
- A rebuild uses the upload's encoder, so its shard has the same bytes. A rebuilt shard of an old part gains cross-checksums.

## Costs

- Damage passes a block's own check once in 2^32 instead of 2^64. The block is then a wrong shard, which reads, rebuilds and scrub
  each detect by a second check.
- A wrong block passes if its successor holds the CRC of the same wrong bytes. The encoder computes cross-checksums before the block
  CRCs, which are compared with the body's digest, so an upload or a rebuild with such a flip commits nothing.
- The first windows of a GET of old data ask for the ninth shard only after the 8 others, which adds one disk latency.
- The pass takes 9.2 µs per cached stripe, or 0.017 CPU s/GB (`cargo bench -p barrow-erasure`). Verifying and comparing a ninth
  shard takes 8.7 µs, so a read saves only that shard's transfer.

## Results

`degraded-peak` with seeds 1 to 3, in alternating runs on a machine of 32 cores that other work overloaded. Clients read 12.1 GB.

| Program | Read, MB/s | Read from disks, GB | Goodput, MB/s | Peak RSS of the median node, MB | Of the largest |
|---|---|---|---|---|---|
| 0.2.0 | 463, 463, 463 | 12.8, 12.8, 13.0 | 380, 379, 378 | 377, 382, 387 | 393, 433, 416 |
| Ninth shard (a81ea16) | 416, 420, 421 | 14.2, 14.3, 14.4 | 379, 376, 383 | 417, 397, 393 | 467, 424, 486 |
| Cross-checksums | 466, 461, 464 | 12.9, 12.7, 12.8 | 370, 380, 368 | 390, 420, 396 | 444, 454, 431 |

## Peak memory

Samples of each node's RSS, 2 s apart, show that the high peaks arise in a run's last seconds. The rig then lifts the disks'
bandwidth limit to verify the remaining masters, and some nodes gain over 100 MB within one sample. That burst varies between runs, in 0.2.0 too.

| RSS of the largest node | 0.2.0 | Ninth shard | Cross-checksums |
|---|---|---|---|
| Idle for 20 s, MiB | 24 | | 29 |
| Peak during ingest, MiB | 372, 378, 385 | 397, 399, 387 | 401, 378, 389 |
| Peak of one run with `--read-window 60`, which has no burst, MB | 394 | | 407 |

Without the burst, the difference is thus about 3%, and no memory setting was changed. The burst's allocations were not profiled.
The read budget allows one set 384 MiB of windows, and a ninth shard was an eighth on top of each.
