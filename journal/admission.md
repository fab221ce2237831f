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
