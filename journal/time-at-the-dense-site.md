# Where the time goes at the dense site

## The question

One machine can run one set at full size, or many sets without load. It cannot show whether 36 gateways, 174 sets and 2,000 clients keep the
goodput and the holders of one set, nor what the last machines wait for. That needs 36 storage hosts and enough client hosts.

## The site

[`tools/site`](../tools/site/README.md) has the commands. The counts are at full size, and the bytes are a 64th of it.

| | Full size | Here |
|---|---|---|
| Nodes, disks, sets, spares, racks | 36, 2,088, 174, 72, 12 | The same |
| Clients | 2,000 with 16 parts in flight and 3 attempts, through HAProxy, with TLS and object lock | The same, on 20 hosts. Their links are equal, unlike the target's |
| Parts; a disk at the peak; hints of a node | 64 MiB; 78 MB/s; 4 GiB | 1 MiB; 1.22 MB/s; 64 MiB. A shard thus takes 107 ms, as at full size |
| Parts of a master | 300 to 3,000 | 16 to 160, or 24 to 72 in the steady state. Create, Complete and the tail therefore weigh 20 times too much |
| Disks | Hard disks | Capped directories on tmpfs, which do not seek |
| Faults | | A lost node, 10 dead disks, 20 at 1/78 of their speed, 20 sets in which such a disk changes every 20 to 30 s, and 3% of shard writes 3 s late |

Nodes are virtual machines with 6 vCPUs, and client hosts have 3. Their network is tunnelled through those vCPUs, and their speeds differ by up to a factor of 2.
The hypervisor took 4 to 56% of a node's CPU time, and 23 to 55% on the three client hosts that we checked. Each figure is from one run.

**The limit** is the bytes of all masters over 174 sets x 8 data shards x 1.22 MB/s. A set with up to 3 bad disks allows as much as a healthy one, and a
moving fault allows 92% of that. Readers use another 2%. Neither is subtracted.

## Before this release's speed work

The build has the first version of hints and the disk scheduler, and 32 permits. Each client starts one master at second 0: 185 GB in all. All 2,000 masters were verified.

**It took 247 s. The limit is 109 s**, or 150 s for the set that got the most bytes.

| Second in which had finished | Half | 90% | The last | Long tail |
|---|---|---|---|---|
| Clients: Create | 2 | 3 | 7 | 4 s |
| Clients: all parts | 126 | 160 | 202 | 42 s |
| Clients: Complete | 128 | 161 | 247 | 86 s |
| Sets | 160 | 170 | 247 | 77 s |

| Request, with retries | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| Create | 1.1 s | 4.1 s | 6.7 s |
| Part | 19 s | 44 s | 62 s |
| Complete | 0.7 s | 46 s | 71 s |
| Range read of 1 MiB | 0.5 s | 10 s | 47 s |

| Up to second 161, mean of the 35 nodes | Measured | From |
|---|---|---|
| Computing | 1.5 of 6 cores, or 46 ms and 150 calls for each part. The hosts were idle for 39% of the time, and the worst for 17% | The process's and the host's CPU time |
| Sending | 54 MB/s sent and 85 MB/s received | The interface's counters |
| On disk | 68% of the sets' roofline. 17% of the disks had nothing queued | Acknowledged bytes, and samples of each disk's backlog |
| A part waits for a permit | 18.2 of its 19.2 s. 31 of 32 permits were in use | Admission's histogram |
| A part holds its permit | 1.0 s, for 0.11 s of writing on each disk | The difference |

**Why the last were last.** 16 of the last 18 sets had a moving fault. They had hardly more work than the others, 114 s against 108 s. Their masters lacked 9 common
holders, and their longest Completes rebuilt shards for 38 to 48 s on average. Hints did not help: a node created 20 a second, delivered 1.4 and evicted 16.5. The lost node and
the lasting faults kept every gateway's budget full. 6% of the masters were published with 9 holders.

### The same build with 160 permits, in the steady state

The machines mostly waited for permits, so we raised those to find the next limit. No master of 6,228 failed.

| Sets | Count | Of their roofline | Longest Complete, mean of the sets |
|---|---|---|---|
| Without a fault of their own | 85 | 91% | 6 s |
| With a dead disk, a slow one or both | 69 | 89 to 95% | 7 s |
| With a moving fault | 20 | 63 to 65% | 55 s |
| All | 174 | 89% | |

