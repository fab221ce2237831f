# What to do with the last three shards

This describes the rules up to f598391. [flow-control.md](flow-control.md) has those that replaced them.

## The problem

A part is durable at 9 shards, but a master needs 9 disks that hold *every* part. Dropping the
slowest three shards of each part leaves no such disks. Waiting for all 12 lets one disk set the
pace: MinIO, which waits, falls from 390 to 329 MB/s on the rig's `straggle` profile and to 8 MB/s
on `trickle`.

## Method

All options are settings of one binary (68108bb), so they saw the same traffic: `tools/rig/run.py`
with `--max-attempts 3` and seeds 1 to 3, options alternating. Each profile ran on its own virtual
machine of 8 AMD EPYC cores, shared by servers and load. The roofline is 400 MB/s. Slow disks are
excluded in every row; [disk-health.md](disk-health.md) measures that by itself.

| Option | Settings |
|---|---|
| Drop at quorum | `write.straggler_policy=drop`, `write.hedge_writes=false` |
| Wait for all | `write.straggler_policy=wait`, `write.hedge_writes=false` |
| Finish in the background | `write.hedge_writes=false` |
| Finish, and hedge | the defaults |

## Results

| Profile | Option | Goodput of each run, MB/s | Part p99, s | Complete p99, s | Masters published with every usable disk | Shards that Complete rebuilt | Peak RSS, MB |
|---|---|---|---|---|---|---|---|
| `healthy` | Drop | 206, 226, 212 | 4.1-4.2 | 15-19 | 0% | 1,315-1,609 | 362 |
| | Wait | 392, 391, 388 | 4.3-4.5 | 0.2-2.1 | 100% | 0 | 259 |
| | **Finish, hedge** | 391, 391, 387 | 4.3-4.4 | 0.4-1.2 | 100% | 0 | 264 |
| `straggle` | Drop | 156, 164, 137 | 4.1-4.2 | 22-23 | 0% | 2,645-2,933 | 339 |
| | Wait | 327, 319, 305 | 7.5-8.1 | 0.1-0.2 | 89% | 0 | 247 |
| | Finish | 337, 323, 335 | 4.1-4.8 | 4.6-4.7 | 19% | 0 | 260 |
| | **Finish, hedge** | 369, 382, 384 | 4.1-4.2 | 0.6-1.4 | 94% | 0 | 277 |
| `degraded-peak` | Drop | 160, 163, 170 | 28-29 | 20-24 | 0% | 1,431-2,044 | 570 |
| | Wait | 339, 345, 338 | 26 | 0.1-0.3 | 100% | 0 | 366 |
| | Finish | 339, 347, 340 | 24 | 3.9-4.6 | 52% | 0 | 421 |
| | **Finish, hedge** | 383, 381, 376 | 24-25 | 0.5-1.2 | 99% | 0 | 415 |

The runs with 305 and 323 MB/s each had a false exclusion, which has since been fixed. It also
explains the 89%.

- **Dropping** halves goodput even when no disk is at fault. Each rebuilt shard takes 8 reads, so on
  `straggle` the disks read over twice what the clients upload. Every master starts with 9 holders.
- **Finishing in the background**, by itself, halves the part p99 on `straggle` but gains almost no
  goodput over waiting. That was a wrong guess: we expected it to be the main gain. With 192 or more
  parts in flight, other parts keep the disks busy while one waits. What both options lose is the
  end of each master, where the last part or Complete waits up to 5 s for a straggler. Finishing
  still wins because it does not depend on a deep queue, and because a part survives the seconds
  before a slow disk is recognized. Its memory cost was at most 40 MB over 12 nodes, as sampled
  once a second. The late shards become holders within seconds and are not rebuilt.
- **Hedging** gains 10 to 12 points of the roofline by itself. It costs 1.5% more disk writes on
  `straggle` and 0.5% on `degraded-peak`, and no reads.

## When to hedge

| Rule | `straggle`, one run each on a 32-core machine |
|---|---|
| Every straggler | Not built: 3% more writes would cap goodput at 97% |
| When the disk is otherwise idle | 370 MB/s; 70 hedges; Complete p50 2.5 s; 11 of 36 masters published with 12 holders |
| Also when Complete waits for an overtaken write | 377 MB/s; 259 hedges; Complete p50 0.5 s; 32 of 36 |

The first idle rule only asked whether the disk had finished nothing lately. With `faultfs` starved
of CPU, that started 1,194 hedges in a run without any straggler, because a paused device looks
idle. A hedge now also requires that few writes are waiting.

On uncapped disks the idle rule failed the other way. Each disk had dozens of stragglers, which
finished so often that it never looked idle, and the `fast-disks` scenario ended with 2 s of almost
no goodput. A write is now also hedged when a later one took under 20 ms. Together with the backlog
change in [disk-health.md](disk-health.md), that cut the slowest part from 5.9 to 2.6 s.

A hedge helps only if the delay belongs to one request or file, as it does on the rig. A hard disk
that retries a sector delays everything behind it, and then the rows without hedging apply. Shards
over 2 MiB are not hedged, since they are no longer in memory. Neither matters much for a real
master, where 5 s is a small part of the upload: with 64 MiB parts and the faults of
`degraded-peak`, the `large-parts` scenario reached 97.5% in one run.

## Where the backlog waits

At first a saturated disk wrote every shard in extents of 256 KiB, and the rest of each shard waited
in socket buffers. On a machine with 32 GB, 12 nodes crossed the kernel's TCP memory threshold, and
dropped packets made healthy clients time out. Shards of up to 2 MiB are now read at once and
written in one job.

| | Extents | One job |
|---|---|---|
| TCP memory of the machine, `healthy` | 1,049-1,057 MB | 107-215 MB |
| Peak RSS of a node, `degraded-peak` | 337-365 MB | 399-413 MB |
| Goodput, `degraded-peak`, same machine | 351, 323 MB/s | 367, 372 MB/s |

## Changes to the part protocol

- **One round trip to open.** Reading the versions and then opening streams takes two. The gateway
  now guesses version 1, and each disk reports what else it has.
- **No separate commit for a first attempt.** This saves 24 messages, and a straggler that has all
  of its bytes no longer needs its gateway.
- **Markers only for winners.** If a marker counted like a commit, and catch-up copied every attempt
  that it could not rule out, then after a power failure one stray commit would become five
  markers and hide the acknowledged attempt. A marker is now proof that its attempt once won, and
  catch-up repeats for undecided parts.
- **Late streams are checked.** Uncommitted versions are forgotten at a restart, so a retry can get a
  lower version than a paused attempt. That attempt must not reach 5 commits through streams that
  open after the retry.

The gain of the first two was not measured by itself; the slower forms were never built.

## The rules in 0.2.0

Only a stream to a slow or hanging disk is dropped: once half of the budget is in use, or after 20 s.
Saturation therefore causes backpressure and never a dropped shard, which would cost 8 reads.

A client's retry may be its last attempt, so it also has a **standby stream** to each disk that it skips
or cannot reach. Such a stream queues its frames within the budget, and sends them only if the quorum
loses another disk. It waits up to 20 s for its own disk to return.

A disk **hedges** a straggling write: it writes the shard to a second file from memory, and keeps
whichever file is durable first. It does so only when it has spare capacity or Complete waits for
that shard, for shards of up to 2 MiB, and at most 8 at a time.
