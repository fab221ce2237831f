# 560,000 objects on one set

## Problem

The dense site has 560,000 objects on each set. A refill of 5,600 had taken 8 s, and one of 56,000 took 411 s on a busy machine. [Watches](watches-and-findings.md)
and the queue of a blank disk were bounded already.

## What grew faster than the count

| Cause | Evidence | Change |
|---|---|---|
| A finished repair was due again after 1 s, and only its check removes it. Checks run 4 at a time and repairs 64, so on a busy machine they lagged by seconds | 106,365 repairs for 56,000 objects | A task that awaits its check cannot start. 56,002 repairs; 130 s instead of 182, in one run each under a varying load |
| Each object that is written while a member is down had an entry on 11 peers. Every status, every round of repair and the gauges transferred all of them | With 28,000 such objects, status took 1.2 s and a peer 428 MB | Peers list 2,048 for each member: 0.16 s and 232 MB |
| A disk that returned got a task for every object that it had missed | By reading: 700 bytes each | Beyond 32,768, it leaves them to a pass, which waits for repair |
| The channel of changes held 1,024 registers, and one commit of copied records can have more. A missed change costs a whole pass, without the disk as a holder | By reading | It holds 1,024 commits |
| The sweep listed a prefix directory again for every 256 uploads | By reading: 9 times with 560,000 | A page ends with a prefix |

**Wrong guess:** that the repeated repairs would show on any machine. On an idle one the checks keep up, and the old build refills 56,000 objects in 39 s too.

## Objects that another member lacks

A peer's entry matters only until the member has the record itself, because its own queue then lists the object.

| Option | Result |
|---|---|
| Count the objects by their recorded holders, in the index totals | Not built. It is exact, but every report would have to subtract the listed objects from those counts, and `at-risk` would read a register for each row |
| Omit entries after 30 s, and rely on the rule that a disk which is behind is no holder | Not built. A disk that has just copied its records, and has not checked them, passes that rule |
| Let the reporter infer an omission from 2,048 entries | Not built. Deletions can remove those entries while omitted objects remain |
| **Omit, and name the members in one reserved entry. A report counts such a member only if it has confirmed its records** | Chosen. It needs no new message, and starts with cluster version 5 |

The cost: until a member that lacks over 2,048 objects has confirmed, or has finished its pass, it counts for no object at all. A peer names the member until one of its own passes has omitted nothing.
The simulation runs both bounds with a limit of 1.

## Results

`tools/rig/many_objects.py` on an idle machine with 32 CPUs, with release builds and objects of 13 KiB on tmpfs. Half of the objects were written while one node was down. Each figure is one run.

| | Before, 56,000 | 56,000 | 560,000 |
|---|---|---|---|
| PutObjects per second, second half | 1,650 | 2,220 | 1,520 |
| `status`; `at-risk`; `can-stop` during the outage | 1.2; 0.85; 0.22 s | 0.16; 0.06; 0.04 s | 0.03; 0.04; 0.03 s |
| The same when healthy | 0.03 s | 0.03 s | 0.03 s |
| From the node's return until healthy | 47 s | 47 s | 466 s |
| Peak RSS of that node; of a peer | 486; 428 MB | 379; 232 MB | 499; 372 MB |
| Refill of a blank disk | 39 s | 39 s | 401 s |
| Peak RSS of that node | 250 MB | 244 MB | 369 MB |
| Listing all, with boto3 | 7.4 s | 7.8 s | 73 s |
| Restart until healthy | 6.2 s | 5.2 s | 67 s |
| Drain | 44 s | 46 s | Not measured |
| Watches of a node | 56,257 | 56,257 | 257, after the kernel's limit of 1,048,576 for all 12 |

The refill is from a second run without an outage. The listing and the restart are from a third, with the release and a host that took CPU time. There the restarted node had 136 MB,
`admin list` and `usage` of 280,000 objects took about 2 s, and the slowest status took 0.33 s.
560,000 objects take 85 GB, because a shard fills a page and has three inodes with its manifest. A compressed RAM disk was not available.

## What remains

- Repair takes 0.7 ms per object on a blank disk, and 1.7 ms after an outage. That difference is not diagnosed. The refilling node spends 2 ms of CPU time on each object, in a flat profile:
  by reading, it makes about 35 calls, 24 of them to record the holder.
- Peak RSS is 120 to 140 MB higher with ten times the objects. Watches explain about 15 MB by calculation, and the rest is not attributed.
- Tasks whose repair fails do not stop a pass, because they may never succeed. A full disk that lacks 560,000 objects would keep 400 MB of them.
- A drain keeps about 100 bytes for each upload of its source, by reading.
- The pass after a start reads a directory, a manifest and an inode for each object. On a cold hard disk that may take hours for 560,000, during which the disk is no holder. It was not measured.

## A directory that could not be watched

An independent test started a node while an upload's directory had the wrong owner. The watch failed, the files counted again after the correction, and status missed the removal of one.
Now each listing and audit of such an upload first repeats the watch, and fails without it. Marking the whole disk as unwatched was rejected, because one bad directory would then keep it from ever counting.
The test's script passes. No test in the repository covers it, because the tests may run as root.

## Changed tests

`uploads_are_listed_in_pages` expects pages that end with a prefix. It still compares every page exactly.
