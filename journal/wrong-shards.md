# Neither serving nor copying a wrong shard

## Problem

In 0.2.0, a data block with one flipped bit and an updated CRC was served by GET and passed scrub.
CopyObject then stored the wrong bytes under a new MD5. Only `verify` and rebuilds checked the MD5.
The costs below are counted from the design or taken from [earlier measurements](integrity.md).
Their effect on a cluster's throughput was not measured.

## Ingest

MD5 runs up to 8 MiB behind the encoder, or ahead of it, on the same buffers. A flip in between gave
either 12 consistent shards of wrong bytes or a wrong MD5, and no repair can undo either. A flip between
a block's checksum and the parity made all 4 parity shards wrong.

| Option | Verdict |
|---|---|
| Compare the client's CRC with the combined block checksums | Free, but only CRC-64/NVME combines with them, and many bodies have no CRC |
| One CRC beside the MD5 | Leaves the client's CRC and the chunk signatures outside |
| **A CRC on arrival and another after the MD5, both compared with the combined block checksums** | Two more CRC passes, over bytes that were just read. Combining takes one multiplication per 64 KiB |

Block checksums now follow the parity, so the comparison covers the parity's input too.

## GET

New data has since got [cross-checksums](cross-checksums.md). The ninth shard remains for older data.

| Option | Cost | Verdict |
|---|---|---|
| MD5 of each whole part, and break the connection at its end | Up to 1.6 CPU s/GB, where a read takes 1.0 | Blind for ranges. A client that resumes keeps the wrong bytes |
| A CRC per stripe in the manifest | 1.5 MB per 200 GB master, and a new format | Does nothing for stored data |
| **The client's CRC, if the window is a whole part** | One CRC pass | Covers 8 MiB parts, and 64 MiB parts on hard disks once the window has grown |
| **Otherwise a ninth shard** | 12.5% more bytes, and a quarter of an encoding. A range within one block reads 9 blocks instead of 1 | Any range, any release's data, and before the first byte |
| **Without one, a pass over the whole part** | The part is read twice per gateway | Only with 4 members dead or slow |

- **Wrong guess:** the pass could cache which members it had found correct. A rebuild can replace a shard
  afterwards, so it caches a CRC of each stripe, which never goes stale.
- The hedge delay is three times the elapsed time, so waiting for 4 stalled spares in turn would have
  multiplied it by 256. It stops growing once 8 shards are there.

## Scrub

| Option | Verdict |
|---|---|
| One member decodes each part in every pass | Doubles the 520 TB a year that scrub reads from a full 20 TB disk, and sends it over the network |
| The same, once per part | Misses a shard that is rebuilt wrongly later |
| Members read a part in lockstep | No extra reads, but each disk's pass would depend on its peers |
| **Compare fingerprints that are linear over GF(2^8)** | No extra reads of shards. One empty file per object and disk |

CRCs are linear only over GF(2), so the code does not relate them. A plain XOR of words would miss two
flips of the same bit of a word, which is what a bad data line causes. Each step therefore multiplies and rotates.

## Discarding

A wrong shard is truncated, because readers would accept its blocks. At first any pass with a matching MD5 allowed that.
With one wrong block in a parity shard and 4 corrupt blocks in another stripe, that pass had used the wrong shard's
correct block, and the truncation lost a readable object. The other shards must now give the MD5 by themselves. If they
cannot, the rebuild reads the wrong shard as a last resort and discards it afterwards.

## The pass without a ninth shard

It delays the first byte by one disk latency per window. With 8 disks and an injected latency of 1 s, the first range of a
256 MiB part took 36 s with windows of 8 MiB, and 12 s with 32 MiB (one run each, unoptimized build).
