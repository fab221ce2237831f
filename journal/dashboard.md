# A dashboard that can be trusted

## Problem

Tried against real faults, the first dashboard was wrong when it mattered. It stayed green for 2 minutes
while its node was paused. A set whose 12 disks had failed contributed zeros, so the page said
"0 unreadable". Bodies of failing PUTs counted as ingest. JavaScript and `admin status` each decided what a
bad disk is, and disagreed. Only the oldest 24 uploads were listed.

## Decisions

**One list of problems, in the command.** It is computed from the status and the nodes' reports, and the
page only colours cells by it. Health and the exit status still cover redundancy alone, because scripts
wait on them and one 503 must not stop an upgrade.

**A report is as old as its request.** A page that timed the response would call a 2-minute-old answer
fresh. That makes latency matter: with one request at a time, a 5 s report is up to 10 s old. Requests
therefore overlap. The timer runs in a worker, since browsers slow the timers of hidden tabs.

**Reports do not wait for silent members.** The member that summarizes a set waited up to 10 s for a
paused peer, which is also its caller's timeout. It is now told which members to skip, and the call
restarts when pings find another. The command likewise leaves a node that stops answering.

**Uploads come from backfill's tracker.**

| Option | Cost per poll, for 400 uploads of 1,000 parts | Outcome |
|---|---|---|
| List, then take each upload's inventory | 4.8 million part records through one node (computed) | The earlier design, and the reason for its limit of 24. A listing also fails while any set is lost |
| The same for one page, with search on the node | A sixteenth of that | Not built: it cannot sort by rate or count idle uploads |
| Ask each set's tracker | One call per set | Chosen. The tracker already examines a changing upload every 4 s |

A part's stored time is its signing time, by the client's clock and before the queue. The tracker clamps
it to the interval in which it saw the part appear.

**The nodes keep the traffic history.** In the browser it would not survive a reload, and in the command it
would be empty when an operator starts it for an incident. Each node samples its own metrics every 5 s,
so the request path gained one counter.

## Measurements

48 nodes of 12 disks on one shared machine, debug build, 400 uploads of 128 KiB parts, single requests:

| Report | All nodes up | One node paused | Size |
|---|---|---|---|
| Status | 0.4 to 2.8 s | 5.0 s, and 6.1 s with a stalled disk as well | 390 kB, or 1.27 MB with the workers |
| Uploads | 0.05 to 0.6 s | 3.1 to 6.2 s | 114 kB |

While other programs held the machine at a load average of 400 to 900 and the nodes' timers were 1.7 s late,
the uploads took 6 to 55 s with the node paused. Uploads of 1,000 parts were not measured.

## Faults found in a browser

| Seen | Cause | Change |
|---|---|---|
| With 4 dead disks, nothing said to replace them, although only that ends the outage | Any set at risk got the advice to keep every disk | If 8 disks are live and everything is readable, it says to replace them and keep the old ones |
| One bad disk made healthy ones appear as `failing`, with their paths | Their backfill workers failed, and a worker's problem had the disk's condition and path | Such a worker is `retrying`, without a path |
| After an expansion, all earlier traffic was `partial` | Each sample was compared with today's node count | A sample has the node count of its time |
| A normal restart showed unreadable objects and pointed to "Lost set" | A set with under 8 live disks had one diagnosis | It is `starting` while enough of its disks are opening or catching up without an error |
| Long keys looked equal | They were cut off at their end | They lose their middle |
| A burst of reads flattened the ingest | One axis | One axis for each |
