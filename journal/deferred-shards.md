# Holders under a moving fault: deferring new shards

This continues [lagging-disks.md](lagging-disks.md), and [awaited-hints.md](awaited-hints.md) corrects its figures for hard disks. [The write path](../docs/design/write-path.md#awaited-hints) has the resulting rules.

## The problem

At [the dense site](time-at-the-dense-site.md), sets with a moving fault reached 65% of their roofline, their Completes took 29 s, and nearly all of
the site's masters with 9 holders were theirs. Two earlier changes had been guesses, and had not helped.

One set reproduces it. It has 12 clients with masters of 24 to 72 parts on disks that need 107 ms for a shard. One disk at a time
runs at 1/78 of its speed for 20 to 30 s, optionally beside a dead one. We logged each disk's delay, rate and offered hints four times a second, and
what each Complete found missing.

| Where the time went | Evidence | Cause |
|---|---|---|
| Disks that had returned wrote at 2 to 60% of their rate, and the others at 80% | Their backlog was six times what the write meter counted, while only 46 shards were rebuilt in 90 s | Repair tried each published object once a second while its hints were on their way. Each try read the manifest from a peer, and up to 32 footers |
| Completes of 30 to 40 s with 11 complete disks | `missing=[0 0 0 5 0 ...]`, repeated until the fault moved on | The newly slow disk still had the last shards queued. It was therefore a candidate, and Complete waited for all candidates |
| The set paused for each Complete | Disks without hints had empty queues | An awaited disk gave half of its rate to hints, and the set waited for that disk |
| A slow disk seemed healthy 5 s into its fault | 16 exclusions for 9 faults | Once its shards were cancelled, the meter returned to the rate from before the fault |

The first two are defects. Capped disks charge every read, so a page cache would hide a part of the first.

## The limit

A disk that is out for 25 s at a rate r of the roofline misses 25r s of work, and repays 1 - r of that each second. No order of writes changes that, so
r is at most 11/12, or 10/11 beside a dead disk. But the order decides *which uploads* the backlog belongs to. Our earlier claim, that 82% and 11
holders exclude each other, overlooked this: a disk can write an old upload's hints in place of a young upload's new shards, because a part needs only 9.

A model with one tick for each shard and no queues compared the policies over 3,000 s. The fault moves at random.

| Policy | The rig's masters: rate; share with 9, 10, 11 or more holders | Beside a dead disk: rate; share with 9 |
|---|---|---|
| Before: wait for disks that lack an eighth, at half speed | 89%; 35, 55, 9% | 76%; 41% |
| Pause the set for every healthy disk | 68%; 0, 0, 100% | 72%; 0% |
| **Defer new shards while a Complete waits**, for up to 4 s | 84%; 2, 16, 81% | 78%; 3% |
| The same for up to 8 s | 82%; 0, 4, 95% | 77%; 0% |
| That, with the smallest backlog first instead of the oldest upload | 80%; 1, 3, 97% | 74%; 0% |
| Always defer for older uploads, and wait up to 4 s | 86%; 1, 14, 85% | 81%; 3% |

Always deferring gains 2 or 3 points, but creates 2.4 hints for each part instead of 1.5, and leaves nearly every part with only 9 shards. We did not build it.
Beside a dead disk and a slow one, no master can have more than 10 holders.

## How the disk asks

| Option | Outcome |
|---|---|
| The disk reports a low rate, so that it is lagging | Rejected on paper. The rate's window outlasts the wait by 4 s, and the median falls when many disks do it |
| A flag in every report | Rejected. It changes the format of every released reply |
| **A request in the payload of the reply to Open** | It is as fresh as the part, and older gateways never get it. The disk's delay omits awaited hints, so the set's queue needs no change |

## Results

Single runs with windows of 180 to 240 s and parts of 512 KiB. The budget is 512 shards. The first three rows had a random order of faults, and the others a cyclic one.

| Build | Rate; masters with 9, 10, 11 holders | Beside a dead disk |
|---|---|---|
| Before | 67%; 14, 11, 1 | 57%; 16, 7, 0 |
| Both defects fixed, and Complete waits 6 s for any disk | 71%; 2, 8, 15 | 67%; 6, 21, 0 |
| With deferral | 77%; 11, 10, 6 | 75%; 11, 11, 0 |
| With the timed I/O window, which lets awaited hints pass the queue, but without deferral | 74%; 0, 8, 22 | 70%; 7, 25, 0 |
| With deferral | 81%; 4, 13, 20 | 77%; 11, 26, 0 |
| A wait of 4 s instead of 6 | 82%; 7, 12, 18 | 75%; 19, 15, 0 |
| Twice the wait for the tenth holder. Dropped | 81%; 3, 11, 22 | 75%; 10, 25, 0 |
| **The final build**: also a slow disk's rate outlasts its cancelled shards, and Complete waits longer for queued shards | 83%; 1, 17, 17 | 78%; 13, 22, 0 |
| That, with Complete also asking slow disks for their prediction. Dropped | | 71%; 9, 12, 0, against 73%; 10, 13, 0 in the same shorter window |

Deferral buys 7 points of goodput, and costs holders: without it, the set pauses until more disks have caught up. We chose goodput, which comes first in the target.
At the dense site the steady state went from 87 to 92%, and the masters with 9 holders from 8 to 0.7%. That build also has the changes of admission and of the I/O window.

Two sets of runs were invalid, because the nodes lacked CPU time: even disks without a fault wrote at half their rate. Check those rates before trusting a figure.

### Why some masters still have 9 holders

We logged the 20 masters with 9 holders in two runs beside a dead disk. 15 lacked the two disks between which the fault had just moved. The new one could not store its manifest,
and the old one was still slow or incomplete. A recovered disk needs about 4 s to show its rate, because it gets only a second of hints at the old rate. With a Complete of 6 s, that window is 40% of
each period. Repair then awaits the hints of such an object, so its tenth holder comes before any other backlog. How long that takes was not measured.

### Deferral that never ended

In the slow run of `degraded-peak` below, one disk had a few hints from the start. With three Completes a second, it deferred every shard for the remaining 25 s, although its queue was
empty: each deferred shard made another Complete wait. Parts then had only 9 streams and waited for every straggler, and the last masters had 9 holders, because their newest hints were not offered yet.
A disk now asks for deferral only while its awaited hints take 0.5 s. The figures above predate that.

With that minimum, shorter windows gave 81%; 2, 9, 11 and, beside a dead disk, 71%; 10, 14, 0. `degraded-peak` gave 93, 93, 92%, with a Complete p99 of 0.5, 1.2, 5.6 s.

### Hard disks may have lost goodput

All cases above have capped disks. The final build then ran once on a new 32-core machine, four cases at a time and without a warm-up. Its vCPUs waited for their host for 860 s in
207 s, and no earlier build ran beside it. `degraded-peak` shows that the machine distorted the figures, but not by how much for the others.

| Case | Result | Earlier, in other runs | Target |
|---|---|---|---|
| `steady.py --variant moving-slow --window 100` | **69 and 72%**; 10, 16 and 6 masters with 9, 10 and 11 holders; Complete's median 9 and 13 s | 82% in such a window, and 84 to 88% in one of 50 s; 6, 16, 7 | 82%; 11 or 12 |
| `degraded-peak` | 75 and 53% | 93, 93, 92% with the same code | 95% |
| `moving_fault.py` | 83%; 3, 2 and 3 masters with 10, 11 and 12 holders; Complete 8 s | 79 to 86%; 10 to 12 s | 88%; 5 s |
| `brief_stalls.py` | 85%; Complete 9 s. A busy machine gave 89% and 6 s | 87 to 92% | 93% |
| A disk returns after 40 s | 12 holders within 111 s | The same | 120 s |

So deferral is not shown to help on hard disks, and may cost 10 points there. An awaited hint waits for a group commit, which the model omits. The next step is to alternate this build with
d55b2574's parent on `moving-slow`. If the loss is real, shorten `MIN_OPTIONAL_HINT_WAIT`: the model gives 90% at 2 s, with a fifth of the masters at 9 holders.

## Smaller causes

| Case | Cause | Change | Result |
|---|---|---|---|
| Every stop at saturation took the whole drain timeout | A disk granted a stopping gateway's hints only after the earlier hints of all other gateways | They pass the others | By reading and a unit test. Not run at the dense site again |
| A disk under repair was skipped, and so needed more repair | Its rate counted only the clients' shards | Rebuilt shards count too | Two disks return after 60 s with 40 shards of hints for each gateway: no exclusion, and 14 of the next 23 masters have 12 holders. The set runs at 67% meanwhile |
| A fault that returned within a minute raised the share of hints to a half | It was one long outage, and only an outage's start reset the share | Every change from healthy to unhealthy resets it | Not measured apart |
| An upload starved beside 2 dead and 2 slow disks | By reading: optional shards of other uploads filled the slowest disk up to the delay at which required ones wait | Slow disks that a quorum needs get no optional shards | Only a unit test |
| A PutObject got "8 usable disks" when a node restarted | With 3 members skipped, a holder failed between its shard and its manifest | The other 8 rebuild a shard, as in Complete | The simulation reproduces that message without the change |
| Offers were 10 of 99 calls for each part at the dense site | Every gateway offered to every slow disk 5 times a second | Once a second while it takes none | Not measured |

## What stands in the way

- **The sweep** has a median of 91% over 12 seeds, and two are below 80%. The four lowest each have at least two faults that move or flap.
  Its roofline allows no time for delivering hints, which takes at least a twelfth of the set while a healthy disk has any. So 94% would need hints to wait until the load ends.
- **Seed 5095** is unchanged at 50%, with Completes of 58 s, and one of 261 masters failed after a timeout. Its cause is as [before](lagging-disks.md#why-masters-failed-in-seed-5095): the disk with high latency
  needs over a minute to return, and the set then has 8 or 9 disks.
- **`degraded-peak`** varies too much. In alternating runs on 8 cores of a busy machine, deferral had 92, 79 and 95%, and 0.4.0 had 93 and 93%. Reads had 106 to 118%. No healthy disk lagged
  after the first 3 s of the slow run, so the rate window is not the cause. The disks wrote at full speed for 27 of its 38 s. It lost about 4 s at the start, in which the disks had nothing
  queued, and 4 s at the end. The start is not diagnosed.
- **The number of rules** is 13, against the aim of 8. Deferral is new. We deleted only parts of rules: Complete's eighth of the parts, and the exception for offers to slow disks.
- **Not run again:** 10,000 parts, and the absences of 10 minutes.

## Changed tests

- The unit tests of offers moved to `offers/tests.rs`, and follow the new order and limits. The assertion that a slow disk expects no hints is gone with that rule.
  `hints_that_a_slow_disk_has_no_capacity_for_do_not_block_its_repair`, which checks its purpose, is unchanged.

## On a quiet machine, before and after

The low figures of `moving-slow` were the machine's. Three alternating runs of eb52a40a and 48251576 had three cases at a time on 10 cores each, two of them `steady.py --variant moving-slow --window 50 --verify-timeout 5`.
That timeout verified only 2 or 3 of a run's 9 or 10 masters. No master failed. The later build has other changes besides deferral.

| | Before | After |
|---|---|---|
| `moving-slow`, % of the roofline | 85.0, 88.8, 87.5, 86.8, 91.8, 86.1 | 87.9, 88.0, 85.3, 87.8, 86.6, 87.4 |
| Its masters with 9, 10 and 11 holders | 13, 32, 13 | 3, 36, 16 |
| Its slowest Complete | 7 to 12 s | 12 to 17 s |
| `degraded-peak`, % of the roofline | 86.5, 86.9, 86.4 | 93.2, 95.3, 96.0 |
| Its slowest Complete | 1.6, 8.2, 4.3 s | 4.8, 4.2, 2.2 s |
