# The 48-machine site

The method and the current figures are in [docs/performance/site.md](../docs/performance/site.md).

## The largest loss on the degraded peak was not a fault

The first runs gave about 91% of the disk roofline when healthy, and 91% on the degraded peak. The
faults cost nothing measurable, so we looked for the missing 9%. `tools/site/imbalance.py` showed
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