The permits then only lengthen the disks' queues, to 2.6 s. A part holds its permit for 3.9 s, and is requeued 0.45 times. A range read takes 3.8 s, and the slowest 1% take 20 s.
A node has 1,750 threads and 4,100 connections to its peers, and opens 72 more each second. 9% of the masters had 9 holders.

### What to change, largest first

1. **Hints that will be delivered must survive beside lasting faults.** That is the whole tail, and 3 points of the steady state. One set with one fault, as in [our benchmarks](handoff.md), hides it.
2. **Permits must follow the disks, and the disks' queues must stay short without polling.** That is 21 points.
3. **Sets get unequal bytes**, because a master's size is unknown at Create. With 11.5 masters each, the largest has 1.38 times the mean. Only a job with a common start shows that, and
   removing it needs masters that span sets.

## With the queue of each set, lagging disks and defaults for 60 disks

The same job on new machines of the same sizes, with e024111f and its default of 154 permits. All 2,000 masters were verified.

**It took 232 s. The limit is 109 s**, or 214 s for the set that got the most bytes.

| Second in which had finished | Half | 90% | The last | Long tail |
|---|---|---|---|---|
| Clients: Create | 4 | 7 | 11 | 4 s |
| Clients: all parts | 94 | 153 | 229 | 76 s |
| Clients: Complete | 97 | 156 | 232 | 76 s |
| Sets | 121 | 175 | 232 | 57 s |

| Request, with retries | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| Create | 3.3 s | 7.5 s | 10 s |
| Part | 15 s | 33 s | 74 s |
| Complete | 2.5 s | 28 s | 47 s |
| Range read of 1 MiB | 0.6 s | 3.8 s | 12 s |

| Up to second 156, mean of the 35 nodes | Measured |
|---|---|
| Computing | 1.5 of 6 cores, or 48 ms and 168 calls for each part. The hosts were idle for 40% of the time. 197 threads instead of 653 |
| Sending | 53 MB/s sent and 84 MB/s received |
| On disk | From second 10 to 90, 88 to 93% of the roofline, and 85% with a moving fault. Over the whole time, 24% of the disks had nothing queued, as their sets had finished |
| A part waits for its set or a permit | 12.3 of its 15.8 s. 110 of 154 permits were in use |
| A part holds its permit | 3.5 s, mostly in the disks' queues |

**Why the last were last: more work.** The last 18 sets ran as fast as the others, at 84% against 85%, but had 15.6 masters instead of 11.0. Sets had 9 to 21 masters, and
11 to 13 in the first run. That is a regression, and it has used up nearly the whole gain: the median client finishes 31 s sooner, and the last only 15 s. With the first run's placement, the job would take about
150 s / 0.85 = 176 s. Create is three times slower, because the first masters fill the disks' queues at once. Most choices therefore see the sets' first estimates of their rates, and we suspect
those, but have not confirmed it.

In the steady state, no master of 6,166 failed:

| Sets | Of their roofline | Before | Longest Complete, mean of the sets | Before |
|---|---|---|---|---|
| Without a fault of their own | 89% | 91% | 9 s | 6 s |
| With a dead disk, a slow one or both | 87 to 92% | 89 to 95% | 9 s | 7 s |
| With a moving fault | 64 to 66% | 63 to 65% | 29 s | 55 s |
| All | **87%** | 89% | | |

"Before" is the run with 160 permits. Requeues have fallen from 0.45 to 0.002 for each part, threads from 1,750 to 219, and the typical range read from 3.8 to 0.7 s. Complete rebuilds
nothing any more. But 8% of the masters still have 9 holders, a part still takes 179 calls, and goodput has not risen.

### What stands in the way

| Loss | Measurement | State |
|---|---|---|
| Uneven placement in a common start | 9 to 21 masters per set, which costs about 55 s | [Two changes](placement.md) followed this run, and are unmeasured |
| A moving fault beside a lost node | 65% in the steady state, where one set alone [reaches 85%](lagging-disks.md). A node delivers 10.9 hints a second, twice what those faults cause by arithmetic | Two changes followed this run. A local imitation with one set stayed at 66% |
| Unknown sizes at Create | The largest set has 1.38 times the mean even with equal counts | It needs masters that span sets |
| Calls | 179 for each part, and 5,400 a second for each node even while the load fades | Not attributed. Admission makes 4 of them |

