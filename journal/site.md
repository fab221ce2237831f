# The 48-machine site

The method and the current figures are in [docs/performance/site.md](../docs/performance/site.md).

## The largest loss on the degraded peak was not a fault

The first runs gave about 91% of the disk roofline when healthy, and 91% on the degraded peak. The
faults cost nothing measurable, so we looked for the missing 9%. The report of `tools/site` showed
that a set's goodput was proportional to its masters, up to about 6, although one master's 16 parts
are enough to keep a set busy. The parts of a lightly loaded set waited 16 s for a permit like all
others, while its disks were idle. Fair sharing of permits did not help: with 48 sets and 32
permits, nearly every set holds 0 or 1, so the order was in effect FIFO.

A run on 48 machines takes 4 minutes, and its result varies by about 2 points with the placement of
the masters. So we compared policies in a throwaway queueing model: 48 gateways with the real
permit rules, 48 FIFO sets, and 400 clients. For the existing policy it predicted 90.4%.

| Policy | First 100 s | Long run, full-size timing | p99 time per GB, long run | Parts that time out |
|---|---|---|---|---|
| Fewest permits, then arrival | 90.4% | 85.0% | 1.00 | 0.03% |
| Ties go to the shortest queue † | 91.4% | 87.1% | 0.96 | 0.02% |
| Ties go to the shortest last hold time † | 89.2% | 87.9% | 0.93 | 0.02% |
| Any set without a permit precedes urgent requests † | 93.5% | 89.7% | 1.12 | 0.93% |
| An underloaded set precedes urgent requests | 95.0% | 88.9% | 1.20 | 0.10% |
| **The same, except those in the last fifth of their timeout** | 95.0% | 87.9% | 1.12 | 0.04% |

Rows are means of 20 seeds, with a standard deviation of 1 to 2 points; † is one seed. A set is
underloaded if it holds no permit and released its last one in under half of the mean time.

Breaking ties was the first guess. It does little in the first 100 s, where the parts of busy sets
become urgent and overtake everything. The last row won because it keeps most of the gain without more
timeouts, each of which costs a client an attempt. Its price is in the tail: masters leave light sets
sooner and collect on busy ones. In the model it gains nothing with short masters of 1 MiB parts.

On the machines, with only this change between two degraded runs (MB/s per set, roofline 24):

| Masters in the set | 1 | 2 | 3-4 | 5-8 | 9-12 | Whole site |
|---|---|---|---|---|---|---|
| Before | 5.9 | 9.2 | 16.4 | 21.1 | 21.5 | about 1,035 |
| After | 12.4 | 15.8 | 21.5 | 22.5 | 22.9 | 1,039 |

One of the 16 client machines of the first run was stopped before it finished verifying. Its total is
scaled from the other 15, and its rates per set omit that machine's masters.

Light sets are 1.3 to 2 times faster. The total did not move by more than the variation between
runs, because the second run had more light sets, which is partly an effect of the change. The gain
in total goodput therefore rests on the model, not on this pair.

## Three masters failed on starved gateways

The degraded `long-masters` run failed 3 of 533 masters, while its slowest machines were out of CPU
time. The benchmark did not number its attempts, so a retry on another node waited like a first
attempt. It now sends `amz-sdk-request`, as the AWS SDKs do.

A starved node also receives shards. They wait in its sockets, where its disks' reports do not show
them, until every step takes seconds. Gateways now skip the disks of a node that keeps answering
late. On `starved-gateways-50`, with 3 runs of each build side by side:

| Build | Masters failed | Slowest part, s | Complete p50, s | Attempts that timed out |
|---|---|---|---|---|
| `671814f` | 0, 0, 0 | 72, 75, 69 | 0.89, 0.61, 0.69 | 0, 0, 17 |
| `d8a1baa`, which skips late nodes | 0, 0, 0 | 60, 68, 62 | 0.20, 0.30, 0.23 | 0, 4, 0 |

Goodput was the same, and at 70% of the CPU time nothing differed. That commit also counted Complete's
rebuild calls as late replies, and so dropped shards of a healthy disk; `fb09950` corrects it.

`starved-gateways-50` fails no master even without the rule, so it does not prove that the three failures are
fixed. We have no result from 48 machines after these changes. With 48 nodes on one machine, no master
failed, but 14 attempts of the degraded run and 2 of the healthy one got a 5xx, nearly all for lack
of a quorum in time. Register checkpoints on disks of 350 kB/s are the likely cause; we did not confirm it.

## Gateways with almost no CPU time

