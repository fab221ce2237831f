# Nodes of 60 disks

## Problem

Every limit was per disk or fixed for 12 disks. With 60, a node ran 829 threads, its memory bound was 54 GiB, and it used 60 to 81 ms of CPU a second
while idle. At [the dense site](site.md), 32 permits left the disks at 70%.

Unless stated, figures are of 3 nodes of 60 disks on 8 cores, with an optimized debug build. Disks are capped at 500 kB/s, and 11 clients per set send parts
of 256 KiB, 16 at a time. The format allows 88.9% of the disks' bytes at that size. Byte budgets were not scaled down. Each figure is a single run.

## Defaults

| Setting | Rule | Why |
|---|---|---|
| Permits | 32 per 12 disks of the *average* node | Every node is a gateway for all sets, so its own disks do not matter |
| Queue | In proportion, up to 2,048 | That is 50 s at 2.8 GB/s. 4,096 would take 2 GiB of the budget for requests that time out |
| Scrub | 14 days up to 20 TB, in proportion above | At most 521 TB a year. One day per TB would leave more for clients, but changes existing sites |

The defaults are resolved when the file is parsed. Keeping them as `Option` made `permits = 32` differ from the default in the comparison of nodes' configurations.

## Threads

| | Threads | Share of the disks' bytes |
|---|---|---|
| A pool per disk, 32 permits, on a busy machine | 829 | 86% |
| A pool per disk, 160 permits | 2,088 | 88.8% |
| One pool and one budget, 32 permits | 217 | 87.8% |
| **One pool and one budget, 160 permits** | 219 | 88.9%, all that the format allows |
| The same with all 60 disks hung | 351 | |

A pool per disk keeps each disk's own peak for 10 s, and with small shards a window is 32 jobs. One pool alone would still allow 60 x 64 threads under stalls.
So each disk is guaranteed 2 threads for metadata and 2 for transfers, and borrows from 96 more in proportion to what is free. Filling a window may not use the last quarter
of those, which stays for metadata and for overtaking stragglers.

The cost: the pool wakes one thread at a time. On cores with a load of 6, and with only 32 permits, it gave 61% against 67%. On idle cores there is no difference.

## Memory

`memory.budget` less the fixed bounds of requests goes to the disks, by the same rule as threads. A stream reserves what it needs to finish when it opens, so a disk
over its limit refuses new shards and never deadlocks on half-received ones. Equal fixed shares were rejected: they would give a hard disk 80 MiB instead of
288 even if it is the only busy one, and 64 MiB costs about 8 points.

With parts of 64 MiB on disks of 300 kB/s, and all 180 disks stalled after 15 s, the largest node levelled at 6.1 GB. No shard was refused. The old build was not
run in this case; its bound for the disks alone was 24 GiB.

The bounds of downloads, documents and rebuilds are still constants that the budget only subtracts, so a budget below 8 GiB is refused.

## Idle

| | CPU per second | Threads |
|---|---|---|
| Before | 60, 81 ms | 132, 140 |
| Timers on a common tick of 500 ms, and one pool | 23, 31, 37 ms | 15 to 18 |

In the profile, 40% of the time was in system calls and most of that in waking threads: 390 timers and 200 jobs a second, each at its own instant. No interval was lengthened.
What remains is flat: 180 calls a second, of which anti-entropy has 42 and the choice of coordinators 35.
A release build with 12 such nodes takes 29 ms on the busy machine, and the debug build 33 ms on idle cores.

## Cost per part

With the queue per set. Disks of 20 kB/s, parts of 128 KiB, and 11 clients per set with 2 parts each. The idle rate is subtracted.

| Nodes x disks | Sets | Calls | CPU | Of what the format allows |
|---|---|---|---|---|
| 12 x 4 | 4 | 215 | 85 ms | 102% |
| 12 x 60 | 60 | 156 | 41 ms | 101% |
| 36 x 58, on 6.3 of 8 cores | 174 | 192 | 33 ms | 91% |

Neither grows from 4 to 174 sets, but they are not within 10%: calls rise by 23% from 60 to 174, and that is not diagnosed. A set writes only one part a second here, so timers weigh much.
Before the queue and at 14 parts a second, a part took 48 register reads, 24 inventories, 17 reads of revocations, 12 streams and 12 markers.

## Targets

| Row | Target | Measured | Limit, for a miss |
|---|---|---|---|
| Ingest beside MinIO, without and with TLS | 2 times | **1.46; 1.7** | TCP, tmpfs, the hashes and the codec [take 2.9 s/GB](cpu-0.5.0.md#where-the-time-goes) on Zen 3, where the goal allows 2.7. Without TLS it is also 4 to 8% slower than 0.4.0 |
| Reads, without and with TLS | 2 times | **1.5**; 2.0 in two runs and **1.6** in another | Without TLS, those stages take the whole allowance of 1.0 s/GB |
| One gateway, 16 CPUs over 4 | 3.4 times | **1.9**, with an earlier build | The other nodes and the load [carry at most 4.6 GB/s](cpu-0.5.0.md#one-gateway) on that machine, and the goal needs 5.5 |
| 60 capped disks: ingest; threads | 95%; under 400 | 100%; 219, and 351 with all disks hung | |
| Memory bound | 16 GiB, held under stalls | 16 GiB; 6.1 GB with all disks hung | |
| Calls and CPU time per part, from 4 to 174 sets | Within 10% | **215 to 192 calls; 85 to 33 ms**, before the calls of a part were merged | Neither grows. The [runs above](#cost-per-part) are dominated by timers |
| An idle node | 30 ms | 29 ms | |
| One CLI with frames, of a master | 0.5 | **0.44** | [Six durable steps](frames.md#what-stands-in-the-way) with 10 requests in flight |
| Many clients with frames | 55% | **45%** with 64 in flight; 55 to 58% with 256 | The log and the registers take 30% of a disk with 64 |
| Memory per object | None | Bounded, **except** for repairs that keep failing, a drain's list, and watches up to the kernel's limit | [What remains](many-objects.md#what-remains) |
| 560,000 objects on one set | Run, and timed at a tenth too | Status and repair are [flat and linear](many-objects.md#results). **Restart and listing** are timed only at 56,000 | The run's time limit |
| Every operation beside MinIO | The worst gap fixed | The median takes 0.46 to 0.49 of its time | No gap repeated |
