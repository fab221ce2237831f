# One quantity for flow control

## The problem

Admission, stragglers and disk health had 42 rules, each added for one scenario. On 24 random cases
(`barrow bench sweep --seed 1 --count 24`, 1806e60) they gave a median of 79% of the roofline, and 83
masters failed. [admission.md](admission.md), [stragglers.md](stragglers.md) and
[disk-health.md](disk-health.md) describe those rules. f598391 still has them and their switches.

All cluster figures below are single runs on a machine of 32 cores that other work kept at a load
average of 60 to 900. **They need repeating on an idle machine.** Seed 3 gave 51% at a load of 900
and 93% at 300, with the same binary.

## The design

Each disk reports its *write delay*: the bytes ahead of a new shard, divided by the rate at which
shards became durable while one was waiting. It is measured outside the writer, so latency, fsyncs
and reads all count. Admission limits the delay, and the lag behind the median decides which uploads
skip a slow disk.

| Option | Outcome |
|---|---|
| A window per gateway and set | Rejected on paper. One part from each of 48 gateways is 384 s for a disk of 1 MB/s |
| One member grants credit for the set | Rejected on paper. It needs an election, and a call per part |
| **Gateways predict the delay, and the disks confirm it at Open** | No new message. A wrong prediction costs one Open |

## Rules and their gains

The model in `crates/admission/tests/overload.rs`, with one rule off at a time and before rule 4
used an upload's age. A cell is the share of disk time in completed masters, and the failed masters.

| Rule that is off | 12 clients, 100 s in flight | 96, 100 s | 16, 250 s | 96, 200 s | 96, 600 s | 96, queues of 64 |
|---|---|---|---|---|---|---|
| None | 100%, 0 | 100%, 0 | 62% | 90% | 86% | 94% |
| 1. Limit on the delay | 0%, 24 | 89%, 0 | 0% | 0% | 0% | 65% |
| 2. Retries first | 41%, 18 | 56%, 133 | 5% | 39% | 16% | 8% |
| 3. Oldest upload among retries | 100%, 0 | 100%, 0 | 0% | 30% | 30% | 98% |
| 4. A higher limit for a higher rank | 96%, 1 | 99%, 4 | 49% | 75% | 69% | 98% |
| 5. Oldest upload among first attempts, under overload | 100%, 0 | 100%, 0 | 60% | 78% | 78% | 98% |
| 6. Postpone uploads from the first that failed | 100%, 0 | 100%, 0 | 73% | 81% | 79% | 46% |
| A full queue of retries refuses the newest upload: no gain, removed | 100%, 0 | 100%, 0 | 62% | 90% | 86% | 98% |

These were measured only before and after the whole change, each on the fault that it addresses:

| Rule | Fault | Before | After |
|---|---|---|---|
| 7. Wait for a quorum before the body | 8 disks for 3 s; for 30 s | 48 of 48 masters fail; not run | 0; 0 |
| 8. A slow disk keeps a share of the uploads | One disk adds 2 s; one runs at 65% | 3 to 6 MB/s; 14.6 | 21.4; 21.0 of 24 |
| 9. Repeat what fails with `EIO` | 1 dead disk, 3 with 2% errors | 194 of 195 fail | 0 of 48 |
| 10. Only the newest upload is refused for space | Room for 16 of 24 masters | 0 complete | 15 |
| 11. Rebuilds for a quorum get 64 MiB in flight | `drift-slow-disk`, Complete p99 | 49 s, at 48% of the roofline | **24 s, at 35%** |

Kept with their earlier measurements: the long queue (12), a share of the permits per set (13),
finishing stragglers in the background (14), and Complete's wait for them (15).

**Without a gain of their own:** the refusal history, which the model cannot show because its retries
go to random nodes; the minimum body rate with its quarter of the permits; dropping streams after 20 s
or for budget; skipping late nodes; and postponing backfill while the set is saturated. Isolation,
small receive buffers and the I/O queue's window are unchanged.

## What failed