## Restarts, spares and power loss

The question: one machine has shown each of these on a few sets. A dense node is in 58 sets, so its `can-stop` needs all of them to agree at once, its catch-up runs 58 times
in parallel, and its loss starts 58 moves. Only separate machines can show whether that still works at saturation, and only they can lose power.

The build is a7d4986e. From here on, a fifth of the clients have links of 1 Gbit/s, and the others of 10, 25 and 100, all scaled like the parts. We forgot to scale `s3.min_body_rate`
with them, so 0.06 to 0.5% of the attempts got `RequestTimeout`. `prepare.py` now scales it.

### A rolling restart beside irregular stalls

`dense-restart` has parts of 512 KiB, a 128th of the full size. Every set has a stall of 1 to 5 s in every 20 s, which costs each disk 1.3% of its time. No master of 6,120 failed.

| | Measured | Target |
|---|---|---|
| Goodput | 84.6% of the roofline | 85% |
| Masters with 12, 11, 10 and 9 holders | 75.5, 20.4, 3.7 and 0.4% | 95% with 11 or 12 |
| p99 time per GB over the median | 1.45 | 1.3 |

Only 3 nodes restarted during the 300 s of load, so a whole round would take over an hour. With the load gone, a node took 8 s.

| Step of a restart at saturation | Seconds | Waiting for |
|---|---|---|
| `can-stop` | 7, 18, 28, 93 | The previous node's catch-up, for 17 to 30 s. Then a few sets with open uploads that would have had 7 or 8 holders |
| The stop | 60, 60, 60 | `cluster.drain_timeout`, although queued parts wait only 20 s |
| The start | Under 1 | |

Every gateway held 19.5 MB of hints throughout, and 28% of the parts created one. So the backlog did not drain between stalls.

### Spares, a rack and a power loss

`dense-operations` has parts of 256 KiB and disks of 200 kB/s, as directories on the machines' real disks. `repair.spare_delay` is 30 s.

| Second | Event | Goodput afterwards | Result |
|---|---|---|---|
| 0 | | 87% | |
| 33 | A machine is destroyed | 82 to 84% | No master fails |
| 63 to 86 | Spares take over its 58 members | 68 to 73% | No command. They refill at 39% of their rate in the mean |
| 143 to 213 | A rack of 3 machines is cut off | 69 to 78% | No spare is used, and no master fails |
| 268 | All 35 machines lose power for 5 s | 68 to 74% from second 290 | 746 masters fail: 592 with 3 attempts, and 154 with 20 whose retry quota ran out |
| 330 to 390 | The load ends, and the caps are lifted | | All 6,328 objects have 12 holders by second 431, with no command |

All 6,248 completed masters read back exactly. No client sends an acknowledged part again and no Complete got `InvalidPart`, so none of their parts was lost.

**The site did not recover under load.** From second 290 to 360 there was no fault, yet goodput stayed at 70%, and the holders to restore rose from 3,225 to 4,637. Over the run, 57% of the parts
created a hint, and 37% of those were evicted. 14, 40, 35 and 12% of the masters were published with 12, 11, 10 and 9 holders. Our guess is a loop: a disk that is being repaired falls behind, is skipped, and
then needs more repair.

Status was wrong twice. After the rack's return it said that repair could not finish, and during the cut it showed open uploads with no holder, which later completed.

## With deferred shards, reservations on every member and fewer calls

The build is d55b2574, on new machines of the same sizes, and the clients' links are unequal. All masters of both runs were verified.

**The common start took 191 s. The limit is 107 s**, or 145 s for the set that got the most bytes. Sets got 10 to 13 masters, so the regression in placement is gone.

| Second in which had finished | Half | 90% | The last | Long tail |
|---|---|---|---|---|
| Clients: Create | 3 | 4 | 5 | 1 s |
| Clients: all parts | 94 | 130 | 188 | 58 s |
| Clients: Complete | 95 | 131 | 191 | 60 s |
| Sets | 124 | 146 | 191 | 45 s |

