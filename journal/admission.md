# Who waits and who is refused

This describes the rules up to f598391. [flow-control.md](flow-control.md) has those that replaced them.

## The problem

At peak, four times more parts arrive than there are permits. A stock client tries a part three
times and then aborts its master, so every byte of that master was written for nothing. MinIO with
32 permits refuses at once, and fails 68 of 96 masters on the rig with no disk at fault.

## Options

All are settings of one binary, on the rig's `overload` 4x profile: 96 masters, 3 attempts, seeds 1
to 3, options alternating, on a virtual machine of 8 AMD EPYC cores. The roofline is 400 MB/s. A
part waits about 10 s there, so the defaults refuse nothing, and a shorter timeout or queue stands
in for a higher load.

| Queue | Order | Goodput of each run, MB/s | Masters failed | Attempts per part | Part p99, s |
|---|---|---|---|---|---|
| None (`queue_limit=0`) | | 125, 79, 124 | 89, 91, 89 | 1.5-1.6 | 6 |
| 1,024, 50 s | FIFO | 390, 389, 388 | 0 | 1.0 | 21 |
| | **Fair** | 390, 390, 391 | 0 | 1.0 | 23-24 |
| 1,024, 8 s | FIFO | 390, 391, 388 | 0 | 1.3-1.4 | 28 |
| | Fair | 391, 392, 389 | 0 | 1.6 | 25 |
| 1,024, 4 s | FIFO | 101, 56, 117 | 79, 86, 75 | 1.7-1.8 | 20 |
| | Fair | 309, 293, 310 | 32, 39, 36 | 2.0-2.1 | 19-20 |
| 80, 50 s (masters of 16 parts) | FIFO | 343, 365, 370 | 18, 13, 12 | 1.1 | 18 |
| | Fair | 376, 370, 389 | 0 | 1.2-1.3 | 20-21 |

- **Waiting is the main gain**: from 31% of the roofline to 97%. Its cost is memory. A node's peak
  RSS rose from about 300 to 420 MB, and the machine's TCP memory from 0.1 to 1.2 GB, which includes
  the clients' side of each connection.
- **The order gains nothing until requests are refused**, and it costs 3 s of part p99, because an
  upload that holds a permit lets others pass. Under mild refusal it also causes more retries than
  FIFO, since each retry that goes first makes a first attempt time out.
- **Past that point it decides whether masters finish.** FIFO keeps the disks just as busy, but with
  parts of masters that then fail.

## Slow sets

Limiting a slow set seemed to need a measure of each set's speed. It does not: a slow set is one
that accumulates permits, so equal shares suffice. The shares have to outlast a set's last request,
or the slow set takes each permit in the gap between two requests of a fast client.

The `slow-set` scenario puts 4 disks of one of 3 sets at 1 MB/s. Goodput of the other sets, relative
to before the fault, one run each:

| Permits per node | FIFO | Fair |
|---|---|---|
| 32 | 99% | 100% |
| 4 | 28% | 99% |

With 32 permits this small cluster has so many to spare that FIFO passes too.

## Far past capacity

The first version refused the request with the most attempts left, and refused new uploads when
retries waited long. In `overload-36x`, 864 clients create their uploads before any part is queued,
so no Create was refused. Refusals then spread over all uploads: 824 masters failed, and goodput was
4%.

Nodes have to agree on which uploads to give up, without messages. An upload id now contains its
creation second. Once retries fill half of the queue, refusals go to the newest upload, and retries
of the oldest go first. Two runs of the scenario then gave 61% and 96%, and the same load from the
rig's client gave 90%. The 61% run had 270 `RequestTimeout` errors, against 2 in the other; we did
not find their cause.

The 4% and those figures are not a clean comparison, because the later runs also had
`net.ipv4.tcp_mem` raised to 16 GB. With the default of 2 GB the new policy reached only 11%: twelve
full queues and their clients put 12 GB into one kernel's sockets, which then drops packets of
admitted requests. A real node has a kernel to itself and holds 0.5 GB.

Shrinking the receive buffer of a waiting request would itself drop packets, since the large window
is already advertised. So the listener's buffer shrinks while the queue is long, and connections of
the wrong size are closed after a response (`961eb6c`). Equal shares also wrote parts of uploads that
later failed, so the oldest uploads now go first when most requests will time out (`0c73c5e`).

| `overload-36x` on 32 GB, default `tcp_mem` | Share of the roofline | Masters failed, of 864 |
|---|---|---|
| Before, with clients that do not number their attempts | 48% | 564 |
| With both changes and numbered attempts | 93%, 93%, 90%, 83% | 140, 152, 171, 242 |
| The same, with the clients' send buffers at 256 KiB instead of 64 KiB | 93%, 91%, 85% | 143, 166, 217 |

We have no figures for each of the three by itself.

## Slow clients

A client that loses its permit for sending too slowly comes back as a retry, and would go first. Its
upload is therefore limited to a shared quarter of the permits. In the other direction, healthy
clients on a machine short of CPU or TCP memory got up to 208 `RequestTimeout` errors in a run, so
each further attempt may lag longer. Neither rule was measured by itself.