`starved-gateways` lets two nodes run for 5 ms of every 305 ms while a third is dead. `bfa7eae`
replaced it with the two milder variants, without a review. Restored, it fails masters in every run.

The starved nodes' own register reads timed out, and at times they took themselves for isolated. We
first suspected the number of permits, but 16, 32 and 64 failed 53, 76 and 54 masters. By arithmetic,
such a node has about 16 ms of its worker thread per second, and its peers send it about 560 register
reads per second, whose replies nobody waits for. So we omitted late members from the first round of a
read. That alone did not help. A node without work answers within the 0.5 s that ends its exclusion,
so we added hysteresis: it stays excluded until its replies have taken under 0.1 s for 2 s.

| `starved-gateways`, each run on 8 CPUs of one machine | Masters failed | Share of the roofline |
|---|---|---|
| Default | 76, 52, 79, 77 | 63-72% |
| Reads omit late members | 66 | 66% |
| Hysteresis | 114 | 49% |
| Both, in the prototype | 15, 27, 20 | 79-83% |
| Both, with 64 permits | 12 | 84% |
| Both, as `write.offload_late_nodes` | 12, 7, 26 | 78-86% |

No variant reaches zero. With both changes a starved node gets 2.3% of a core, and a third of that
goes to `recv`, probably mostly for the bodies of refused parts. Not reading them would give clients a
reset instead of `SlowDown`.

| `starved-gateways-50`, 3 runs; no master failed | Default | Both, in the prototype |
|---|---|---|
| Attempts that got `SlowDown` | 4,015-4,593 | 1,160-1,951 |
| Bytes that a starved node lacks at the end, against a healthy one | 2-3% | 6-10% |
| Complete p99 | 1.1-1.2 s | 3.6-5.4 s |
| Share of the roofline | 89% | 85-88% |

At 70% of the CPU time, goodput and stored bytes did not differ. The switch is off by default: it gives
up redundancy in the milder case, and still fails masters in the harsh one. We also could not measure
whether a busy hard disk ever answers fast enough to be used again.

## Other findings

- **Queues collect on the slowest gateways.** The benchmark gives every node the same share of the
  parts. On `long-masters` the slowest machines ran out of CPU; after 5 minutes five of them had
  queues of 400 to 1,024 while the median node had none. This is why the HAProxy example balances
  by least connections.
- **A gateway that is cut off from its peers but not from its clients** holds their parts until
  the partition ends or they time out. With masters of 16 to 48 parts, nearly every master soon had
  a part on one of two such nodes, and goodput fell from 650 to 240 MB/s within 25 s. No master failed.
  Such a node now refuses first attempts, and `isolated-gateways` keeps 93% of its goodput. Failing
  retries too would fail the masters of clients that know no other node.
- **Kernel TCP memory** distorted the first local overload scenario: 1,918 parts ended with
  `RequestTimeout` although their clients were sending, during 42 s of memory pressure in the one
  kernel of 12 nodes and all clients. Shrinking the clients' send buffers to 64 KiB hid this, but
  eased the workload after a failure, so they are back at 256 KiB. `overload-12x` then has 1,294 to
  1,749 such attempts and fails no master.
- **The injected bandwidth cap leaked** for concurrent transfers of up to 16 KiB. We noticed because
  `small-parts` reached 102% of the roofline. With an exact cap it reaches 65%.
- **`fast-disks` first compared whole runs**, and gave 57% on a busy machine. A run lasts a few
  seconds, so the scenario checks the steady rate as well as the whole run. On a busy machine that still ranged from
  52% to 132%; on reserved CPUs it was 105% to 151%, since 10 shards cost less CPU than 12.

## The site as deployed

The scripts were rewritten for TLS, HAProxy, an upload-only key and object lock. Two sites of 64 machines
ran side by side, one for the steady runs and one for the simultaneous start.

| Run | Build | Goodput | p99 time per GB over the median |
|---|---|---|---|
| Healthy | d21a860 | 96.4% | 2.12 |
| Steady | d21a860 | 93.8% | 1.59 |
| Steady | 9993d8d, after the fix of starved sets. One machine had 39% steal time, and nearly all slow Creates | 93.7% | 1.64 |
| Steady | e525cd1 | 93.7% | 1.49; 1.30 from 48 parts |
| Steady | e525cd1 and the first change of the rate below | 93.8% | 1.46; 1.29 from 48 parts |
| Random faults; operations | Just after a30ced1 | 91.7% | 1.74 |

