# Leaving a lagging disk behind at once

This continues [handoff.md](handoff.md), and [deferred-shards.md](deferred-shards.md) corrects its limit on holders. [The write path](../docs/design/write-path.md#disks-that-fall-behind) has the resulting rules.

## The problem

With hints and the disk scheduler, `steady.py --variant moving-slow` still reached only 65%. We sampled every disk model and every node
once a second. That run, on a shared machine, reached 53%. It showed four causes.

| Where the time went | Evidence | Cause |
|---|---|---|
| The whole set stopped for 4 to 6 s, about once per fault | 0 permits in use, 70 to 120 parts queued, and 9 disks idle | A slow disk's delay stopped admission until its own node had classified it. Its rate was an average over 12 to 16 s, and the classifier wanted lost time on top. Being *stalled* ended with each of its rare commits, so it stopped the set again |
| A recovered disk stayed slow | Disk 3 was still reported as slow 80 s after its fault | The same average remembers a stall of 25 s for about 40 s |
| Parts came in bursts | 0 to 40 acknowledgements a second, and queues of 0.5 to 2 s on the disks that did not set the pace | A hard disk's delay fell only when a group committed, every 2 to 3 s |
| Hints grew, and were hardly delivered | | Not a loss: see [the limit](#holders-at-publication-have-a-limit) |

## Options for the pace

| Option | Outcome |
|---|---|
| Admit by the ninth shortest delay, and classify nothing | Rejected on paper. Equal disks differ by a few percent, so the slowest three would fall 10 s behind during each master and never catch up. A disk with hints could not slow the set either |
| Each disk reports the delay of an ideal disk at 87% of its peers' rate, and is slow once it is far behind that | Rejected on paper. It needs the peers' rate at once when readers start, or all disks are slow together, and a second figure in a released message |
| **Each write compares the 12 latest reports** | The rule is the old one, slower *and* behind, but without confirmation. A mistake only lets one part proceed without that disk. The monitor applies the same function for 2 s of lost time, for status, reads and repair |

The rate is now a sliding window of 4 s and at least two commits, so a stall is forgotten within a second. While a commit is late, the rate is at
most what a whole group would show if it committed now.

One run each, on 8 shared cores, with a window of 80 s and a budget of 4 GiB:

| Build | Ingest | Masters by holders |
|---|---|---|
| Before | 53%, with 11% of the CPU time idle. Earlier runs had 65 and 66% | 4 with 9, 4 with 10 |
| The comparison in each write, the sliding window, and hints in the order below | 81% | 6 with 9, 10 with 10 |
| Also a delay that falls continuously during a group | 88% | 7 with 9, 8 with 10, 1 with 11 |
| That, and Complete waits 12 s for a tenth holder; window of 100 s | 76% | 8 with 9, 8 with 10. Dropped |
| Instead, Complete waits for the shards and hints that are already queued; window of 100 s | 82% | 4 with 9, 12 with 10 |

The three changes of the second row were not measured apart. The fourth row gained no holder because a queued hint counted as present, and the wait
for it was then 1 s, behind a queue of 4 s. That became the last row.

**These windows borrow.** In the run with 88%, gateways created 1,062 hints and delivered 182. Each recovered disk gives hints about a
tenth of its time, so deliveries match new hints only once about 10 disks have some, after 4 minutes. A run of 260 s ran out of memory on the shared machine, so that steady state
is not measured on hard disks. Nor are masters of 10,000 parts.

## Results

Scaled cases have parts of 128 KiB and a budget of 512 shards. These are single runs on a shared machine.

| Workload | First version | Now | Target |
|---|---|---|---|
| `moving_fault.py` | 86%; 10 or 11 holders; Complete 8 s | 86%; 9 to 11 holders; Complete 10 s, before the last changes to Complete | 88%; 11 or 12; 5 s |
| A disk returns after 40 s, at saturation | 12 holders within 106 s | Between 84 and 111 s; 3 shards rebuilt | 120 s |
| `bench sweep --mode rolling-restart --seed 3`, beside a disk with high latency | | 88%; 7 masters with 10 holders and 4 with 11; 48 shards rebuilt; 8 nodes in 240 s | 88%; 11 or 12 |
| `bench sweep --seed 5095` | 47%, and 2 of 261 masters failed. With short CPU time, 14% and 150 | 51%; none failed; Complete's p99 60 s. Earlier builds had 4 and 17 failures, and 217 at a load of 240 on 24 cores | 82%; none; 10 s |
| Three sets with a dead and a slow disk, and a fourth with a moving fault; 2.6 budgets of hints evicted | | 83% until the last set ends; 2 shards rebuilt; Complete up to 20 s | |
| A node is absent for 10 minutes at 40% load, and then another | | No master below 10 holders; all at 12 after 423 s, and after 542 s in a second run with the queue of admission | 10; 600 s |

The last row ran in real time, with a budget of 210 shards, so that memory covered under half of each absence, as at the brief's site. The returning disk was the limit
for hints and rebuilds alike. Spilling hints to other disks would not shorten that, so it was not built.

These ran on a quiet machine with 32 cores, as release builds, on 8 cores each. The two builds of `moving-slow` ran side by side, with seeds 1 to 3. The new one also has
the queue of admission and later changes to the disk scheduler.

| Workload | Before | 96f4dce9 | Target |
|---|---|---|---|
| `moving-slow`, window of 60 s | 57, 59, 62%; disks 17 to 26% idle | 85, 89, 89%; 2% idle | 82% |
| Its masters with 9, 10 and 11 holders | 6, 12, 7 | 8, 22, 9 | 11 or 12 |
| `healthy` | | 84, 91, 89%. No disk was called slow. 38 masters had 12 holders, and **one had 10** | All 12 |
| `run.py --profile degraded-peak --permits 0` | 94% in 0.4.0 | **66 and 90%** | 95% |
| [38 new seeds of the sweep](../docs/performance/sweep.md) | | Median 87%; 8 below 80%; no failed master | 94%; none |
| `moving_fault.py`, beside 20 cases of the sweep | | **79%**; 7 of 8 masters with 11 holders; Complete 12 s | 88%; 5 s |
| `brief_stalls.py`, likewise | 90 to 92% | **87%**; Complete 9 s | 93% |

**`degraded-peak` looks like a regression, and is not diagnosed.** It was first measured after all changes to admission, the scheduler and this path. One suspect here is the shorter
window of the rate: 3% stragglers may now make a healthy disk lag, and with only 10 working disks its hints are needed. The dense site's count of exclusions points the same way.

A hard disk's second in `moving-slow` is now 870 ms of writing, about 110 ms of seeks and other work, and 20 ms idle.

## Holders at publication have a limit

The target was 82% with 11 or 12 holders. Those two exclude each other for the rig's masters, which take 45 s while a fault lasts 25 s.

A fault leaves its disk 25 s of the set's shards behind, which is 4.5 masters. Another 4.5 masters are published in each period.

- The 4.5 masters that are published during the fault cannot have that disk. They account for 1.25 masters of its backlog.
- At full speed the disk has no time for the other 3.25, except by leaving out as many whole masters.

So even a store that knew the future would lack 1.7 disks per master, and have 10.3 holders. To reach 11, the set must repay each fault before the
next but one begins. Two disks then catch up at a time, which limits it to 67%. Masters of real length span many faults and lack few parts
on each disk, so waiting for those is cheap. Complete therefore waits for a disk that lacks at most an eighth of the parts.

In `moving_fault.py` four disks are slow twice, and need 122.5 s for their shards. That limits a run with 11 holders to 89%. The last part
is acknowledged about 8 s before those disks finish, so a Complete of 5 s would only mean fewer holders or later parts.

## One buffer for each shard

Straggler queues, standby streams, frame histories and shard copies were four places for the same bytes, with two budgets and three fractions.
A retry had its skipped shards twice. Now each member has one buffer with a cursor, and the attempt decides only which buffers keep sent frames.

| Deleted | Replaced by |
|---|---|
| The separate budget of streams, and the three fractions of histories | One budget |
| Standby streams only for retries and for attempts with 9 streams | Any member whose shard is in memory |
| The monitor's confirmation count, and its allowance for groups | One threshold of lost time |
| The meter's commit gap and decay time | The sliding window |
| The gateway's two orders of delivery, and the difference between required and optional hints | The disk's one queue: awaited uploads, then the smallest backlog |
| Discarding all hints after one late delivery | Not offering them for 30 s |

Twelve rules remain, against the aim of 8: lagging; slow; late replies; failed; the tolerance by upload; the choice among slow disks for a quorum; retention;
standby; the end of spare streams; hedging; the share of hints; and eviction. Several have more than one constant. We considered two further deletions:

- **Hedging** could be a cancelled stream and its hint. But an idle set retains no shards, and a PutObject has hints only after its publication. Hedging
  gains 10 points with 3% stragglers ([stragglers.md](stragglers.md)), so it stays. It also works on idle hard disks again, where the scheduler had disabled it.
- **The tolerance by upload** could go if a slow disk got only hints. A disk at 50% would then write random shards, and hold no master.

Retention was first triggered by the write delay. That includes waiting for a CPU, so on tmpfs it cost a quarter more CPU time per GB. It now
depends on the transfers that wait for the device.

## Eviction preferred the dead

At [the dense site](time-at-the-dense-site.md), 83% of hints were evicted, and sets with one moving fault gained nothing. The member whose queue was oldest lost its hints
first. But a queue ended when its last hint was evicted, and the next hint for that dead disk created the newest queue of all. The start of an outage
now outlives its hints. Retained shards also leave room for the hints of an outage that is under a minute old.

The second run there had a further cause, which we found in the logs of one set with the same rates. A slow disk that got only hints for 10 s counted as
idle, and so as healthy. Its hints then raised the share of all disks and were evicted last, and Complete could choose it. It now stays slow
while hints are offered to it. A healthy disk that took hints beside reads was called slow in turn, so the monitor omits hints from its delay.

That set also showed Completes that waited 37 s and published 9 holders. While the ninth disk caught up, the others used their spare time for other uploads.
All healthy disks now favour the awaited upload meanwhile. In one run each, the masters with 9, 10 and 11 holders went from 9, 2 and 0 to 5, 1 and 5, and the slowest
Complete to 23 s, at the same 65%. Neither change has run at the dense site.

## Why masters failed in seed 5095

One disk has errors, one has high latency, and a third is dead and moves every 7 s. The logs of two runs showed:

1. **A returning disk copied the markers of 64 uploads before it served.** That took 5 s when CPU time was short, so the set had 8 disks for most of each period.
   The copy was only an optimization, because a disk also copies on demand. It now gets 0.5 s.
2. **A first attempt with 10 streams had no standby.** It lost the dying disk and one more, and answered 500 although the previous disk had returned.
3. **Hints had displaced the shards of retries**, in our first version of the single budget. A retry with at most 10 healthy disks now goes first.

The disk with 0.19 s of latency needs 30 s to open and over 40 s to catch up once the moving fault has reached it. Opening removes each temporary file in turn,
and catch-up merges 8 peers in turn while they change. Neither was changed. From then on the set has 9 disks, and 8 for about 2 s of every 7.

## A grant that stopped the set

In the test of long absences, a returning disk was uncapped for its first second. It granted a second of that rate, which was all 2,000 hints, and then needed over a minute
for them. Its rate equalled its peers', so it was not lagging, and ingest stopped. A disk now takes at most 128 hints at once.

## What stands in the way

1. **Short masters under a moving fault** have 9 or 10 holders at publication, by the limit above. Those that span 4 or more faults also need hints for their quorum,
   which halves the set's rate while it lasts. Deferring the disk's new shards instead of slowing the set would move that backlog to younger uploads, and was not tried.
2. **Seed 5095** spends its second half with 8 or 9 disks. A disk with high latency should open and catch up in seconds, and a returning disk is reopened only once a second.
3. **A part without retained shards fails** if the disks that it loses return but their shards are gone. Its 8 committed shards could give the ninth.
4. Eviction does not check that an upload keeps 9 complete members, and delivery does not prefer the masters with the fewest holders.

The new cluster tests and scheduled simulations passed, but were not run against the code without their fix.

## Changed tests

- `stragglers::backfill_restores_common_holders_before_complete` and `long_rebuilds_for_complete_do_not_make_their_target_slow` restart the gateway, and assert that no hint was delivered.
  That restores what they tested before hints.
- `hints::hints_of_an_aborted_upload_are_discarded` deletes its probe object, whose PutObject now leaves a hint. It requires every created hint to be obsolete, where it required 20.
- The monitor's unit tests follow the threshold of 2 s, and the one for the allowance for groups is gone with that rule. The tolerance in `selection.rs` starts at 1.5 s instead of 1 s,
  because hints fill an idle disk's queue to 1 s, which made it skip a fifth of new shards.
- The unit test of the gateway's order of delivery moved to `offers.rs`, where the order now is.
