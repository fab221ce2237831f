# Scaling to 480 nodes

The question was whether anything on the path of a part grows with the cluster. The method and the
current figures are in [docs/performance/scaling.md](../docs/performance/scaling.md).

## First attempt: a collapse

480 nodes ran ten to a machine on 48 two-core machines, with disks of 120 kB/s and 64,000 parts in
flight. Goodput was 139 MB/s, 38% of what the disks allowed, and 158 of 4,013 masters failed. None
was corrupt.

The logs had 25,560 node-to-node handshakes that timed out, most of them toward 8 machines. On a
typical machine the ten nodes used 0.65 cores and the tunnelled network most of the rest. The slowest
machines had no CPU left, so their nodes looked unreachable, and with 55 nodes unreachable some sets
had no quorum. The test bed was too small, but the counters also showed waste that we could remove.

## Health checks were most of the traffic

At 48 nodes, a node that wrote 62 shards per second made 892 calls per second. Only about 60 of
them were register reads; the rest asked disks for health reports.

The first guess was that this grows with the number of sets. It does not: a gateway polls only for
parts that hold a permit, and a disk's monitor asks only its 11 peers. It was a large constant.

| Change | Calls per node and second at peak |
|---|---|
| Start | 892 |
| Gateways poll the members that lag behind a quorum, instead of every unfinished one | 674 |
| A monitor remembers its peers' median rate for 5 s, and asks sooner only if its own rate falls below 75% of that | 240 |

The first two rows are from the `large-parts` profile and the last from `scaling`; both have 4 to 5
parts per node and second. On `long-masters`, with 28 parts per second and 12 register reads for
each, the last change alone gave 920 to 736.

A longer check interval would have been simpler, but it delays the detection of a slow disk. The
remembered rate does not: a disk that slows down fails the comparison at its next check.

## Second attempt

With both changes, four nodes to a machine on 120 machines, and disks of 100 kB/s, goodput was
272 MB/s, 89% of what the disks allowed, and none of 5,586 masters failed. 48 nodes gave 90% in the
same setup. Machines, rate and code all changed at once, so the run does not say how much of the
recovery is due to the code.

## What was left as it is

- **Connections** grow from 1,269 to 3,442 per node, because the pool is per peer and a gateway
  meets each peer less often. At 480 nodes a node opens or accepts 11 connections per second, and
  its CPU use is no higher than at 48. Multiplexing all shards to a peer on one connection would cap
  the count, but one slow disk would then block its neighbours' streams.
- **Admission knows less about each set.** A gateway meets a set about every 110 s, so its hold
  times ([site.md](site.md)) are stale, which is the likely reason that a set with 3 or 4 masters ran at 0.41 MB/s at 480 nodes
  against 0.55 at 48. Also, 0.7% of parts needed a second attempt. Total goodput did not suffer in a
  run of 100 s; a longer run is the next thing to measure.
- **Listing** takes 149 ms at 480 nodes, because every page asks every set.

## The run of 0.2.0

| Nodes | Goodput per node | Create p50 | Complete p50 | Failed masters |
|---|---|---|---|---|
| 48, on 12 hosts | 0.435 MB/s | 19 s | 13 s | 0 of 514 |
| 480, on 96 hosts; 3 of 32 client hosts | 0.33 MB/s | 46 s | 4.6 s | 49 of 386 |

The second row says little about the product, and there was no budget to repeat it:

- The scripts capped each of 5,760 disks with its own command, which overloaded the hosts. They now use one.
- The bucket was then created on capped disks, and the request that set its retention timed out after 6 s.
  The failed Creates whose errors were listed all named one set, probably the bucket's home. Creates that
  meet an unfinished change of their bucket may all turn to that set. That was not examined.
- The sampled host had 2% of idle CPU time, a third of the rest went to the network tunnel, and 2 hosts were lost.

The first row is a real loss against 0.573 MB/s. A node made 1.4 checkpoints a second, and on these disks
each takes about as long as several parts. The worker that looks for unflushed versions scanned the index
every 3 to 6 s, and a scan forces a checkpoint. It now asks first whether any row could match.

| 12 nodes with 4 disks of 100 kB/s and 33 clients, side by side on a busy machine | Goodput | Create p99 |
|---|---|---|
| 0.1.0 | 2.4 MB/s | 0.7 s |
| Before | 1.6, 1.6 MB/s | 25, 25 s |
| No checkpoint for that worker | 1.9, 1.9 MB/s | 19, 17 s |

