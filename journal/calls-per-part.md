# The calls of a part

## The problem

A part took 126 calls on 24 nodes and 168 to 179 at the dense site, against a target of 60. Nobody knew which. `barrow_rpc_served_requests_total{method}` now
counts them by type, and a temporary counter by call site gave the pings their sources.

Most runs have 24 nodes, 24 sets and 276 clients on 8 cores, with a debug build. Parts have 128 KiB, and a shard takes 107 ms as at full size, so the
calls that depend on time have their real weight. The *degraded* run has a lost node, 5 disks at 1/78 of their speed, 3% stragglers and 16 readers.

| Source | Calls per part, degraded, before its change | Change |
|---|---|---|
| Reads of revocations, bucket, upload and inventories, in 6 rounds | 93 | 3 rounds with one message each, to 9 members |
| Markers | 12 | None |
| The set's queue | 2 | None |
| Pings of a part that has seen no progress for 3 s. At peak every part waits 4.5 s | 5 to 8 | With a spare stream, only after the announced delay |
| Pings of failed members, twice a second from every gateway | 4 | The interval grows to 4 s with the failure's age, while the set has a spare member |
| Pings with which a busy disk compares its rate | 5 | Every 20 s instead of 5 s, while it matches |
| Offers of hints, 5 a second from every gateway to every slow disk | 4 | None |
| Probes for isolation | 1, and 6 with few parts per node | None while other calls get replies |
| Probes of a queue's host | 0.1, and 3 with few parts per node | 400 ms after the latest reply, instead of after any 250 ms without one |
| Backfill's inventories, readers, coordinators, clocks and catch-up | 12 | None |

## The reads

| Round | Before | Now |
|---|---|---|
| Before the body | Revocations; then bucket and upload | All three |
| At its end | Inventories; the digests; then revocations | Both, beside the digests |
| After the marker | Bucket and upload; then inventories | All three |

No read was removed. Two orders had to be reconsidered:

- **The second check of the access key** needs only the end of the body, after which the client cannot prolong the request. It no longer waits for the hashes.
- **The last inventories must be the last step before the acknowledgement.** The upload's check can wait for a Complete. If it outlasts the inventories, they are read again.
  Without that, a part that was replaced meanwhile would be acknowledged after its successor.

| Option | Calls per part, healthy | CPU per part |
|---|---|---|
| Concurrent reads in separate messages | 125, 122 | 29.1, 28.9 ms |
| One message per disk | 68, 69 | 29.6, 28.4 ms |
| **That to 9 members, and to the others after 100 ms** | 60, 60 | 28.1, 27.3 ms |
| A typed message for each round | Not built. It needs a second copy of each read's quorum and retry rules, as its fallback | |
| Caching the upload's settings instead of the first round | Not built. With 36 gateways, one rarely sees an upload twice in a row, and an aborted upload would be noticed only after its body | |
| Reading the upload with the marker's reply | Not built. The read must begin after 9 markers, or a Complete can miss an acknowledged part | |

**Halving the calls saved only about 5% of the CPU time**, and combining them alone nothing. We had expected a third. The transport already sends the calls that are queued together in one system call, so a message costs
little beyond its round. What a part gains is three fewer round trips, and a quarter fewer reads. The 100 ms are paid only when two of the 9 members fail
before the gateway knows.

## Connections

A node of the dense site opened 15 connections a second, with 3,700 open. The streams to each peer vary by chance, and the pool closed a connection after 45 s without use, so each later peak opened
it again. The timeout is now 5 minutes. A refused Open also closes the connections whose reply was still unread.

## Results

Each row is one run. Its connections are from 45 s after the start, while the pools still grow.

| Run | Calls per part | Opens per part | New connections per node | CPU per part |
|---|---|---|---|---|
| Healthy, 24 sets | 51, from about 124 | 1.00 | 1.5/s | 24.6 ms |
| Degraded, 24 sets | 67, from about 140 | 1.00 | 0.7/s | 28.3 ms |
| Healthy, 4 sets on the same 24 nodes, after 12 s | 68 | 1.00 | 1.6/s | 40.2 ms |
| The dense site with its faults, before the hedged reads and the fewer pings | 99, from 168 to 179 | 1.01 | 1.4/s, from 15 | |

The earlier figure of the degraded run is the sum of its reads. With 4 sets a node has only 1.6 parts a second, so its fixed calls and CPU time weigh six times as much: the probes
of hosts, the clocks and the cluster records. More sets thus do not raise the cost of a part, but the two differ by more than 10%.

## Release builds, and what stands in the way

| Run | Calls per part | Opens per part | New connections of a node each second |
|---|---|---|---|
| Healthy, 24 sets | 51 to 53 | 1.00 | 4.0, 0.84, 0.45 and 0.23 in successive periods of 45 s |
| Degraded, 24 sets | **67** | 1.04 | 0.3 after 65 s |
| The dense site with lasting faults, seconds 85 to 170 | **72** | 1.03 | **1.9** |
| `scaling` with 48 nodes, seconds 50 to 100 | **94** | 1.00 | 0.8 |
| The same with 480 nodes | **167** | **1.29** | **8.0** |

Opens are shard streams over 12, so they include the streams of hints and standby members. **The new connections are the pools' first growth**, and halve every 45 s on 24 nodes. No run of a site lasted long enough to show its end.

A temporary counter by call site divided the 67 calls of the degraded run:

| Source | Calls per part | What fewer would cost |
|---|---|---|
| Three rounds of reads | 29.3 | Each round is needed for a promise. 2.3 go to failed or slow members |
| Markers, and the set's queue | 14.0 | |
| Pings of members whose shard is late, or that are slow or failed | 5.8 | A stall or a recovery is noticed later |
| Pings with which disks compare their rates, and coordinators their reach | 3.6 | The same |
| Offers of hints | 1.9 | Holders return later |
| Backfill | 2.5 | The same |
| Readers, who are not parts | About 4 | |
| Coordinators, catch-up, clocks and cluster records, which depend on time | About 5 | |

**A part itself needs 43 calls.** The other 24 watch faults, restore holders or belong to other work. By arithmetic, sparing the failed members and halving every ping gives 60. That would double the time in which a stalled
disk holds up writes, for under 1% of the CPU time, since halving all calls had saved 5%. We did not do it.

**On 480 nodes, 69 of the 167 calls are probes between a gateway and a queue's host.** Two of those nodes rarely have other traffic, so both probe every 400 ms while a part waits. That is 300 calls a second
for each node, and does not grow beyond about 5 for each second that a part waits. It buys the move to another host within a second. A longer interval on large clusters would remove most, and was not built.
