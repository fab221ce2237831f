# Hints that do not pause the set

This continues [awaited-hints.md](awaited-hints.md) and [bounded-deferral.md](bounded-deferral.md). [The write path](../docs/design/write-path.md#hints) has the resulting rules.

## The problem

Under `steady.py --variant moving-slow`, healthy hard disks were idle for 13 to 16% of the time, and one master in six had 9 holders. Each Complete waited 10 s for every healthy disk, and those disks wrote its hints
before all else. Only two of them can defer new shards, so the third stopped the set. A fault that moved during that wait then cost a holder.

## The questions for larger machines

A run on modelled hard disks needs 10 cores and 20 GB. Which order of a disk's work keeps them busy under a moving fault, with 10 or 11 holders? One machine with 32 cores answers that, and runs the guards below.

The dense site stores 280 GB in a run, so no single machine holds it. Where does its time go with this release, and did the last one have more retries and fewer holders because of its
build or its machines? That needs 36 storage hosts and 20 client hosts, on which the builds alternate. [Its journal](time-at-the-dense-site.md#with-hints-that-are-paced-by-credit) has the answer.

## What a model said

A disk without a backlog is idle whenever the set slows down for another. So goodput depends on how much backlog the set can hold, and every hint that a Complete forces out lowers that.
A model with one tick for each shard compared the orders, with four seeds on ideal disks at 94.4%. It gives 80 and 84% for the old rules, where capped disks have 84 and 85%.

| Policy | Masters of 32 to 96 parts: rate; those with 9, 10, 11 holders | Of 300 to 600 |
|---|---|---|
| The old rules | 79.8%; 7, 41, 143 | 83.8%; 7, 29, 25 |
| Wait for a tenth holder, and for others 10% of the upload's duration | 87.0%; 0, 112, 96 | 82.8%; 0, 17, 42 |
| **That, and awaited hints get only their share and what deferral frees** | 87.5%; 0, 123, 85 | 86.7%; 0, 20, 39 |
| That, and a disk always defers for older uploads | 86.3%; 0, 96, 109 | 86.4%; 0, 9, 52 |

The shorter wait helps short masters, and the pace helps long ones. The model has no commit groups and no limit on the memory for hints, and both turned out to matter.

## The rule

One counter of *credit* replaces three limits on the queue, the credit for deferral, its minimum backlog, and the omission of awaited hints from the write delay. A client's shard earns the share of hints, and a
deferred one also its own size. The hints of a quorum, and of an object with 9 holders, get that size even if the gateway refuses to defer.

## What we tried

Single runs of 100 to 240 s with seed 1, which differ by about 2 points. Each row includes the kept changes above it. The scaled case has capped disks, parts of 128 KiB and a budget of 512 shards.

| Step | Hard disks | Scaled case | Finding |
|---|---|---|---|
| 0.5.0 | | 83, 83, 85% | |
| Credit, with spare capacity up to 4 s for awaited hints, and half of the disk while any is urgent | 66, 66% | 81% | The delay of a hard disk falls by 2 s at each commit. Hints took every such dip before admission could, so clients starved |
| Spare capacity only up to half of admission's target. Urgent hints defer before they slow the set. Complete replaces a late tenth holder. The share grows with the square of the quiet time | 72, 73% | 88, 87% | The share was 20 to 35%. On a machine of 64 GiB, each of 12 nodes has 660 MB for hints |
| The same with 1.3 and 4 GiB for hints | 77, 74% | | Each move of the fault made most published masters urgent, because a slow holder did not count. Their deferrals then spread to every open upload |
| A slow or silent holder counts. Complete does not count a lagging disk toward its 10 | 78, 79% | 87, 88% | Kept |
| Defer only for uploads that the disk lacks anyway | 80%, but 6 of 29 with 9 holders | 86, 82% | Dropped. Those uploads end, and the tenth holder then gets only the share |
| Always defer for older uploads, on the first step | | 82%; long masters 81 and 83% against 86% | Dropped. It has 6 times the deferrals, and repays the backlog sooner |
| A wait of 10 s for further holders, as before | | 85, 87%, and 62% with 11 holders instead of 32% | Dropped. It was not run on hard disks, where Complete takes longer |

The dropped variants were switches in a working copy, and no commit has them. The four changes of the third row, and the two of the fifth, were not measured apart.

## Results

Both builds ran side by side on a machine with 32 vCPUs and 128 GiB, which gives each node 1.3 GiB for hints. Seeds 1 to 3, with `--warm-up 30`. The second run waited long for its host's CPUs. No master failed.

| | 0.5.0 | New | Target |
|---|---|---|---|
| `moving-slow`, 300 s | 70.8, 70.2, 72.4% | **77.6, 76.4, 77.1%** | |
| Its worst third | 71, 66, 69% | 75, 75, 75% | 82%: missed |
| Masters with 9, 10, 11 holders | 22, 43, 70 | 2, 104, 33 | At most 5% with 9: met |
| Complete: median; slowest | 12 to 13 s; 37 s | 9 s; 25 s | |
| A disk without a fault is idle | 13 to 16% | 7 to 8% | |
| `moving-slow-long`, 600 s | 78.9, 80.4, 78.7% | 79.2, 79.8, 78.6% | 87%: missed |
| Masters with 9, 10, 11 holders | 6, 14, 20 | 0, 15, 26 | All with 11: missed |
| Complete: median; slowest | 11 to 14 s; 21 s | 11 to 14 s; 28 s | |

**The gain has a price.** A quarter of the short masters have 11 holders instead of half, and the undelivered hints grow by 820 to 1,070 in a window, instead of 90 to 600. That is about 1.2 of its 5.9 points.

## What stands in the way

- **Short masters.** A hard disk that takes hints transfers shards for 86 to 91% of its time, and has to write 12 shards for each 11 parts. That allows 79 to 83%, without a single pause. In the traces, the set also
  pauses while several Completes wait together, which 8 clients cannot make up for.
- **Long masters.** The model needs 250 s of backlog for 87%. The hints' share rises once they fill 58% of one gateway's budget, which is about 100 s here, and the backlog of both builds grew by 80 to 95 s.
  The scaled case has three times that budget, and the fifth step reached 87.4 and 87.2% there, against 83.9 and 85.6%.
  **With the 4 GiB of a real node, one run on hard disks had 83.3%**, with 4 and 9 masters at 10 and 11 holders, on another machine. 0.5.0 was not run with that budget. These disks have about 94% without a fault, so 86% is their limit.
- **Eleven holders.** A master ends with several disks that lack some of its shards, and two of them can defer at a time. The model needs waits of a minute to give 85% of the long masters 11 holders.

## Guards

Three alternating runs on that machine, three workloads at a time, with windows of 50 s. "New" has every change of 0.6.0 so far. No master failed.

| % of the roofline | 0.5.0 | New |
|---|---|---|
| `healthy` | 90.5, 92.6, 90.2 | 90.7, 91.2, 90.2 |
| With 3% of late writes | 89.2, 88.0, 87.1 | 90.3, 86.9, 88.1 |
| `degraded`; its readers | 79.1, 75.8, 76.8; 10 to 13 | 77.0, 77.8, 72.8; 12 to 14 |
| `small-parts` | 77.8, 76.9, 77.7 | 77.5, 76.5, 78.0 |
| `run.py --profile straggle`, six seeds | 62 to 96 | 94.5 to 95.7 |
| `degraded-peak` | 65.2, 95.3, 94.9 | 94.2, 94.8, 94.3 |
| `cpu`: CPU seconds for each GB of ingest | 3.69, 3.68, 3.77 | 3.75, 4.28, 3.79 |
| The sweep's seeds 8101 to 8112, once on another machine: median; lowest | 89.8; 82.0 | 90.1; 83.9 |

`healthy` no longer shows its earlier loss of 2 points. `cpu` is slower in all three pairs: by 1 to 2% in two, and by 16% in one, which is not diagnosed.

All 14 scripts of the system's limits pass, but three only when repeated. We had let them share one tmpfs with the sweep, which filled it. That also gave both builds 507 in the last four seeds of the sweep, so the table has their repetitions.
`short_pause_fails_masters_minutes_later` had 115 and 521 third attempts beside the script with large bodies, and no failed master. Without that neighbour it had none, as had the build before this change. We did not confirm the cause.

## Changed tests

- The unit tests of offers follow the new pace. The one that bounded deferral now checks the same balance of bytes, for followed and refused requests.
- `member_defers_a_new_shard_while_a_complete_waits_for_its_hint` has six hints and a longer upload. With one hint that has already started, the disk has no reason to defer.
- The meter's test of expedited shards expects them in the delay, and the test of the share waits 60 s instead of 45 s for 25%.

Nobody else has checked those. The two new simulation tests of the tenth holder fail with their rules disabled.