| Request, with retries | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| Create | 2.7 s | 4.5 s | 4.8 s |
| Part | 15 s | 32 s | 60 s |
| Complete | 0.9 s | 12 s | 17 s |
| Range read of 1 MiB | 0.5 s | 2.5 s | 7 s |

| Up to second 131, mean of the 35 nodes | Measured |
|---|---|
| Computing | 1.7 of 6 cores, or 46 ms and 87 calls for each part. The hosts were idle for 41% of the time, and the worst for 26% |
| Sending | 62 MB/s sent and 99 MB/s received |
| On disk | A set with 5 to 12 masters ran at 89 to 91% of its roofline. 13% of the disks had nothing queued |
| A part waits for its set or a permit | 11.6 of its 15.2 s. 138 of 154 permits were in use |
| A part holds its permit | 3.6 s, mostly in the disks' queues, which held 2.4 s of writes |

**Why the last were last: more work, and then a fault.** The last 18 sets had 127 s of work against 106 s, with the same number of masters, and ran at 80% of their roofline against 88%.

| The steady state | Before | Now | Target |
|---|---|---|---|
| Goodput | 87% | 91.8% | 95% |
| Masters with 12, 11, 10 and 9 holders | 41, 39, 11 and 8% | 48.5, 40.3, 10.5 and 0.7% | |
| Complete: typical; slowest 1% | | 1.2 s; 10 s | |
| p99 time per GB over the median | | 1.62 | 1.3 |
| Calls for each part; new connections of a node each second | 179 | 99; 1.4 | 60; 1 |

A third of the sets have a disk on the lost machine, so they cannot have 12 holders. The target of 95% is for lasting faults alone, and this run has moving ones too.

0.2 to 0.3% of the attempts got `RequestTimeout`, as in the earlier runs. We first blamed the slow links. But 504 of 507 were from the fast clients, nearly all in the first 35 s, when
32,000 bodies enter the sockets at once. We suspect that the tunnels or the kernel drop packets then, and have not confirmed it. Every retry succeeded.

## Restarts and the recovery under load, again

The question: changes of the stop, of repair beside hints and of lagging disks followed the first runs, and were measured on one set only. Do stops end sooner, and does the site recover under load?

The build is 48251576. The experiments and the times of their faults are the same, and `s3.min_body_rate` is scaled.

| `dense-restart` | Before | Now | Target |
|---|---|---|---|
| Goodput | 84.6% | 85.5% | 85% |
| Masters with 12, 11, 10 and 9 holders | 75.5, 20.4, 3.7, 0.4% | 84.4, 14.7, 0.8, 0.05% | 95% with 11 or 12 |
| p99 time per GB over the median | 1.45 | 1.32 | 1.3 |
| Hints that a gateway holds; calls for each part | 19.5 MB; 168 | 7.3 MB; 84 | |
| A stop | 60, 60, 60 s | 35, 37, 40 s | |
| `can-stop` | 7, 18, 28, 93 s | 5, 53, 160 s | |

No master of 6,173 failed. The targets are met, but **only two nodes restarted under the full load**, because `can-stop` now waits longer. It needs all 58 sets of a node to have no open upload with exactly
9 live holders at one moment, and with a stall in every set that is rare. A faster restart would lower the goodput, so the figure does not show what 36 restarts in a row would cost.

| `dense-operations` | Before | Now |
|---|---|---|
| Failed masters, all in the power loss | 746 | 805 |
| Masters with 12, 11, 10 and 9 holders | 14, 40, 35, 12% | 32, 51, 14, 3% |
| Evicted hints | 37% | 5% |
| Goodput while 58 spares refill | 68 to 73% | 72 to 76% |
| Rate of that refill, of a disk | 39% | **11%** |
| Goodput from second 290 to 350, without a fault | 68 to 74% | 68 to 72% |
| Holders to restore in that time | 3,225 to 4,173 | 2,811 to 3,053 |
| All objects have 12 holders | Second 431 | Second 420 |