- **Retries and age alone** gave 57 to 79% under overload. Third attempts of uploads that were going to
  fail outranked first attempts of older ones, hence rule 6. Postponing before a third attempt timed
  out failed 26 masters at 100 s in flight.
- **The node whose part had just finished took the free capacity.** With 3 dead disks, one at 1 MB/s
  and 16 masters, 4 completed where 9 fit. A limit that rises with the upload's age gave 5, because
  the delay fell in steps of a whole shard. Counting the progress of the oldest shard gave 8, and
  6.7 of 8 MB/s; the earlier rules gave 0.
- **Retrying only in the register database** left Complete failing: checking 200 shards takes 300
  operations. The retry is now under all file operations except fsync, rename, remove and mkdir.
- **Refusing the newest upload** at first refused the next one too, because an aborted upload keeps
  its space for 15 s.

## Hedging

Write hedging was removed with the other rules, because it covers only shards of up to 2 MiB and so
never runs with parts of 64 MiB. It was restored without its switch: it has a measured gain of 10 to 12
points on `straggle` and `degraded-peak`, which are at 96% and 95% with it. On `hdd` with parts of 8 MiB it
gains nothing (68.5% with it and 68.7% without, one run each), because that model has no stragglers. Remove
it if only those figures count.

## What remains

18 of the 24 seeds ran again on an early build. Their median rose from 76% to 88%, 7 stayed under 85%,
and 16 masters failed, in two seeds. 23 new seeds at a load of about 700 gave a median of 69%, and
no failed master. Three of them, at 65%, 74% and 75%, gave 87%, 90% and 98% on the final build at a
lower load. Seeds 2001 to 2006 gave 81 to 96% on that build, and 6 masters failed at 87 s in flight.
On idle machines, [102 new seeds](../docs/performance/sweep.md) gave a median of 91%, `slow-set` 99%
instead of 88%, and `drift-slow-disk` 15 s at 53%.

- **Moving faults** give 32 to 74%. After the fourth disk, each missed shard costs 9 transfers, and
  Complete takes 30 to 90 s. The roofline also lets a disk with high latency have 384 writes in
  progress, where its I/O queue allows 32.
