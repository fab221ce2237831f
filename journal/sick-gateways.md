# A sick gateway

All runs used debug builds on 32 cores that other builds and tests shared, with a load average of 80
to 240. Counts are reliable; rates and times are not. Options without figures were not built.

## Telling the load balancer

Behind HAProxy, a node that runs for 5 ms of every 305 ms still passed its health check, and parts
spent their three attempts on it.

| Option | Verdict |
|---|---|
| Fail above a fixed queue depth or delay | A standing queue is normal at peak, so all nodes would fail together |
| Compare queue depths with peers | Clients keep their connections, so depths stay equal: a starved node peaked at 248, its share of the 3,072 parts |
| One score for CPU and queue | A long queue everywhere hides a lack of CPU |
| **Compare timer lateness, and depth divided by grant rate, with 11 random peers** | Chosen. The queue counts only against a peer that has CPU time, so the relation has no cycle |

HAProxy moves only new connections, so a withdrawn node also closes each one after its response.

| Scenario | Masters failed | Health check fails after | Roofline | Load average |
|---|---|---|---|---|
| `starved-gateways-haproxy`, before | 8 of 193 | Never | 85% | About 90 |
| The same, after; 2 runs at once | 0 of 192, 0 of 192 | 4.0 s, 6.5 s | 66%, 52% | About 200 |
| The same, alone | 0 of 192 | 19.1 s | 82% | About 150 |
| `starved-gateways`, whose clients ignore the check, beside those 2 | 10 of 202 | 4.6 s | 57% | About 200 |

The times include the starved node's slow answer to the check. Two of the four miss the target of 5 s.
The cause is unknown. The starved node may be too slow to read its peers' replies within their timeout
of 3 s, or the peers' own timers may have been late on this machine. The goodput before and after needs a
comparison on an idle machine.

## One HAProxy per render machine

`leastconn` breaks ties in file order, so fresh instances all chose the first 10 nodes. A random order
per instance gives 1,000 connections a standard deviation of 4.1 around a mean of 20.8 (computed), so
some of 48 nodes miss a bound of 25%. Rotating the list by the instance number times the golden ratio
put 19 to 22 on each node, with 100 real instances.

## Downloads

| Load | Before | After | Mechanism |
|---|---|---|---|
| 256 readers at 200 kB/s | 2,380 MB; another GET refused after 25 s | 658 MB; answered at once | Memory budget; 512 permits |
| 400 readers of a set with 5 slow disks: median GET of another set | 16 to 25 s | 0.01 s | Shares of the pool |
| 400 readers of 8 MiB ranges at peak, on disks of 3 MB/s | 10.6 MB/s; 285 attempts broke or timed out | 17.0 MB/s; none did, and 801 got `SlowDown` | Read credit |

Ingest was 11.6 MB/s in both runs of the last row, so readers still take half of a set. The three
mechanisms were measured only together. The cost, in 3 alternating runs through one node, in MB/s:

| Readers | Before | After |
|---|---|---|
| 1, ranges up to 64 MiB | 1,722, 1,857, 1,812 | 1,186, 984, 1,678 |
| 64, ranges of 8 MiB | 2,779, 2,855, 3,056 | 2,785, 2,265, 3,098 |
| 64, ranges up to 64 MiB | 3,065, 2,751, 2,147 | 2,998, 4,317, 2,729 |

The single reader was slower in each pair, at no more CPU time per byte. No limit should bind for it,
so the cause is unknown and may be the machine's load.

## Resolver, log and connections

With the nodes' name removed from `/etc/hosts` for 65 s, 2 of 2 masters failed before and none after.
Using the last address only after a failed lookup would not do: a lookup that hangs outlasts the
handshake's timeout. So connections use the last address at once, and refresh it in the background.

Closing the longest idle connection does not help when all are busy, so requests leave a sixteenth
for health checks. `EMFILE` counted as an I/O error and took a disk out of service; it now counts as
a full queue.

## A dead or partly partitioned gateway

**Several dead nodes behind HAProxy.** A retry of a connection avoids only the node that has just failed, and dead nodes have the fewest connections, so the
retries alternated between two of them until their next checks. One failed connection now takes a node out. With three nodes killed at once, 4 boto3 clients
finished their masters, and HAProxy used up its retries for no connection. The keepalive for nodes without power is untested.

**A node that lacks a set which its peers reach** passed its health check, and its clients retried on their open connections.

| Option | Verdict |
|---|---|
| Relay calls and shard streams through a peer | The only one that also helps a client without another node. Not built: it adds a route to every protocol |
| Fail the health check whenever a set is unreachable | A set that is down would withdraw every node |
| **Fail it if at least half of 5 peers lack fewer sets** | Some nodes always stay. The node probes again after their answers, because a partition that ended in between withdrew it in a test |

It refuses that set's changes only 3 s later, so that the retry does not arrive before HAProxy has removed it. The AWS CLI finished a master of 1 GB with 4 of a node's 11 links
broken, and with one link of a cluster of 3 nodes broken.

The first version refused every attempt but the third. A tester showed that the CRT client, which does not number its attempts, then failed after 21 s when it had no other
node. A request that comes back now waits.