All 6,397 completed masters read back exactly. Holders are much better, but **a saturated site still does not work off its repair backlog** within the run, and stays at 70%. Every set then has disks to
repair, and a rebuilt shard costs 9 transfers. Our guess of a loop explained the holders, and not the goodput. The spares refill more slowly than before, which is not diagnosed.
From second 349 to 386, status again said wrongly that repair cannot finish.

## Lasting faults alone

The question: the target of 95% is for lasting faults, and every run above had moving ones too. `dense-lasting` leaves those out. Do 174 sets then keep the 95% of one set, and if not, where do the disks' seconds go?

With 8899e1fd, goodput was **93.8%**, and none of 6,427 masters failed. The median set had 96%, and a quarter of the sets had 78 to 93%.

We first suspected one machine, of whose 6 vCPUs the hypervisor took 3. Its sets were no slower than the others. Then we found that the slow sets were *healthy* ones, and suspected Complete's wait for the twelfth holder.
That was wrong too. The readers' objects are uploaded after the faults begin, so placement puts them on healthy sets.

| Share of the disks' time | % | Measured by |
|---|---|---|
| Ingest | 93.8 | The clients |
| Readers | 2.6 | Goodput against the reads of each of 59 sets, from the audit log. The correlation is -0.97, and a set without reads has 96.4%. A range costs 1.28 times its size, for the ninth shard and its partial stripes |
| Footers and alignment | 2.9 | `strace` of one node of a local set with the same parts and caps, which also had 96.3%. A shard of 131,072 bytes is written as 135,168 |
| Manifests, registers and reads of footers | 0.3 | The same trace |
| Not accounted for, such as idle disks | 0.4 | The difference |

**So the limit of this experiment is 94.2%, and the disks are busy for 99.6% of the time.** The 4 KiB of a footer do not shrink with the parts. With parts of 64 MiB, that share is about 0.1%, and the same accounting gives 96.6%.
That figure is calculated: larger parts need more memory than these machines have.

The p99 time per GB was 1.54 times the median, against a target of 1.3. It follows the length of a master, because each round of 16 parts waits for 16 s and the shortest masters have only two rounds:

| Parts of a master | 24 to 31 | 32 to 39 | 40 to 47 | 48 to 55 | 56 to 63 | 64 to 72 |
|---|---|---|---|---|---|---|
| p99 time per GB, over the median of all | 1.77 | 1.73 | 1.49 | 1.53 | 1.40 | 1.29 |

The medians of those classes are within 5% of each other. A real master has at least 300 parts.

## The brief's site

The question: the site of 48 machines with 12 disks had 93.7% with 0.2.0, and has not run since. Hints, the queue of each set and the scheduler have replaced its whole write path. Does it keep that figure?
Its parts of 4 MiB also test the accounting above, which predicts 96%.

`steady` had **93.4%** with 8899e1fd, and none of 2,706 masters failed. The hosts have 3 vCPUs, of which the hypervisor took up to half.

The prediction had overlooked that a node returns with empty disks in this experiment. Its 12 sets refill at about 0.3 MB/s of a disk's 5, and had 87.3%. The other 36 sets had **95.4%**, beside their readers and lasting faults.
The p99 time per GB was 1.81 times the median, against 1.46 to 1.64 with 0.2.0. Complete took 3.4 s at the median instead of 1.8, because it now waits for the hints of late shards. 1% of the masters had 9 holders.

## Restarts and the recovery under load, a third time

The question: repair now [sizes its rebuilds by their duration](repair-at-saturation.md), and `can-stop` waits for the hints that would permit a stop. Both were measured on a few sets. Does the saturated site now work off its backlog, and
do its nodes restart sooner?

The build is 9ff5f4fa, and the faults of `dense-operations` came 8 s later than before.

| `dense-restart` | Before | Now |
|---|---|---|
| `can-stop` | 5, 53, 160 s | 32, 32, 9, 15, 14, 31 s |
| Nodes that restarted under the full load | 2 | 5, so a round of 36 takes about 35 minutes |
| Goodput | 85.5% | 84.8% |
| Masters with 11 or 12 holders | 99.1% | 98.9% |
| p99 time per GB over the median | 1.32 | 1.31 |

No master of 6,136 failed. Footers and readers leave 91.5% of the roofline at this size of parts, and the stalls take another 1.3%.

