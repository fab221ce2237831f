# One queue for each set

This replaces the order and the prediction of [flow-control.md](flow-control.md). [permit-time.md](permit-time.md) has the permits of a node.

## The problem

Each gateway predicted the write delay of each set, and polled 12 members twice a second for it. The order held between gateways only
through delay limits that rose with a request's rank. That had three costs:

- At the dense site a part took 178 calls and 1.45 Opens, and each node opened 72 connections a second.
- All uploads shared an overloaded set equally. With masters arriving at 2 and 4 times the capacity, 41% and 12% of it went into masters that completed.
- With 118 s of parts in flight, every boto3 client lost its retry quota at the same rate.

## Two designs

Both are commits on main. The second removes the first.

| Commit | Design |
|---|---|
| "Cut the waste of predicted admission" | Each gateway still predicts. It pings one member instead of 12, no longer assumes that a reported delay has shrunk, and lets older uploads go first until 80% of the timeout |
| "Queue the bodies of a set on one node, and share permits by time" | One node decides for the set |

These are single runs of debug builds on 12 nodes with capped disks. The queue's open-loop runs had 8 quiet cores; all others shared a machine with a load average of 100 to 250.
Under more load the open-loop client itself starves, and both designs then gave 0 to 4% at 4 times the capacity.

| Workload | Before | Prediction less its waste | Queue |
|---|---|---|---|
| Masters arrive at 2 and 4 times the capacity: share in completed masters | 41%, 12% | 86%, 82% | 86%, 82% |
| 8 boto3 clients, 90 s in flight, 15 minutes: third attempts | 0 | Not run | 0 of 1,264 |
| The same with 118 s, 26 minutes | The first fails after 102 parts | 7 of 8 fail, after about 100 parts each; 55% in the survivor | 2 of 8 fail, after 156 s; 94% in the others |
| 24 nodes and 8 sets at peak: calls, Opens per part; new connections per node | | 124, 1.00, 0.9/s | 126, 1.00, 0.9 to 2.5/s |
| PutObject of 1 kB at peak, median | 3.2 s | Not run | 0.03 and 0.05 s |
| Links of 1, 10 and 100 Gbit/s | 100%, none fails | Not run | 99%, none fails |
| 5 slow clients and 4 fast ones on one node | 100%, 2 masters fail | Not run | 100%, none fails |

**The queue is kept for the third row.** Most of the gain in the first row comes from the order alone, and permits limited the fourth, so that neither design polled there. The bound at 118 s
requires one failure. An earlier build had exactly one, after 911 s, where that run ended. The two early failures probably come from the cold start, in which the disks take 60 s of parts at once.

With 19 other uploads and 20 s in flight, real pyarrow finished 240 MiB in 78 s, and a client that imitates the SDK for Rust had no part refused. A rolling upgrade from 0.4.0 under 24 clients failed no
master, and only the connections to stopped nodes were retried.

The headline benchmark is unchanged. These are three alternating runs of release builds on a quiet machine, in percent of the roofline:

| | `long` | `healthy` | `degraded` | `moving-slow` |
|---|---|---|---|---|
| Before | 93.3, 93.7, 92.4 | 85.5, 85.6, 89.8 | 74.3, 76.0, 77.1 | 85.3, 83.7, 83.8 |
| Queue | 92.4, 94.5, 92.5 | 88.3, 86.8, 87.0 | 77.6, 74.5, 77.8 | 85.5, 84.5, 86.3 |

The disks are the limit there: they transfer shards for 78 to 94% of the time, and the CPUs are 38 to 48% idle. At peak a part waits for its grant for the rest of the time that all parts in flight
take, and then for 4.5 s at the disks. The slowest 1% are the parts of the uploads beyond the oldest 256 parts, which wait for 44 s by design.

## How the queue learns the delay

| Option | Outcome |
|---|---|
| A window of granted, uncommitted bytes, clocked by commits | Rejected on paper. The bodies of slow clients would fill the window while the disks idle |
| The host's own disk | Rejected on paper. It says nothing about a slow disk that a quorum needs, and stops the set when it is slow itself |
| The host pings the 12 members | Rejected on paper. It polls, and the host cannot tell which of its grants a reply includes |
| **Each body reports what it found at Open** | Two calls per part. The host runs the write path's own `predict_delay` on the report, so which disks pace a part is decided in one place |