The steady runs went 0.2.0, 0.1.0, 0.1.0, 0.2.0, 0.1.0, 0.2.0, because a build was late.

### The simultaneous start was the largest gap

The busiest set decides it. A model with exact counts gives at most 9 masters on a set and 71%, and rates
with 10% of noise give 10 or 11 and 68%. A saturated set then reaches about 93% of its roofline.

| Change, each on top of the kept ones | Masters on a set | Goodput | Kept |
|---|---|---|---|
| None, with the readers' objects uploaded before the caps | 3-17 | 42.6% | A fault of the scripts |
| None | 6-11 | 56.0% | |
| Reserve on all 12 members, and rank rates within 25% as equal | 6-13 | 49.9% | No |
| An upload stays reserved for 2 s after its first shard | 6-11 | 59.7%, without one lost client host | Yes |
| The average of a rate starts after 16 parts, with raw estimates before | 6-14 | 50.3% | Replaced by the next |
| No rate before the ninth part | 6-11 | 59.5% | Yes |
| Rates within 30% rank as equal | 7-12 | 65.5% | Yes |

Each row is one run, and the sizes that share a set move goodput by 4 points, so no single row proves its
change. The kept ones rest on logs of the choices on one machine. There a set with four parts reported 3
times its rate and took 14 masters, and sets in their first seconds differed by up to 40%. With 24 sets
and 200 clients, the last change lowered the busiest set from 12 and 13 masters to 11 and 11. The
reservation change came from reading the code, and a gain of its own is not established. Some sets still
get 11 or 12 masters, for an unknown reason. Rates within 30% were not tried on sets that really differ by that.

In the 59.5% run, and in one of 0.1.0, the next run stopped the cluster while 3 and 2 masters were still
being verified. They count as unreadable.

### Left

- **0.3% of parts get `RequestTimeout`**, in both releases. It was 1.3% while the client hosts were short of TCP
  memory. The rest may be retransmission timers that back off while a part waits; that is unconfirmed.