Two rules then interfered. Retries of slow uploads wait long for their quarter of the permits, and
retries that wait long make a node refuse new uploads. So 32 idle or trickling clients made about 100
Creates of healthy clients fail, while goodput stayed at 99.9%. Earlier runs had missed it, because
their clients did not number attempts. Those retries no longer count, and 6 of 6 runs failed no request.

## The rules in 0.2.0

### Who gets the next permit

A request waits, without a permit, until its set has 9 working disks and a short
write delay. The disks confirm that before the body is read. If they do
not, the request returns to the queue with its rank and deadline.

| Order | Requests | Limit on the delay |
|---|---|---|
| 1 | Third and later attempts, by the sum of their wait and their upload's seniority. In overload, seniority has 65% of the weight | 7 to 8.5 s |
| 2 | Second attempts, the oldest upload first | 5.5 to 7 s |
| 3 | First attempts, the earliest deadline first. In overload, the oldest upload first | 4 to 5.5 s |

A set is in overload if it would need over three queue timeouts for this node's queue times the number
of nodes. An upload's seniority is the share of the set's recent uploads that are not older.

The limit rises with the rank, so the order also holds between nodes. A node recognizes a retry
by `amz-sdk-request`, or by having refused that part. A PutObject counts as newer than every upload.

A set may hold an equal share of the permits, and all slow uploads together a quarter. Either may
hold more while it leaves as many free. While others wait, a body that falls `s3.max_body_lag` behind
`s3.min_body_rate` gets `RequestTimeout`, and its upload is slow for two minutes. A second attempt may
lag twice as long, and a later one three times. Waiting for disks never counts against a client.

### Other requests

A set must leave a quarter of a pool's permits free, and a client address an eighth. A free permit
goes to the request whose set and client hold the fewest, and a full queue refuses the newest request
of those that occupy most of it.

A GET above 64 KiB also waits, within the same 25 s, until the node's running downloads await fewer
bytes from its set than 32 MiB plus what the set delivers in 5 s. Clients take turns. A download that
has started is never refused.

The windows of all downloads share 768 MiB, of which a set leaves as much free as it holds. Windows above
8 MiB stop at 9/16 of that budget, and read-ahead at three quarters. A reader
fetches no more than its client takes in 2 s. It can always have 1.5 MiB beyond the budget, so
downloads take at most **1.5 GiB**, and half as much again while they hedge or decode. That adds to
the memory of uploads.

### Isolated nodes

A node is isolated if it reaches under half of the nodes, and no set's 8 disks are on the nodes that
it reaches. While it has requests it probes the nodes of one set every second, and so notices a
partition within about 4 s.

| Request | Answer of an isolated node |
|---|---|
| Health check | 503, so that a load balancer removes the node |
| First attempt, also of a part that already waits or has its permit | `503 ServiceUnavailable`, and the connection is closed. A new request first waits half a second for the partition to end |
| Retry | Waits for the partition to end, because the client may have no other node. At its queue timeout, counted from its arrival, a part, object or copy gets `SlowDown`, and any other request `ServiceUnavailable` |
| Any other request that already has its permit, including a part's retry | Fails when its calls to the disks time out, typically after 10 s |

A client with 3 attempts that knows only this node can thus keep its parts through a partition of
two queue timeouts, if it sends `amz-sdk-request`. Without that header, only a part that the queue
has refused counts as a retry. A part that had its permit is then refused twice, and outlasts one
queue timeout.

### Memory bound

The memory that uploads take depends on the settings, and not on the part size or the offered
load. A node receives 12 shard streams for each permit when keys spread evenly over sets. If they do
not, a disk accepts at most 4,096 streams.

| Process memory of one node | Each | With the defaults |
|---|---|---|
| Permit: frames being encoded, sent or retained by lagging streams, and the hash queue | 20 MiB | 640 MiB |
| Incoming shard stream | 2 MiB | 768 MiB |
| Disk: extents of large shards, and its backlog of stragglers | 416 MiB | 416 MiB per disk |
| `write.straggler_budget` | | 256 MiB |
| Idle buffers | | 128 MiB |
| Waiting request | 0.5 MiB | 512 MiB |
| **Total** | | **2.3 GiB, plus 416 MiB per disk: 7.7 GB with 12 disks** |

A disk that stalls or becomes very slow can take another 384 MiB until gateways drop its streams.

| Socket memory of one node | Each | With the defaults |
|---|---|---|
| Waiting or admitted request: twice `s3.receive_buffer_size` | 0.5 MiB | 528 MiB |
| Outgoing or incoming shard stream | 0.5 MiB | 384 MiB |
| Outgoing straggler: at most twice its share of the budget | | 512 MiB |
| **Total** | | **1.4 GiB** |

The first row is the worst case. While more than 192 requests wait, new connections get a receive
buffer of 32 KiB, which takes 64 KiB. The size changes when the node next accepts a connection, so
those that are established by then keep the previous size. Above 256, a connection with the full
buffer is closed after its response, and below 128 one with the small buffer is. A queue that stays
full takes 66 MiB.

Keep the second value of `net.ipv4.tcp_mem` above the socket total, summed over the nodes of a
machine. Its default is about 6% of the machine's memory. Above it the kernel drops packets, and
healthy clients can get `RequestTimeout`. Measured peaks are
below both totals.