Without grants there are no reports. So after 2 s without either, one body goes as a probe, and its Open refuses it if the delay is still long.
An idle queue sends that probe at once. Three later findings changed the reports:

- **A new cluster on fast disks idled for 2 s.** A disk that has written nothing assumes one shard per second, and only a later Open corrected that. Probes from 0.25 s were a first remedy. Now a gateway reports again
  when a stored body shows twice the rate, and a body that its disks refuse queues again without a backoff, once. The mean wait of a new cluster's first 96 parts is 0.05 to 0.18 s in three runs,
  against 0.39 to 0.40 s with the early probes and 0.53 to 0.75 s in 0.4.0. **The whole upload is not faster**, though: 2.4 GB took 1.86 to 2.23 s on 8 quiet cores, against 1.59 to 1.74 s and 1.55 to 1.67 s. In the runs that measured the wait, the
  slowest Complete took 0.3 to 0.7 s instead of 0.4.0's 0.15 s, and we did not find out why. Skipping the backoff first gave a request that had timed out another permit, which a test of the simulation found.
- **Reports arrive in any order.** Five bodies start together, and the report of the first could replace that of the fifth, so that four more started. A test saw 9 permits where it allows 8, in 4 of 7 runs on a busy machine.
  Among bodies that were granted before the current report, only a longer delay now replaces it. With 10 clusters on 2 cores, 18 of 20 runs pass. We attribute the rest to permits that wait for a CPU.
- **Grants to bodies without a permit blocked the set.** 128 slow PutObjects of one client each reserved the disks for 4.5 s, at the rate of a cold disk, because none ever finished. A healthy part waited 50 s and was
  refused, where 0.4.0 needed 0.1 s. A slow sender's body that gets no permit now returns its reservation, and the part takes 0.1 s.

**Calls, not streams.** A stream per gateway and set would be 6,264 connections at 174 sets and 36 gateways, each with heartbeats. A call that is
answered at the grant uses the existing connection. Any reply of the host's node shows that it is alive, so a probe is needed only between nodes that have no
other traffic: 1.7 per part on 24 nodes with 4 parts a second each. The host watches the gateway in the same way, and drops the entries of a dead one.

**No election.** Gateways try the members' nodes in one order. Any error leads to the next one, and at last to the gateway itself. A node of release 0.4.0
answers `Unsupported`, so an upgrade needs no code of its own, and the parts of old gateways show in the reports. Bodies return to an earlier host as soon as it answers, because two
queues would each plan with the whole rate.

**A bypass.** Below 0.5 s of delay a body asks no queue. An idle cluster thus has no extra call and no host to wait for, and a `queue_limit` of 0 still admits bodies.

## The order

A body has three deadlines, with rising costs: its first refusal costs nothing lasting, the second costs 5 of an SDK's 500 retry tokens, and the third fails the
upload. The planner serves earliest deadline first only as far as those need it, and the remaining capacity goes to the oldest uploads.

Each row turns one rule off in the model of `crates/admission/tests/queueing`. Goodput is the share of the set's time in masters that completed. One seed.

| Rule that is off | Workload | With it | Without it |
|---|---|---|---|
| Deadlines precede the order of uploads | 96 clients, 100 s in flight | No master fails | 156 fail |
| The same | 40 s in flight, with clients that time out after 5 and 25 s | None fails | Those clients fail every master |
| Uploads beyond the oldest 256 parts get only the rest | Arrivals at 2 and 4 times the capacity | 90%, 82% | 45%, 12% |
| At most 128 bodies are at the disks | The same | 90%, 82% | 66%, 86% |
| A near deadline raises the delay to 7.5 s | 8 clients, 110 s in flight, 1 hour | No master fails | 2 fail |
| An upload gets 40 third attempts | 8 clients, 118 s | 1 of the 8 fails; 94% | 2; 85% |
| Uploads beyond two attempts' capacity are given up | The same | 1; 94% | 6; 42% |
| Uploads whose last deadlines cannot be met are given up | Masters of 64 parts, 250 s in flight | 98% | 83% |
| Only whole uploads are given up | The same | 98% | 85% |