- **Create takes 2 s instead of 0.06 s.** Register writes wait behind shards and checkpoints on the capped
  disks. [One cause](scaling.md#the-run-of-020) was removed after these runs.
- **A node drains for as long as a part waits**, 50 s in the operations run. The restarts therefore
  overlapped, and 13 of the 46 with logs had not finished at the power loss. The run was not repeated on the final build.

## Figures of 0.1.0

48 machines with 12 disks each take a scaled-down peak from 400 clients with 16 parts in flight and
3 attempts, under default admission. Every completed master of every run read back byte-exact.

### Healthy and degraded peak

The degraded peak has 3% of shard writes delayed by 3 s, 12 disks at 1/78 of their speed (1 MB/s at
full size), 6 dead disks, one node lost, and another restarted with empty disks so that repair runs.
All runs have Zipf-distributed range reads at 2% of the roofline.

| Parts of 4 MiB, 16 to 96 per master; roofline 1,152 MB/s | Healthy | Degraded | Target |
|---|---|---|---|
| Goodput | 1,064 MB/s, **92%** of the roofline | 1,039 MB/s, **98%** of healthy | 85%; 90% |
| Masters failed | 0 of 679 | 0 of 652 | 0 |
| p99 time per GB | 726 s | 810 s, **1.12** times | 1.5 times |
| Attempts per part | 1.001 | 1.023 | |
| Complete p99 | 1.0 s | 2.4 s | |
| Range read p99 | 3.8 s | 8.1 s | |

| Parts of 512 KiB, 300 to 3,000 per master; roofline 768 MB/s | Healthy | Degraded | Target |
|---|---|---|---|
| Goodput | 654 MB/s, **85%** of the roofline | 625 MB/s, **96%** of healthy | 85%; 90% |
| Masters failed | 0 of 384 | **3 of 533** | 0 |
| p99 time per GB | 1,049 s | 1,158 s, **1.10** times | 1.5 times |
| Attempts per part | 1.000 | 1.031 | |
| Complete p99 | 1.6 s | 3.4 s | |

The second pair had 375 clients, and its degraded run 11 slow and 3 dead disks. At this part size the
shard format allows 94% of the roofline. Nodes take three times as many parts per second as at full
size, which exhausts the CPUs of the slowest machines and fills their queues.

**That degraded run misses the target of no failed master.** Its clients did not number their attempts
as the AWS SDKs do, and its build lacked the rules for late nodes and
overloaded queues. The current build has run this workload
only on one machine. Masters still fail through gateways
that get almost no CPU time. None fails when they get half of what they need,
or with all 48 nodes and 400 clients on 18 vCPUs, on tmpfs disks capped at 350 kB/s:

| One machine; parts of 64 KiB, 300 to 3,000 per master | Healthy, 120 s | Degraded, 240 s |
|---|---|---|
| Goodput; the shard format allows 90 MB/s | 88 MB/s | 84 MB/s, **95%** of healthy |
| Masters failed | 0 of 407 | 0 of 446 |
| p99 time per GB | 9,086 s | 8,819 s |
| Attempts per part | 1.000 | 1.020 |
| Complete p99 | 18 s | 24 s |

Most of those masters were completed early, at the end of the run, with a mean of 410 and 704 parts.

### Power loss and other faults under load

These runs use the `short-masters` profile. Clients have 20 attempts in the power-loss run, and never
send an acknowledged part again. The run does not establish that the 3 nodes shared a set.

| Fault | Result |
|---|---|
| Power loss on 1 node, then on 3 at once, then on all; one machine was also lost for good | All 2,283 masters completed and verified |
| Time from a node's restart until it lists the bucket, which needs every set | 2.6 to 3.9 s; 5.8 to 6.4 s after the loss of all (target 10 s) |
| The lost machine is replaced with empty disks, after the load | 544 objects are back at 12 holders after 125 s, at 93% of the new disks' bandwidth |
| In turn for 22 to 25 s: a partition and a one-way partition of 2 nodes, a paused node, 5% packet loss on a node, a machine's device throttled to 2 MiB/s; meanwhile clocks off by -10 min and +30 days | 0 of 3,376 masters failed; goodput was 72% of the roofline |
| Back to 12 holders after those faults | 46 s after the load stopped, with the caps lifted for the last 31 s. At peak, repair ran at 6 to 20 MB/s |

The node whose clock was 30 days off got no client requests, because it would reject their signatures.

### Imbalance between sets

Keys hash to sets, and masters stay longest on the busiest sets, so the imbalance grows with each
generation of masters. The runs above last for at most two generations. After 5 to 10 generations of
`short-masters` with 375 clients, a mean of 7.8 per set:

| Masters in progress on a set | 0 | 1 | 2 | 3-4 | 5-8 | 9-12 | 13-20 | 21-31 |
|---|---|---|---|---|---|---|---|---|
| Share of the time | 7% | 9% | 10% | 14% | 20% | 15% | 21% | 4% |
| MB/s, of a roofline of 16 | 0.5 | 10.4 | 12.3 | 14.9 | 15.3 | 15.4 | 15.4 | 15.4 |

Goodput is then 652 MB/s, **84.9%** of the roofline, and the p99 time per GB is 1,657 s, 3.1 times
the median. Plan with this figure. With keys chosen to give every set 8 masters (`--balance-sets`),
goodput is about 739 MB/s (96%) and the p99 is 886 s, so hashing costs 12% of the goodput and 1.9
times the p99. The balanced figures are scaled from 7 of the 8 client machines; the other was
stopped before it finished verifying.

### Hardware for 30 GB/s

No run reached 30 GB/s. The left column is measured; the others are extrapolated to 48 nodes.

| Measured | Extrapolated need per node | Suggested |
|---|---|---|
| 3.5 to 4.2 CPU seconds per GB, on loopback without TLS (cpu.md, tls.md) | 2.2 to 2.6 cores at 625 MB/s | 8 cores, for TLS, reads and repair |
| 118 MB/s of shards per disk in a model of a hard disk (journal) | 78 MB/s per disk, or 92 MB/s if 85% of the roofline is reached | 12 hard disks of 180 MB/s |
| At most 830 MB resident and 2,900 descriptors in the runs above | Bodies stream, so neither grows with the part size | 32 GB, which also sizes the kernel's TCP memory |
| Not measured on a real network | 12.5 Gbit/s in, 7.5 Gbit/s out | 25 Gbit/s |

### Method

tools/site has the commands. The nodes are virtual machines with 2 AMD
EPYC vCPUs and 8 GB, whose speed differs by up to a factor of 2; 16 more machines run the clients.
The network is tunnelled through those vCPUs, with a round trip of 2 ms. A node's 12 disks are
directories on one virtual device, capped by `barrow fault`. There is no TLS and no load balancer:
clients rotate through all nodes, the dead one included.

Each figure is from one run, measured from 40 s to its end: 100 s for the first table, and 120 s and
420 s for the second. Goodput varies by about 2 points with the random placement of the masters.
