# Metadata

## Problem

Any 8 disks that hold an object must serve it with everything else gone. That excludes a separate
metadata service. Raft per set would need 9 voters and assumes that disks never roll back. So each key
has a CASPaxos register on its set's disks. An earlier draft had one per part; a model showed two
livelocks, and its 4 to 6 fsyncs per shard would by estimate use all of a hard disk. None of those
three was built. [model-checks.md](model-checks.md) has the corrections to the protocol.

Figures are from 12 nodes on one 8-core AMD EPYC VM, on tmpfs.

## Rounds

A PutObject changes its key twice, which is four phases in plain CASPaxos. Ballots got a third field,
`step`, so a node that has just committed sends its next change without a prepare phase: three phases.
The acceptor needs no extra rule. The cost is that such a change is sent before 9 disks have been
seen, so it can end in 500 where a prepare phase would give 503. Rounds are continued for 1 s only.

Two further savings were rejected on paper. A first write without a prepare phase, as in Fast Paxos,
leaves recovery with a tie of 4 against 4 once 4 disks may lose state. Promises kept only in memory
are lost by all 12 disks in a power failure.

## Storage

The first version committed every batch to redb. `perf` showed the disk threads with 55% of the busy
CPU during 4 KiB PutObjects, and 1 ms of latency per file operation added 23 ms to one of them.
`tools/rig/run.py --profile small --variant 4KiB` with 100 objects per client and 7 server cores,
three alternating runs:

| Version | PUT/s | CPU ms per PUT | GET/s |
|---|---|---|---|
| MinIO | 454, 561, 646 | 14.3, 11.9, 10.5 | 785, 1,030, 1,040 |
| redb with group commit | 873, 807, 1,001 | 7.7, 8.0, 6.7 | 3,532, 2,843, 4,005 |
| **Write-ahead log and memory table** | 1,109, 1,049, 1,387 | 6.0, 6.1, 4.7 | 3,296, 2,971, 3,505 |

The two builds also differ in other commits of the same hour. GETs of distinct keys gained nothing,
since they miss the cache; GETs of one hot key doubled (below).

- The log's first version had a safety bug. A checkpoint evicted the logged registers from the read
  cache, but not those of its own batch. Its random test used 3 registers, which were always logged.
  The simulation found it within minutes, as 4 of 60 seeds that never converged. The figures above
  are from the build before that fix, which empties the cache at each checkpoint.
- Overwriting the log from its start would save an fsync per checkpoint. Replay could then run into
  the middle of an old inline object, whose bytes a client chooses, so the log is truncated.
- A checksum per record was the plan for corruption. It cannot detect a flipped key in a branch page,
  which makes a register look absent, and redb may panic before it returns the record. Checksums per
  page, under redb, cover both. They stay in memory, because stored ones would turn every torn write
  after a power failure into a corrupt database.

With 50,000 inline objects of 4 KiB, a killed node was healthy again after 2.5 and 3.0 s, and one
without its database after 5.2 to 5.4 s. Both grow with the file, which took 738 MB for 205 MB of
objects. That is acceptable for masters and poor for a store of millions of small objects.

## Contention

Clients spread over the 12 nodes overwrite one 4 KiB key for 5 s, without retries. One run each.

| Writers, readers | First version: PUT/s, p99, answers of 500 | With the log and the backoff limit |
|---|---|---|
| 1, 0 | 253, 7 ms, 0 | 400, 4 ms, 0 |
| 12, 0 | 173, 631 ms, 11 of 913 | 245, 269 ms, 1 of 1,260 |
| 12, 12 | 52, 1.2 s, 0 (1,596 GET/s) | 105, 0.7 s, 0 (3,523 GET/s) |
| 48, 12 | 63, 2.7 s, 2 of 402 | 124, 1.3 s, 0 |
| 48, 12, and 1 ms per file operation | 16, 6.5 s, 0 | 56, 2.9 s, 1 of 314 |

No run livelocked, and no GET failed. The likely cause of the 500s was proposers that backed off until
their outcome had left the log of 128 rounds, so one that has sent its change now waits at most 32
round times.