The old order reached 79% in the last workload, and 89% and 90% where the queue has 97% and 96%: 16 clients with 250 s in flight, and 96 with 600 s.
With 110, 118, 130 and 145 s in flight, 0, 1, 2 and 3 of 8 masters fail, which is what two attempts of 50 s and the write delay allow.

## What failed

- **Earliest deadline first at exactly 100% utilization** failed old uploads at random: 44% with 600 s in flight. Each failure let the next upload in with deadlines that
  were already too close. Hence the check that all last deadlines can be met.
- **Treating a second attempt as the last** for an upload without quota put its real last attempts behind the others' second ones. All 16 masters failed within an hour.
- **Cutting an upload at the capacity** kept the eighth one alive on third attempts, which made all others slip: 4 to 6 of 8 failed. A utilization of 95% hid that, by a lucky rounding.
- **Real boto3 failed 3 masters after 153 s**, where the model failed none. A cold disk assumes 1 MB/s, so it took 60 s of parts at once, and the rate of grants then looked like a stall.
  The plan now uses the faster of that rate and the disks' own. The model's stall of 40 s does not reproduce the failure, so the gain is from that one run.
- **The next run failed 1 master without any of its parts stored.** Bodies with a near deadline had the higher delay limit, so first attempts passed the third ones ahead of them. Those now share the limit.

- **Starting the newest uploads shortly before 50 s** failed clients that give up sooner. Real pyarrow did not finish beside 19 other uploads, and in the model 21 masters of clients with a
  timeout of 30 s failed at an ordinary peak. The SDK for C++ now has a timeout of 25 s, and the queue halves that of any upload whose client abandons a part late.

- **The disks confirmed any grant up to a delay of 8.5 s.** On a loaded machine a test then twice saw 9 or 10 bodies in flight, where it allows 8. By reading, the queue assumes that the disks have worked since a
  report, although late bodies left them idle. The limit is now 5.5 s, as it was for first attempts. The failure did not reproduce on demand, and the benchmark above ran before this change.

## What remains

