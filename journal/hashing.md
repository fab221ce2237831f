# Hashing request bodies

## Problem

An ETag is an MD5, and most clients also sign the payload with SHA-256. Both are serial within a message.
The `md-5` crate ran at 0.49 GB/s, which is 2 CPU s/GB: the whole budget for three times MinIO's goodput.

## Kernels

GB/s on one Zen 5 core:

| Kernel | MD5 | MD5 and SHA-256 |
|---|---|---|
| `md-5` crate | 0.49 to 0.51 | |
| Ours, one message (SHA-256 from `sha2`) | 0.61 to 0.64 | 0.41 to 0.44 |
| AVX2, 8 lanes | 1.9 to 2.05 | 0.8 to 1.0 |
| AVX-512, 16 lanes | 5.2 to 5.7 | 2.4 to 3.4 |

One generic implementation of the rounds serves all three widths. An empty `asm!` keeps the compiler from
reassociating the sums onto the critical path.

- `md5-many` was not used. It has no SHA-256, and an earlier measurement gave it 4.7 GB/s.
- **Wrong guess:** MD5 is bound by latency, so SHA-256 interleaved with it should have been almost free. The
  combined kernel costs 0.30 to 0.42 s/GB, against 0.18 + 0.24 for two passes. It stays, because it also reads
  the data only once.

## Filling the lanes

A kernel costs the same for 1 lane as for 16. At first each body queued up to 2 MiB. The task that found its queue
full hashed the longest queues of the others too. With fewer than 3 ready bodies, each is hashed alone. There is no
hashing thread, so a lone upload pays no hand-off and no delay.

This change alone, on the rig's `cpu` profile, unsigned, Zen 5, one run each on a busy machine: from 1,706 to
2,122 MB/s, and from 6.85 to 5.52 CPU s/GB.

| Load | Mean lanes per batch |
|---|---|
| `cpu`, 64 MiB parts | 14.0 of 16; 7.7 of 8 |
| The same with a queue of 1 MiB | 7.6 of 8 |
| `cpu`, 5 MiB parts | 5.3 of 8, because the end of each body forces a batch |
| `disk` | 1.9 to 2.2 |

A fixed limit started batches with few lanes whenever bodies advanced in bursts. Since `4e721b4`, a queue may
hold 8 MiB, and the longer it is, the fewer lanes its batch requires.

## Failed: interleaving shards on the disk

Commit `8686048` interleaved the extents of shards of similar age, so that more parts move at once on a saturated
disk. It saved 7% of the CPU time, but tripled the median part latency. Commit `098d1df` removes it.

## Failed: waiting for a fuller batch

A saturated disk serves its oldest shards first, so only about two parts per node are moving, and MD5 is 28% of
the `disk` profile's CPU time. Commit c712fc6 let a body wait for others, for a share of its own lifetime. The
next commit removes it. One run each, Zen 3:

| Share of the lifetime | Lanes | CPU s/GB | Goodput, MB/s |
|---|---|---|---|
| 0 | 2.2 | 3.81 | 1,756 |
| 25% | 2.5 | 3.86 | 1,548 |
| 50% | 3.3 | 3.79 | 1,444 |
| 50%, queues of 4 MiB | 3.6 | 3.75 | 1,427 |
| 75%, and a higher lane threshold | 5.5 | 3.59 | 1,609 |

The device's speed varies: a warm-up run at 25% reached 2,033 MB/s. So the loss of goodput is uncertain, but
there was no useful gain. The waits polled every 4 ms, which probably used up part of the saving; a version with
notifications was not tried. It would still delay parts to save CPU time only when CPU time is spare.

## Signed chunks

`mc` and the Rust SDK sign every 64 KiB chunk. The chunks are independent messages, so one body fills all lanes:
4.1 GB/s against about 1.3 for `sha2`. A bad signature is noticed up to 16 chunks later, and always before the commit.

## Combining CRCs

A full-object checksum combines the CRCs of all parts. For 10,000 parts of 64 MiB, `crc_fast::checksum_combine`
took 2.87 s, because it squares 64 x 64 bit matrices. Polynomial square-and-multiply takes 22 ms.