- **A restart loses the disk's queue** of 4 to 8 s, and repair then takes its 12%.
- **Under overload, surviving parts use their third attempt**, so one failed stream ends a master. Two
  cases in which parts failed with 500 gave 13% and 16%; the other overload cases gave 75% and 88%.
  [Standby streams](#last-attempts) came later.

## Hard disks

The rules were developed on disks that commit shard by shard. On `hdd-degraded`, group commit and
readers made the rates of healthy disks swing by more than 13%. One run called them slow 16 times, and
Complete spent 17 s on rebuilds. A disk that commits in groups must now also have lost time, in
proportion to the group interval. Single runs:

| Lost time that makes a disk slow | Healthy disks called slow | Complete p50 | Ingest |
|---|---|---|---|
| None | 16 | 17 s | 48% |
| **Half an interval** | 1 | 2.4 s | 59% |
| A whole interval | 1 | 3.5 s | 61% |

The last two do not differ by more than the noise, and half an interval finds a slow disk sooner. Ingest
was 77% before admission used the write delay, but readers then got 2% instead of 9%.

## Scenario figures of 0.1.0

Current rows, marked ‡, are kept for comparison.

```sh
barrow bench scenario NAME
```

Each scenario runs 12 nodes on one machine with default settings, except a lower minimum part size.
Clients have 3 attempts. Unless a row says otherwise, disks are capped at 10 MB/s, parts have 1 MiB,
and 96 clients keep four times more parts in flight than there are permits, so a part takes about
20 s. "Before" is the steady state of the same run before the fault.

Every completed master read back byte-exact. No master failed, except in `overload-36x` and
`starved-gateways`. Bold figures miss their target.

A figure is from one run, and a range from three, on 8-vCPU AMD EPYC virtual machines with 32 GB.
Rows marked † ran on a shared one with 32 vCPUs and 125 GB. Rows marked ‡ were measured with release 0.2.0,
and the others with 0.1.0. The sweep has random faults.

### Drift

8 masters of 3,000 parts of 128 KiB, on disks of 5 MB/s. Each master was also read from 8 of its
recorded holders, with the other nodes killed. At this part size the shard format allows 80% of the
disk roofline.

| Scenario | Fault | Fewest holders | Complete p99 | Share of the roofline |
|---|---|---|---|---|
| `drift-3` ‡ | 3% of shard writes are delayed by 2 s | 12 | 2.0 s (target 3 s) | 78% |
| `drift-10` | 10% are | 12 | 1.78 s | 67% |
| `drift-slow-disk` ‡ | Each disk in turn runs at 100 kB/s | 9 | **15 s** (target 10 s) | 53% |
| `drift-restarts` | Each node in turn is killed and restarted | 9 | 9.5 s | 61% |

In the last two every disk misses parts, so Complete rebuilds shards before it answers.

### Permit exhaustion and failures at peak

| Scenario | Fault | Result | Target |
|---|---|---|---|
| `slow-set` ‡ | 4 disks of one of 3 sets run at 1 MB/s | Other sets keep 99% of before; the slow set completes its masters at 19 MB/s | 90% |
| `trickling-clients` † ‡ | 512 more connections send 1 kB/s | Other clients keep 96% | 90% |
| `idle-clients` ‡ | 512 go idle in mid-body | 98% | 90% |
| `vanishing-clients` | 512 disconnect in mid-body | 99.9% | 90% |
| `stalled-disk` | One of a node's 2 disks stalls | Goodput 100%, the other disk 100%. Any node stays within 333 MB, 103 threads and 1,361 descriptors | 90%, bounded |
| `paused-node` | SIGSTOP | Goodput 100%. Any node stays within 198 MB, 40 threads and 1,031 descriptors | 90%, bounded |
| `killed-node` ‡ | SIGKILL | Part p99 through the other nodes is 101% of before | at most 120% |
| `rolling-restart` ‡ | SIGTERM and restart of each node; half the part size and bandwidth | 258 s for 12 nodes, at 88% of the roofline | no master fails |
| `rolling-restart --scale 2` † | The same at the full part size and bandwidth | 314 s, at 87% | no master fails |
| `recovery` ‡ | 5 disks run at 1 MB/s for 20 s | Goodput is back at 90% after 5 s, and then at 97% | 10 s |

### Skew and overload

In `skew`, 3 nodes get three quarters of the requests, and range reads follow a Zipf distribution.
The busiest node's queue fills to its limit of 1,024, and its health check answers 503.

| Request | Part | Complete | Range read | Abort | Health check |
|---|---|---|---|---|---|
| p99 ‡ | 44 s | 0.79 s | 0.48 s | 0.02 s | under 0.01 s |

| Scenario | Parts in flight | Masters failed | Share of the roofline (target 90%) |
|---|---|---|---|
| `overload-12x` ‡ | 4,608 | 0 of 288 | 92% |
| `overload-36x`, 3 runs | 13,824 | 143, 166 and 217 of 864 | 93%, 91% and **85%** |

At 36 times the permits the queues overflow, and the nodes refuse the newest uploads so that the
others finish. Here 12 nodes and all clients share one kernel's TCP memory (`net.ipv4.tcp_mem`),
which can run out. 248 attempts of `overload-12x`, and up to 103 of `overload-36x`, ended
with `RequestTimeout`.

### Gateways that stay in the clients' rotation

| Scenario | Fault | Result |
|---|---|---|
| `starved-gateways-70` ‡ | 2 nodes get 70% of the CPU time that they need, and a third is dead | 89% of the roofline |
| `starved-gateways-50` | The same with 50%, which fills their queues | 89% of the roofline; part p99 55 s |
| `starved-gateways`, 3 runs | The same, but the 2 nodes run for only 5 ms of every 305 ms | **43 of 226, 49 of 234 and 84 of 272 masters fail** (target 0); 60-74% of the roofline |
| `starved-gateways-haproxy` † ‡, 3 runs on a busy machine | The same behind HAProxy | No master fails; 52-82% of the roofline. The health check fails after 4.0, **6.5 and 19 s** (target 5 s) |
| `isolated-gateways` ‡ | 2 nodes are cut off from their peers for 30 s, but not from 24 clients | **87%** and 90% of before in 2 runs (target 90%) |

The first four have 192 clients and parts of 256 KiB, for which the shard format allows 89%.
In `starved-gateways` a master fails when the 3 attempts of a part reach the 3 faulty nodes: the
starved ones lack the CPU time even for retries.

### Extreme part sizes and disk speeds

3% of shard writes straggle, one disk runs at 1 MB/s and one is dead.

| Scenario | Parts | Disks | Goodput (target 90%) |
|---|---|---|---|
| `small-parts` ‡ | 64 KiB | 5 MB/s | **64%** of the roofline. A shard of 8 KiB occupies 12 KiB, so the disks are 96% busy |
| `slow-disks` ‡ | 8 MiB | 5 MB/s | 95% |
| `large-parts` † | 64 MiB | 50 MB/s | 99% |
| `fast-disks` † | 8 MiB | uncapped tmpfs | **84%**, 93% and 101% of a run without faults, in 3 runs of a few seconds; their steady rates were 150%, 172% and **81%** |

`fast-disks` is bound by CPU and needs an otherwise idle machine.

## Rig figures of 0.1.0

Only the `overload` rows and the figures marked † are of 0.1.0.

| Profile | Goodput of each run, MB/s | Median, of the roofline | Target | Most attempts per part | Median read, MB/s |
|---|---|---|---|---|---|
| `healthy` | 389, 387 | **96.9%** | 97%, missed | 1.00 | 569 |
| `straggle` | 383, 383, 380 | **95.7%** | 92% | 1.00 | 576 |
| `trickle` | 384 | **96.0%** | 95% | 1.00 | 512 |
| `degraded-peak` | 380, 379, 380 | **95.0%** | 90% | 1.00 | 468 |
| `overload` 4x | 385, 392, 386 | **96.5%** | 95% | 1.00 | 569 |
| `overload` 12x | 396, 395, 396 | **98.9%** | 95% | 1.07 | 578 |

In `straggle`, 3% of shard writes take 2 to 5 s longer. In `trickle`, one disk runs at 1 MB/s.
`degraded-peak` has both faults and a dead disk, with 4 times more parts in flight than permits.
No shard was dropped or rebuilt in `healthy`, `straggle` or `overload` †.

| Profile | Part p99, s | Complete p99, s | Masters by holders at publication | Peak RSS of a node, MB | TCP memory per node, MB |
|---|---|---|---|---|---|
| `healthy` | 5.3 | 0.8 | 108 with 12 † | 522 | 7 † |
| `straggle` | 5.0 | 1.3 | 98 with 12, 8 with 11, 2 with 10 † | 554 | 8 † |
| `trickle` | 5.4 | 0.4 | 108 with 11 † | 518 | 10 † |
| `degraded-peak` | 22.1 | 1.3 | 283 with 10, 5 with 9 † | 405 | 91 † |
| `overload` 4x | 23.9 | 0.6 | 288 with 12 † | 411 | 94 † |
| `overload` 12x | 58.8 | 0.05 | 864 with 12 | 421 | 270 |

Latencies are medians over the runs, and memory figures are maxima. TCP memory is a twelfth of the
machine's total, sampled once a second, and includes the clients' sockets. Both are within the
memory bound. A disk that finishes its stragglers after publication
becomes a holder then.

AMD EPYC virtual machines. The `overload` rows are from commit 60302f1 and figures marked † from
c2e3de5, both of release 0.1.0. The others are from 0130114.

| Profiles | Machine |
|---|---|
| All but `overload` 12x | 8 cores and 32 GB, shared by nodes and load (`--server-cpus 0-7 --load-cpus 0-7`). Each machine first had one warm-up run, which was up to 10 points lower. |
| `overload` 12x | 16 of 32 cores and 125 GB, with 12 cores for the nodes. |

## Starved sets

The figures from here on come from release builds on the same machine, at a load average of 100 to 900.

`placement-wave` had fallen from 69% to 58%. The guesses were placement's new load signal and the missing
hedges. Goodput per set and 10 s showed something else: 5 of 24 sets ran at 0 to 47% for 50 s, with 7 to 9
masters each. A set counted as overloaded when its queue was long for its recent grants, and the rank of
such a request was `Some(age)`, which sorts behind the `None` of every other set. So a set that fell behind
once got nothing until its requests returned as retries. The model has one set, and could not show it.

| Build | Goodput | Set with the most bytes | `SlowDown` | Most masters on a set |
|---|---|---|---|---|
| Before | 54, 65% | 88, 85% | 455, 637 | 10, 12 |
| **Overload from the disks' rate; one urgency for all sets** | 67, 75, 66, 65% | 95, 97, 97, 96% | 0 | 10, 9, 9, 9 |
| Also: rates within 40% count as equal in placement | 61% | 94% | | 12 |
| Also: an I/O window of 0.25 s | 61% | 96% | | 10 |

Goodput varies with the sizes that share a set, so the third column is the one to compare. The short window cut
Create's median from 5.1 to 1.8 s and Complete's from 3.9 to 1.6 s, but Create took 0.3 s in a run without it
when the CPUs were free. It was not kept: it acts only below 16 MB/s, and would limit disks with high latency.

`placement-steady` then still had a p99 time per GB of 2.4 times the median, because Create and Complete took
6 s of a short master. Whenever anti-entropy met a change in progress, listing the versions forced a checkpoint,
and the next change had to extend the log behind the queued shards. The listing now reads the log instead:

| One run each; the first at a higher load | Goodput | Create, Complete p50 | p99 over the median | For 56 parts or more |
|---|---|---|---|---|
| Before | 91.5% | 6.4 s, 5.9 s | 2.42 | 1.35 |
| **No checkpoint for anti-entropy** | 92.4% | 3.1 s, 3.0 s | 1.82 | 1.24 |

Three runs of 40 s on one set showed no difference in the number of checkpoints, which index scans force too.
Each Complete also costs its set about 0.4 s, probably for the 32 footers that it reads of parts below 8 MiB.

## The order of retries

Seeds 5018, 5077 and 5083 failed with `SlowDown`. Their goodput is 80 to 90% of the roofline, so their parts
in flight really take 110 to 120 s. With third attempts in the order of their uploads' age, the newest upload
fails from 110 s, although three attempts last 150 s. Means of 6 to 12 seeds of the model, with 16 clients:

| Order | Failed at 120 s | 256 s, one master each | 250 s, endless masters | 250 s, masters of 64 parts |
|---|---|---|---|---|
| Before | 4.2 | 75% | 86% | 41% |
| Retries by deadline, until overload or a refused third attempt | 0 | 18% | 67% | 27% |
| Retries by wait and seniority in equal parts; no overload state | 0 | 70% | 76% | 43% |
| The same without rule 6 | 0 | 70% | 75% | 70% |
| Overload from the disks' rate at 2 timeouts, without rule 6 | 2.8 | 77% | 87% | 75% |
| At 3 timeouts, with rule 6 | 0 | 75% | 92% | 48% |
| At 3 timeouts, without it | 0 | 75% | 87% | 75% |
| The same; in overload, third attempts by seniority alone | 2.0 | 69% | 88% | 81% |
| The same, with hysteresis from 3.5 to 1 timeouts | 5.5 | 72% | 89% | 82% |
| **The same; in overload, 65% seniority** | 0.8 | 78% | 89% | 79% |

Rule 6 had been measured only with endless masters. Once the older uploads end, all that remain are postponed
and have the same limit, so the nodes disagree on which to finish. It is removed; a30ced1 is the commit. The
65% keeps 96 clients with 600 s in flight at 90%; 48 clients had 78% with equal parts. Three dead disks and one of 1 MB/s,
with 16 masters, went from 74% to 88, 94 and 95% on a cluster.

A node also forgot a grant after 100 ms, whether or not the disks had seen its Open. That is the likely cause
of the one run in which a test saw 9 permits in use instead of 5 to 8: a unit test shows the surplus grants, but the cluster
run was not reproduced. Parts now count until they are open. A body that then takes over 1 s to arrive still stops counting.

## Last attempts

The guess for seeds 5095 and 5016 was that the disk with errors needed a second write. The logs showed that it
was mostly out of service, because its register database failed, and three other causes:

1. A part that skips slow and absent disks has no spare stream when another disk dies.
2. A disk that starts during an attempt voids the earlier commit replies, which left 4 to 6 of 9.
3. A Complete that rebuilds shards outlasts several gaps in the quorum, and each cost an attempt.

| Failed masters, and share of the roofline | 5016 | 5018 | 5083 | 5095 |
|---|---|---|---|---|
| Before | 36, 62% | 2, 80% | 49, 78% | 260, 0% |
| Standby streams for retries, at a load of 500 | | | 45, 81% | |
| Also: voided commits are requested again, and retries go by wait and seniority | 0, 76% | 0, 89% | 0, 100% | 184, 12%; 131, 28% |
| Also: Complete resumes after a gap, and the other changes on this page | 0, 90% | 0, 89% | 0, 116% | 41, 37% |

The three changes of the third row were not measured separately. Not built:

- **Sending a retry to the slow disks at once** would lengthen the queue of a slow disk that a quorum needs.
- **Rewriting a shard after a failed fsync** does not help a disk that is out of service.
- **Rebuilding the ninth shard** needs 8 commits, which a replacement does not have while it stages.

In 5095 a dead disk moves every 7 s, and the disk with 0.19 s of latency did not catch up within 50 s after
its turn. The set thus has 8 disks for a second at each move, and a part that loses two streams still fails.
Seed 5077 failed no master before or after. The new seeds 6001 to 6008 failed none of 734, at 69 to 97% of the
roofline and 92% in the median; all but the last two ran before Complete resumed.

## A cold start

At the assumed 1 MB/s, one shard of a 64 MiB part exceeds the delay limit. With 32 such parts and disks of
50 MB/s, the first round took 6.4 and 6.6 s, and a second one 5.7 s. Assuming one shard per second admits 5
parts, and the first round takes 5.7 s twice. They take 42 s on a disk of 1 MB/s, within a client's timeout.
By calculation that is 2 of the 5 points that `hdd` had lost. The rig itself could not confirm it, because
the CPUs had no idle time: 60, 68, 70 and 79% with the change, and 71, 72, 76 and 79% without.
With 11 to 15% of the CPUs idle it gave 74 and 76%, so the rest of that loss is not explained.

## Scenario figures that 0.5.0 did not repeat

The manual's `slow-set`, `trickling-clients`, `idle-clients`, `skew` and `overload-12x` are of an optimized debug build. At a load average of 330, `drift-3` reached only 59%, and `drift-slow-disk` 49% with 11 holders.
The following are single runs of earlier builds, which the manual no longer shows.

| Scenario | Result |
|---|---|
| `starved-gateways-70` | 89%, all that its parts of 256 KiB allow |
| `starved-gateways-haproxy`, 3 runs | 52 to 82%. The health check of the starved nodes failed after 4.0, 6.5 and 19 s, against a target of 5 s |
| `placement-steady` | 92.4% against a target of 97%, and 82.7% with the hash. The p99 time per GB was 1.8 times the median, 1.24 times from 56 parts, and 3.5 times with the hash |
| `placement-wave`, 4 runs | 65 to 75% against 70%, and 49 and 58% with the hash |
| `placement-mixed` | 92.5% against 95% |
| `placement-filling` | 96.3 and 97.4% of the usable space at the first refusal |
| `expansion` | The new set was active after 4.8 s, and goodput rose 1.94 times in the first minute |