- **Keeping uploads alive has its price.** With parts of 72 ms and arrivals at 4 times the capacity for 10 minutes, the waiting parts reach 100 s. No master fails, but then nearly all capacity goes
  into keeping them alive: 5% in masters that finish meanwhile, and 65% at twice the capacity, before [fewer uploads shared the set](admission-rules.md#changed). Refusing new uploads would finish more, and fail those.
- **180 writers of one key still get 503.** With fsyncs of 20 ms on a busy machine, a quarter of their Creates and 41% of their PutObjects failed at one attempt each. A register commits one change per round. A node would have to
  commit the changes of its waiting requests together, which changes the proposer, and was not built.
- **The calls of a part** have [their own file](calls-per-part.md).

## The retry quotas of real clients

A mock server refused the first two attempts of each of 160 parts, with 16 in flight. These many parts were stored before the client gave up:

| `barrow bench` | boto3 1.45, `standard` mode | boto3 at its defaults | AWS CLI 2.36 | rclone 1.60 |
|---|---|---|---|---|
| 75 | 74 | 79 | 72 | All |

## The targets

Release builds with capped disks, on a machine with a load average of 100 to 350. They are of the commit that [changed the rules](admission-rules.md), unless a row says "before". Bold figures miss their target.

| Workload | Target | Runs | The limit of a miss |
|---|---|---|---|
| boto3 with 90 s in flight, 15 minutes | No third attempt | 0 of 1,264 parts. Before, and with a debug build, the same | |
| With 118 s | Only the newest fail, and as few as the bound requires; 90% | 1 of 8 failed in each of 4 runs, which is the bound. After 25 minutes: **89%**, and before 90% and **89%**. After 30: 90% with a debug build, and 91% before. After 45: 94%, before | The master fails after 18 to 21 minutes, when all quotas are used up. Until then it has an eighth of the disks, so the share is 87.5% at that moment, and rises from there. It is 92% when the others reach 300 parts, the size of the smallest master. Failing it sooner would also fail it in an overload that ends in time |
| Masters arrive at 2 and 4 times the capacity | 85%, 70% | 102% and 90% in 4 runs each; none fails. Before: 86% at twice | Over 100% includes work from before the window. The mean time of a master fell by 8% in the model |
| The arrivals stop | Every master finishes | 74 of 74, and 147 of 147 | |
| The SDKs for Rust and C++, as 5% of the clients at peak | No master fails | The real SDK for Rust and pyarrow stored 8 and 2 masters without a refusal, in one run. Imitations had none of 104 parts refused in 3 runs | |
| Links of 1, 10 and 100 Gbit/s, scaled | 90%, none fails | 98, 97, 98%; none fails | |
| 5 senders at a scaled 130 Mbit/s and 4 fast ones on one node, with parts of 4 MiB | The same | 100% in 3 runs; none fails. Debug builds with variants of the rules, at a load average of up to 540: 85 to 100% in 7 runs, and none fails | |
| The same with parts of 512 KiB | The same | 98%, but **one or two masters fail** in 16 of 18 runs, before and with variants of the rules | [The sockets' buffers take whole parts](admission-rules.md#five-slow-senders-and-bench---link-speeds), so each needs 62 s with or without a permit |
| Calls and Opens per part; new connections per node | 60, 1.05; 1/s | Healthy: 52, 1.00; 0.2/s. Degraded, before: **67**, 1.04; 0.3/s. The dense site: **72**, 1.03; **1.9/s**. 480 nodes: **167, 1.29; 8/s** | [A part needs 43, and the rest watches faults. The pools still grow](calls-per-part.md#release-builds-and-what-stands-in-the-way) |
| PutObject of 1 kB at peak | 0.1 s | 0.03, 0.03, 0.02 s, and 0.24 s at most | |
| Complete on hot keys | 2 s; 10 s | 0.24, 0.21, 0.28 s; 2.6, 4.1, 2.9 s | |
| A set degrades while idle | 1.3 times | 1.05, 1.08, 1.08 times, [with a probe](placement.md#a-set-that-degrades-while-idle) | |
| A gateway lacks a set | It keeps no request | Its health check fails, and no master does, in one run | |
| Three nodes die at once behind HAProxy | No master fails | None of 4 in each of 3 runs, and of one with two nodes | |
| PutObject beside a degraded and an added set | It uses the added one | 8 of 8 objects have 12 holders there | |
| The rules of the permits | Fair queueing and one eviction; a gain for each | [Each has a test, and a figure](admission-rules.md) | The shares remain, because each has a gain |
| `barrow bench` and the model follow the retry quotas | Like real clients | [75 parts against 72 to 79](#the-retry-quotas-of-real-clients), not repeated | |

**A fifth run with 118 s, of the final build, failed the 5 newest masters in its first 200 s.** The machine had a load average of 1,500 then, and the set stored only 71% of its limit in the first 100 s, against 85 to 88% otherwise.
That puts over 150 s in flight, at which the plan gives up uploads. On 8 quiet cores, none failed within 200 s in three runs of the final build, whose figures equal those of two runs of the earlier one.

Uploads of one second are equally new, and a random number orders them. In that fifth run, all 8 masters were of one second.

**`RequestTimeout` at the dense site is still unconfirmed, but has a likely cause.** It hit 0.15% of the attempts in the run with lasting faults, and 86% of those in seconds 20 to 30, and earlier runs show the same
seconds, with and without a scaled minimum rate. TCP repeats a segment that was dropped at the common start after 12.6 and then 25.4 s, so a body that gets its permit between those times stalls. The kernels' counters of drops would prove it.
No master failed.

The simulation's check of the write delay now sends three tiny parts instead of one before its burst, with the same limit. By reading, a disk's rate keeps its last three commits however old they are, so one part
did not lower it, and three bodies then fitted into the delay. The seed that failed does not carry over to a later build.