Backfill's list of open uploads still forces checkpoints, and each one is followed by 32 KiB of zeros for the
log. Scans that include the log would remove the first; that was not built.

## Figures of 0.1.0

Goodput per node at 480 nodes is 99% of that at 48. No master failed, and all read back byte-exact.

| | 12 nodes | 48 nodes | 480 nodes |
|---|---|---|---|
| Disks | 144 | 576 | 5,760 |
| Parts in flight | 1,600 | 6,400 | 64,000 |
| Masters verified | 150 | 627 | 5,586 |
| **Goodput per node** | 0.57 MB/s | 0.573 MB/s | 0.567 MB/s |
| Share of what the disks allow | 89% | 90% | 89% |
| Attempts per part | 1.000 | 1.000 | 1.007 |
| Time per GB, p99 over p50 | 1.7 | 1.8 | 2.1 |
| **Per node at peak** | | | |
| CPU cores | 0.18 | 0.17 | 0.15 |
| Resident memory | 179 MB | 187 MB | 97 MB † |
| Node-to-node calls per second | 203 | 240 | 238 |
| Node-to-node connections | 788 | 1,269 | 3,442 |
| New connections per second | 0.2 | 2.3 | 11 |
| **Per node, idle and empty** | | | |
| CPU, share of a core | 0.8% | 0.7% | 0.8% |
| Resident memory | 27 MB | 29 MB | 26 MB † |
| Background calls per second | 6.8 | 6.7 | 6.8 |
| Node-to-node connections | 22 | 88 | 296 |
| **Whole cluster** | | | |
| First page of a listing, idle (keys returned) | 15 ms (150) | 27 ms (627) | 149 ms (1,000) |
| `barrow admin status` at peak | 0.6 s | 0.8 s | 6.7 s |

† The 480-node run used an earlier build, so its memory is not comparable with the other columns.

### What grows

- **Connections at peak.** Any node writes to any set, so a busy node has connections to all others.
  It pools at most 4,096 idle ones, and closes each after 45 s without use. The busiest of the 480
  nodes had 4,447 open descriptors.
- **Listing and status**, which ask every set. Neither is on the path of an upload or a GET.

### Method

The `scaling` profile of tools/site: parts of 128 KiB, masters of 16
to 96 parts, 12 disks of 100 kB/s per node, and 400 clients per 48 nodes. A shard of 16 KiB occupies
20 KiB, so the disks allow 0.64 MB/s per node, 80% of their nominal roofline. A node takes 4.4 parts
per second, about half the rate of a full-size site at peak. The run therefore tests the number of
requests, connections and queues, not the byte rate.

Nodes ran four to a machine on 3, 12 and 120 virtual machines with 2 vCPUs and 8 GB, whose network
is tunnelled through those vCPUs. Processor speed differs by up to a factor of 2 between machines.
Each column is one run of 100 s, measured from 40 s; per-node figures are means over the nodes.

## The run of 0.5.0

The question: the run of 0.2.0 failed masters at 480 nodes, and could not tell the product from its overloaded hosts. One machine cannot run 480 nodes under load. Do masters still fail, and does a node keep the goodput of 48 nodes?

Each column is one run of 8899e1fd. The larger one had 96 hosts with 4 vCPUs, which were idle for 30% of the time, and the smaller one 12 hosts with 3.

| | 48 nodes | 480 nodes |
|---|---|---|
| Failed masters | 0 of 597 | 0 of 5,970 |
| Goodput per node | 0.591 MB/s | 0.567 MB/s |
| Create: typical; slowest 1% | 2.2 s; 5.2 s | 2.3 s; 16 s |
| Complete | 2.7 s; 12 s | 3.7 s; 13 s |
| Calls that a node makes each second | 410 | 700 |
| Of those, reports of a gateway's load | 47 | 300 |
| A node's connections; memory; cores | 1,100; 180 MB; 0.21 | 3,300; 230 MB; 0.24 |

A shard of 16 KiB is written as 20 KiB with its footer, so these disks allow 0.64 MB/s per node. The loss of 0.2.0 is gone, and both sizes equal 0.1.0.

**The larger run is flawed.** The client host that prepares the bucket had not set its default retention by the start, 110 s after the nodes' launch. It sent no load, so the run had 31 of 32 client hosts. We did not keep the log that would show whether
the format was slow or that request failed. At 48 saturated nodes, the same request took 0.3 to 0.7 s.
