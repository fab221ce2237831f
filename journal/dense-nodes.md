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

With the release, on 16 shared CPUs, at 80 kB/s. Calls are messages and streams. The marginal cost is that of the parts that a disk of 80 kB/s takes beyond one of 40.

| Nodes x disks | Sets | Calls; marginal | CPU; marginal |
|---|---|---|---|
| 12 x 4 | 4 | 67; 61 | 47; 33 ms |
| 36 x 58 | 174 | 83; 77 | 18; 11 ms |

CPU time falls, probably because a busier node handles more for each wake-up. Calls rise by 25%, which is not diagnosed.

## Targets

| Row | Target | Measured | Limit, for a miss |
|---|---|---|---|
| Ingest beside MinIO | 2 times | **1.6** by the medians; 1.24, 1.31 and 1.69 in the three rotations, on a disturbed machine | TCP, tmpfs, the hashes and the codec [take 2.9 s/GB](cpu-0.5.0.md#where-the-time-goes) on an idle Zen 3, where the goal allows 2.7 |
| Reads beside MinIO | 2 times | **1.2**; 1.28, 0.95 and 1.51 in those rotations | Those stages take the whole allowance of 1.0 s/GB |
| Both with TLS | 2 times | **1.97** (1.89 to 2.07) and **1.98** (1.91 to 2.08) | Within the variation of the goal, on CPUs with AVX-512 |
| Ingest beside 0.4.0 | Not slower | **Not shown.** One cause is removed, for 7% of the CPU time in debug builds. [The release](cpu-0.5.0.md#the-release-beside-040) was slower in 3 of 4 pairs without TLS | No quiet run exists. [Skips at the start](cpu-0.5.0.md#what-remains-of-it) remain |
| One gateway, 16 CPUs over 4 | 3.4 times | **1.75 and 1.96** | The other nodes and the load used 13 of their 16 CPUs at 3.4 GB/s, and the goal needs 5.9. But the gateway's own cost also [rises](cpu-0.5.0.md#one-gateway), from 2.2 to 3.8 s/GB |
| 60 capped disks: ingest; threads | 95%; under 400 | 99.7%; 216, and 348 with all disks hung | |
| Memory bound | 16 GiB, held under stalls | 16 GiB; 6.1 GB with all disks hung, with an earlier build | |
| Calls per part, from 4 to 174 sets | Within 10% | **67 to 83** | [Not diagnosed](#cost-per-part) |
| CPU time per part | Within 10% | 47 to 18 ms, so it falls | |
| An idle node | 30 ms | 25 ms with 3 nodes; **34** with 36, which shared their CPUs with a load | [Timers and their calls](#idle) |
| One CLI with frames, of a master | 0.5 | **0.45** and 0.50 | [8 cycles with 50 ms of seeks each](frames.md#what-stands-in-the-way), and 10 requests in flight |
| Many clients with frames | 55% | **47%** with 64 in flight; 61% with 256 | The same cycles, and [XFS's writeback](frames.md#the-fall-is-xfss-writeback) |
| Memory per object | None | Bounded, **except** for repairs that keep failing, a drain's list, and watches up to the kernel's limit | [What remains](many-objects.md#what-remains) |
| 560,000 objects on one set, beside 56,000 | Timed | [Status](many-objects.md#results) 0.03 s in both; listing 73 and 7.8 s; restart 67 and 5.2 s; refill 401 and 39 s | |
| Defaults follow the hardware | Permits and scrub | [Built](#defaults) | |
| One table of findings | Status notices removed files | [Built](watches-and-findings.md), with watches up to the kernel's limit | |
| The roofline, and a profile after each change | | [Computed](cpu-0.5.0.md#where-the-time-goes). The last change has counters, but no profile | |
| Every operation beside MinIO | The worst gap fixed | The median takes 0.46 to 0.49 of its time, with an earlier build. The admin commands are timed, but **not beside MinIO's** | No gap repeated |
