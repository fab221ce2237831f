# Holders on hard disks, returning disks, and the gain of each rule

This continues [deferred-shards.md](deferred-shards.md). [The write path](../docs/design/write-path.md#awaited-hints) has the resulting rules, and
[the last section](#every-row-of-the-target) has every row of the target.

## The headline figure was too high

`steady.py --variant moving-slow` had 87.6% with a window of 50 s. Such a window ends after the second fault, when hardly a hint has been delivered. With
`--warm-up 30 --window 110` the same code has 76 to 79%: about 90% in the first third, and 60 to 80% in the others. All figures below use that window.
Its first third still borrows, so the steady state is lower again.

The scaled case is the one of deferred-shards.md: 8 clients with masters of 32 to 96 parts of 128 KiB, disks that need 84 ms for a shard, and a budget of 512 shards.

## A recovered disk shows its rate with one shard

The rate window needed three new intervals to forget a slow period, and a slow disk gets one shard at a time. Completes in those 4 s lacked both the old slow disk and the new one.

| Option | Outcome |
|---|---|
| Restart the window when an interval is much faster than the others | Rejected on paper. Two shards that share a slow disk commit shortly after each other, and the second would look fast |
| **Restart it when one shard's whole latency, from its announcement, implies four times the rate** | That is a lower bound of the true rate, so a slow disk cannot trigger it |

In the scaled case it changed the masters with 9, 10 and 11 holders from 5, 14, 15 to 0, 7, 22, at the same 82%. Beside a dead disk they went from 14, 18, 0 to 10, 20, 0, and
with irregular faults it gained nothing. On hard disks the gain is within the noise, as the first two rows below show. A trace there still had 5 s from a recovery to its rate.

## How long Complete waits

Hard disks on a quiet machine, three cases at a time on 10 cores each, with seeds 1 to 3.

| Build | Ingest, % | Masters with 9, 10, 11 holders | Slowest Complete of each run, s |
|---|---|---|---|
| A wait of 6 s, with the old rate window | 76.6, 78.6, 75.7 | 17, 23, 14 | 31, 30, 24 |
| 6 s | 83.2, 73.4, 77.6 | 19, 19, 19 | 28, 12, 20 |
| **10 s** | 78.0, 80.6, 79.7 | 8, 26, 23 | 27, 22, 27 |
| 10 s, and a share of 16% instead of a twelfth | 78.4, 75.2, 78.0 | 8, 25, 21 | 27, 18, 24 |
| 15 s | 74.2, 76.0, 76.2 | 3, 28, 25 | 39, 24, 30 |
| 20 s | 73.0, 76.5, 74.6 | 1, 25, 30 | 48, 30, 23 |

The scaled case, one run each, with the same three counts:

| Wait | A fault of 20 to 30 s | Beside a dead disk | Faults of 3 to 45 s with gaps, and masters of 10 to 200 parts |
|---|---|---|---|
| 6 s | 82%; 0, 7, 22 | 76%; 10, 20, 0 | 89%; 2, 4, 12 |
| **10 s** | 81%; 0, 5, 29 | 70%; 9, 23, 1 | 86%; 0, 2, 17 |
| 15 s | 80%; 0, 1, 31 | 74%; 6, 26, 0 | 87%; 1, 1, 23 |

10 s halves the masters with 9 holders on hard disks at no measurable cost. A longer wait costs 4 points there, and adds few masters with 11. Asking a disk again within a round, and giving awaited hints two
thirds of the queue, changed nothing.

**Why a longer wait does not give 11.** We logged 56 masters with 9 or 10 holders after waits of 15 and 20 s. In 43, a disk that had every shard did not store its manifest, because the fault had
moved to it during the Complete. The longer a Complete takes, the likelier that is. Such a disk becomes a holder when its manifest commits, without a rebuild.

## Awaited hints on a hard disk

| Finding | Evidence | Change |
|---|---|---|
| A disk that deferred its new shards wrote its hints at a third of its rate | 6 shards in 1.5 s, of 12 a second. Its write delay was 0, so it granted only 1 s of hints, which is less than a commit group | It grants 4 s. A trace then showed 85 to 93 MB/s, like its peers |
| Its gateways then withdrew all offers for 30 s | The offered hints fell from 227 to 0, and the run rebuilt 105 shards, whose reads took 9% of the disks' time | A delivery's timeout counts the disk's whole queue. The write delay omits awaited hints |
| Completes waited 30 to 40 s for a disk that had become slow | It was awaited and deferred, so it had no delay and was never lagging | Complete drops a disk whose prediction exceeds the time that is left |

**These three did not measurably raise goodput.** Half of the runs that were to compare them ran out of memory, with four cases on one machine. The others had 74.8 and 76.6% with a wait of 6 s, 82.0%
with 10 s, and 72.3% with 15 s. With the queue of 1 s and a wait of 10 s, one had 78.6%.

A failed hint counted as progress of an awaited upload, as a tester had suspected. Each hint is discarded after three failures, so the wait was bounded. Only stored hints count now.

## Seed 5095

We had blamed the disk with high latency, which needs a minute to return. The logs showed that it is useful until the moving fault reaches it at 90 s, when most parts are stored. The time went elsewhere.

| Cause | Evidence | Change |
|---|---|---|
| The set had 8 good disks for 2 s of every 7 | A dead disk was opened again once a second. It served 1.9 to 2.3 s after its fault ended | The retry delay is a 32nd of the failure's age, from 0.1 s. It now serves after 1.1 to 1.4 s, of which 0.6 s read its database through the cap |
| Each Complete read a footer of every shard | Parts under 1 MiB got a sample of 32 footers even if the disk had just written them. By arithmetic that is over 10 s of each disk | The limit is 64 KiB, so scaled masters behave like real ones. Only unit tests use smaller parts to plant a wrong footer |
| A returned disk ran at 35 to 60% for 6 to 10 s, and the quorum needed it | Its reported rate. By reading, Complete and repair audit up to 32 footers of each upload that an earlier opening wrote | Repair no longer audits twice. We kept the sample, because it is what finds a shard that was copied while the node was down |
| Catch-up merged 8 peers in turn | Over 40 s on the disk with latency | After the first peer, the others merge concurrently. It takes 24 s |

Together these took the case from 56% with 2 failed masters and a Complete p99 of 37 s to 65% with none and 21 s. They were not measured apart.

**The disk with latency still needs 50 s to return.** Its opening makes 146 calls, and the injected fault delays each by 0.19 s. 108 of them read or write one page of a file that the opening has just read as a whole,
so a real disk serves them from the page cache. A cache of our own would help only under the injected fault, and we did not put one below the register database.

**The case needs CPU time.** At a load of 180 on 24 cores, the old code failed 175 masters. The case queues 51 s of work at the roofline, and a part has three attempts of 50 s, so masters fail below about a third of the roofline, whatever the cause.

## The gain of each rule

Each rule was switched off alone, in the scaled case that should need it. These are single runs of 200 s, which differ by about 2 points. Counts are the masters with 9, 10, 11 and 12 holders.

| Rule | Case | With it | Without it | Decision |
|---|---|---|---|---|
| Lagging | Irregular stalls beside a dead and a slow disk | 83% | 78% | Kept |
| Slow | A moving slow disk | 84% | 66% | Kept |
| Deferral | The same | 84% | 69% | Kept |
| Standby | A moving dead disk beside two dead ones | No master fails | 32 fail | Kept |
| Retention | A moving dead disk | 140 rebuilds; 4, 18, 4, 0 | 423 rebuilds; 14, 10, 0, 0 | Kept |
| The share of hints grows with time | A disk returns after 40 s | 21 hints remain after 190 s | 323 remain | Kept |
| Eviction by the age of the outage | A moving slow disk and a dead one, with a budget of 96 shards | 76%; 13 rebuilds | 72%; 59 rebuilds | Kept |
| The choice among slow disks | Two dead disks, and two at 15 and 30% | 32.3% | 29.5% | Kept |
| Those get no other shards | The same | 32.3% | 31.0%, and 3 failed attempts | Kept |
| **A lagging stream becomes a hint after 5 s** | A moving slow disk | 84%; 6, 10, 15, 0 | **88%; 0, 15, 22, 0** | **Deleted** |
| | Irregular stalls | 83%; 21, 10, 0, 0 | 86%; 15, 19, 0, 0 | |
| | `moving_fault.py` | 84%; 0, 0, 2, 6 | 86%; 0, 1, 6, 1 | |
| A spare stream ends after a minute | A disk at 5%, beside readers | 91% | 91% | Kept: it bounds the streams to a disk that hangs |
| A stalled disk has failed | Irregular stalls | 83%; 4 rebuilds | 85%; 15 rebuilds | Kept: reads, coordinators and the check of a quorum use it |
| Late replies | One node runs for 20 ms of every 0.8 s | 98.4% | 97.2% | No clear gain |
| Hedging | 3% of writes take 3 s longer | 97%; Complete's median 1.8 s | 98%; 2.7 s | Kept for short runs, where it [gains 10 points](stragglers.md) |
| The share of hints grows with their memory | The case of eviction | 76%; 8, 19, 0, 0 | 75%; 12, 13, 1, 0 | No clear gain |
| The tolerance by upload | One disk at 60% | 97%; 0, 0, 33, 0 | 97%; 0, 0, 23, 16 | No gain, but see below |

The deleted timer emptied a slow disk's queue, and the disk then looked idle. Its own queue both keeps it lagging, and shows its recovery.

Three rules are candidates that we did not delete on one run each. The tolerance is the likeliest: without it, hints filled the slow disk, and it held more masters. But that run never filled the budget, and a cluster that has not
reached version 5 has no hints, so its slow disks would get nothing. The 13 rules therefore remain, against the aim of 8. The timer was a part of one.

## Where the time goes

One run of `moving-slow` with the release's code, at 75% against a limit of about 88%. Parts took 8.4 s and at most 22 s, and masters 51 s and at most 70 s.

| A second of a disk that never had the fault | ms |
|---|---|
| Writing | 725 |
| Seeks and rotation | 123 |
| Reading | 0. No shard was rebuilt |
| Idle | 151 |

The idle time is the loss. Only two disks can defer beside a slow one. In a trace, several Completes came together and awaited up to five disks, all 8 clients were in Complete, and the other disks had
nothing to write for 6 s. The model of deferred-shards.md gives 82% for this wait on ideal disks, and a hard disk reaches 91 to 94% without a fault, which makes 75 to 77%.
So this design cannot have both 82% and 11 holders for masters of a minute. Always deferring for older uploads gains 2 or 3 points in that model, and is the next thing to try.

## Stragglers on every disk are a regression

We found this after the last change to the code, because `run.py --profile straggle` had not run since 0.2.0. It is not fixed.

| Build | % of the roofline, by seed | Shards that were committed in groups, of 14,500 |
|---|---|---|
| 0.4.0 | 93, 95 | 54 and 33 with seeds 1 and 2 |
| 8899e1fd, before this file's changes | 62, 94 | 3,292 and 40 |
| The release | 62 and 55 with seed 1; 88; 50 | 3,684 and 1,298; 187; 3,943 |

Every slow run committed many shards in groups and skipped 700 to 1,500, and no fast run did. So stragglers probably make some of these disks seem to seek. One straggler would then hold up a whole group, and the disk would lag.
That is a correlation only. The next step is to log the decisions of `SeekDetector` with seed 1.

## Changed tests

`stream_to_a_hanging_disk_ends_soon_after_the_quorum_only_if_it_leaves_a_hint` tested the deleted timer. Its successor asserts that both streams end at the timeout of a minute, which the old test asserted for one.
No cluster test or simulation changed.

## Every row of the target

Runs are of the release's code unless the row says otherwise. Scaled cases have a budget of 512 shards, and four ran at a time on 8 cores.

| Workload | Target | Runs | Outcome, and what limits a miss |
|---|---|---|---|
| `moving-slow` | 82%; 11 or 12 holders | 75%; 1, 9, 10 masters with 9, 10, 11. Earlier builds with the same wait: 78 to 82% in six runs | **Missed.** See the two sections on the wait and on the time |
| `moving_fault.py` | 88%; 11 or 12; 5 s | 86, 86%; 13 of 16 masters with 11 or 12, and 3 with 10; 8, 8 s. An earlier run had 87%, and one master with 9 | **Missed.** The schedule limits 11 holders to 89%, and the disks [finish 8 s after the last part](lagging-disks.md#holders-at-publication-have-a-limit) |
| The same with 10,000 parts | The same | Before these changes: 82%; 2, 1, 2, 3 masters with 9 to 12; 20 s. With half of them: 72%; all with 11 or 12; 19 s | **Not validly measured.** Both ran at a load of 200 to 500 on 24 cores, and the release's code was not run |
| `brief_stalls.py` | 93% | 91, 90, 91%; Complete up to 5 s | **Missed.** One of its 10 good disks stalls for 5 s of every 12, so giving all 10 every shard allows 96%. The rest is not diagnosed |
| A rolling restart | 88%; 11 or 12; under 2% rebuilt | 89%; the 7 counted masters had 10; 94 shards rebuilt | **Holders missed**, and not diagnosed. The case also has a lasting slow disk, so 11 is the most. An earlier run had 7 with 10 and 4 with 11 |
| A disk returns after 40 s | 12 holders in 120 s | Between 81 and 105 s, twice | Met |
| Two absences of 10 minutes | Never below 10; 12 in 600 s | Before these changes: never below 10, and 12 after 530 s | Met. The disk lost 130 s to repair's audits, which are fixed. A run of the release's code was stopped 123 s after the last return |
| Seed 5095 | 82%; 10 s; none failed | 63, 68, 65%; 17, 19, 24 s; none failed | **Goodput and Complete missed.** The set has 9 good disks or 8, and each returning one is the slowest |
| 40 new seeds | A median of 94%; none below 80% | 88%; 74, 76, 78 and 79% are below; no master failed | **Missed.** Those four have faults that move or flap. The roofline allows no time for hints |
| `degraded-peak` | 95% | 95.2, 94.0, 93.8% | **Missed by a point** in the median. Its 32 s include the start and the last Complete, of 2 to 7 s |
| `straggle`, which the target does not list | No loss against 0.4.0 | 50 to 88% | **A regression**, see above |
| Rules | 8 | 13 | **Missed.** Three are candidates |

The sweep's median was 91% on 12 other seeds before these changes. We did not run the same seeds on both builds, so the longer wait may have cost some of those 3 points.
A first run of the 40 seeds met a load of 400 to 1,500 on 24 cores and was stopped after 26. Masters failed in 6 of them, and none was lost. Those seeds had no failure with enough CPU time.