| `dense-operations` | Before | Now |
|---|---|---|
| Failed masters, all in the power loss | 805 | 709 |
| Masters with 12, 11, 10 and 9 holders | 32, 51, 14, 3% | 32, 55, 10, 2% |
| Status says that repair cannot finish | For 37 s | In none of its samples |
| Goodput from second 300 to 350, without a fault | 68 to 72% | 68 to 72% |
| Holders to restore in that time | 2,811 to 3,053 | 2,181 to 2,208 |
| All objects have 12 holders | Second 420 | Second 406 |

**The 70% are no loss that we can remove.** At this size of parts, a footer adds an eighth to each shard, so ingest takes 79% of the disks' time. In those seconds the site rebuilt 160 shards and delivered 270 hints each second. At
9 transfers for a rebuild, that is 15% of the 11,300 shards that the disks can transfer, and readers take about 3%. So the disks are about 97% busy, and repair has the share that its weight gives it.
The rack's cut and the power loss leave 1.3 GB to rebuild, which would take over 4 minutes at that share even if all disks lacked equally much. The count of holders stays flat at first because open uploads that lack a holder keep being published.
Our mistake was to expect recovery within the minute of load that the experiment has left.

Status gives the time of the disk that needs longest, and estimated 17 to 20 minutes. No run has kept the load long enough to check that.

## The released build

The question: the released build lets Complete wait longer for holders, and has changed the pace of hints and the order in overload. Each experiment above has one run of its last build. Do their figures hold with this build, and how much do they vary?

The build is 8a011b75. These machines were busier than the earlier ones: the hypervisor took 1.0 of a node's 6 vCPUs in the mean and up to 3.6, against 0.25 in the first run of `dense-lasting`.
`dense-lasting` and `dense-restart` drew other faults than before. No master failed in these three runs, and all 18,504 read back exactly.

| | Goodput | Before | Masters with 12, 11, 10 and 9 holders | p99 time per GB over the median | Before |
|---|---|---|---|---|---|
| `dense-lasting` | 93.1% | 93.8% | 48, 41, 10, 1.0% | 1.64 | 1.54 |
| `dense-steady` | 91.1% | 91.8% | 44, 41, 13, 1.8% | 1.66 | 1.62 |
| `dense-restart` | 86.6% | 84.8% | 83, 16, 1.1, 0.1% | 1.37 | 1.31 |

`can-stop` took 12, 42, 67 and 42 s, so only 4 nodes restarted under load, which explains a part of that higher goodput.

The first two runs are worse than before: more masters have 9 holders, 0.3 to 0.4% of the attempts failed instead of 0.2%, and 8 and 37 attempts reached the client's timeout of 60 s, which none had. The builds did not
alternate on the same machines, so **we cannot tell whether the machines or the build cause that.**

In `dense-operations`, 745 masters failed, all within 40 s of the power loss, and the other 6,419 read back exactly. 29, 52, 15 and 4% were published with 12, 11, 10 and 9 holders, and every object had 12 by second 420, with no command.
While only the spares lacked shards, the backlog fell from 331 to 292 MB in 34 s under the full load. After the power loss it stayed at 1.4 GB until the load ended, with goodput at 69 to 73%.
Status never said that repair could not finish, but its estimate jumped between 22 minutes and over 2 hours.

### The rows of the target

