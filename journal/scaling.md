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