| Row | Target | Measured | The limit of a miss |
|---|---|---|---|
| Lasting faults: goodput | 95% | **93.8, 93.1%** | Readers and footers leave [94.2% at this scale](#lasting-faults-alone). Sets without readers have 96.4% |
| Their p99 time per GB over the median | 1.3 | **1.54, 1.64** | Masters of two rounds of parts. Those of 64 to 72 parts had 1.29 in the first run |
| A rolling restart beside stalls: goodput | 85% | 85.5, **84.8**, 86.6% | 2, 5 and 4 of the 36 nodes restarted under load |
| Its masters with 11 or 12 holders | 95% | 99.1, 98.9, 98.8% | |
| A destroyed node, a rack and a power loss | Nothing lost, only the power loss fails masters, and 12 holders without a command | Met in 4 of 4 runs | 12 holders returned only after the load had ended |

## With hints that are paced by credit

The [question](hint-credit.md#the-questions-for-larger-machines) was where the time goes with this release, and whether the build or the machines caused the last one's retries and masters with 9 holders.
"New" is a build of 0.6.0 with [that change](hint-credit.md), and without the later ones of repair and moves. It alternated with f655f211 on the same machines, which have the earlier sizes. There is no run of 0.6.0 without the change.
No master failed in the six runs, and all 29,448 read back exactly.

**The common start took 185 s, and 184 s with 0.5.0. The limit is 108 s**, or 146 s for the set that got the most bytes. That set had 160 s of work in the run of 0.5.0, which drew other sizes.

| Second in which had finished, new and 0.5.0 | Half | 90% | The last | Long tail |
|---|---|---|---|---|
| Clients: Create | 3, 3 | 4, 5 | 9, 9 | 5, 4 s |
| Clients: all parts | 98, 93 | 136, 132 | 172, 181 | 36, 49 s |
| Clients: Complete | 99, 94 | 138, 134 | 185, 184 | 47, 50 s |
| Sets | 126, 122 | 154, 151 | 185, 184 | 31, 33 s |

| Request, with retries | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| Create | 2.4, 2.3 s | 7.9, 8.7 s | 8.3, 8.8 s |
| Part | 16, 15 s | 29, 29 s | 55, 55 s |
| Complete | 0.7, 0.8 s | 14, 11 s | 19, 14 s |
| Range read of 1 MiB | 0.5, 0.5 s | 3.5, 3.0 s | 17, 9 s |

| Up to second 138 of the new build, mean of the 35 nodes | Measured |
|---|---|
| Computing | 1.6 of 6 cores, or 44 ms for each part. The hosts were idle for 45% of the time, and the worst for 23% |
| Sending | 59 MB/s sent and 95 MB/s received |
| On disk | A set with 5 to 12 masters ran at 90 to 91% of its roofline. 15% of the disks had nothing queued |
| A part waits for its set or a permit | 12.2 of its 16 s. 136 of 154 permits were in use |
| A part holds its permit | 3.8 s, mostly in the disks' queues |

**Why the last were last.** The last 17 sets had 129 s of work against 109 s, and ran at 78% against 88%.

| Set | Masters | Work | Its rate | Last part | Last Complete |
|---|---|---|---|---|---|
| The last four | 12, 10, 12, 11 | 138, 105, 141, 127 s | Between 48 and 99% in each 10 s, as under a moving fault | 170, 166, 172, 160 s | 185, 180, 178, 176 s |
| The two fullest | 12, 13 | 146, 145 s | 89 to 100% | 158, 159 s | 158, 160 s |

**So 160 s is the time of the fullest set without any fault**, and the sizes of masters are unknown at Create. A set with a moving fault ends later whenever it draws more than the mean. Its last Completes then take 6 to 16 s for the holders that it owes.
Five sets got no master in the new build's run. One machine failed its health check in the first seconds, and we suspect that they lacked a quorum without it. The steady runs used every set.

| `dense-steady`, with faults of seeds 1 and 2 | New | 0.5.0 |
|---|---|---|
| Goodput | 91.6, 92.0% | 91.7, 91.8% |
| That of the slowest 20 sets; of the others | 73.9, 76.9%; 93.9, 93.9% | 75.5, 74.3%; 93.8, 94.1% |
| Masters with 9 holders, of about 6,400 | 32, 11 | 31, 17 |
| With 10 | 649, 836 | 571, 719 |
| Failed attempts, of 276,000 | 455, 419 | 521, 421 |
| Complete: slowest 1%; slowest | 13, 13 s; 27, 26 s | 12, 11 s; 16, 18 s |
| Deferred shards of a node each second | 1.5, 2.1 | 3.9, 4.4 |

**The machines caused the bad runs of 0.5.0.** Here it has 0.3 to 0.5% of masters with 9 holders instead of 1.8%, and half of the failed attempts.

**The change gains nothing at this site.** The other sets are at the limit of 94%, so 93% needs 86% from the 20 with a moving fault. One set with the same short masters reaches 87% alone, and 74% beside a dead disk.
Here a third of the sets have a disk on the lost machine, and all have late writes. We did not separate those causes. A set with three bad disks cannot give a master more than 9 holders, so "none with 9" would need placement to avoid it.
