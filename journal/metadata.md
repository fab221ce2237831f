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

## The rules in 0.2.0

**A change** prepares a ballot, applies a function to the highest accepted value, and sends the
result. A ballot is `(counter, round_id, step)`. The counter follows the wall clock only to avoid
rejections, and `round_id` is random. A node's next change raises `step` and skips the prepare
phase. A node runs one proposer per register at a time, and a pre-empted proposer backs off for a
random multiple of its round time.

| Result of a change | Meaning |
|---|---|
| Success | Committed on 9 disks |
| Refusal, such as a failed precondition | The unchanged value was committed on 9 disks, so no earlier proposal can still take effect |
| 503 | No changed value was sent; the change never takes effect |
| 500 | A changed value was sent, and any later round may commit it |

A value carries a sequence number and a log of the last 128 rounds that changed it. A retry looks
its earlier proposals up in that log. If they have left it, the answer is 500.

### Catch-up

A disk cannot know that it was rolled back, so it does not vote after any start until it has:

1. Taken a new start number and stored it on its peers. Replies carry the start numbers that their
   sender knows, and a quorum does not count a reply from before its sender's latest start. Nor
   does it count one that lacks the start of another sender, which may have forgotten a start since.
2. Merged the highest promise and the highest accepted value of every register from those peers.
3. Stored a marker for the winning version of each part of the 64 newest open uploads. It copies
   the markers of any other upload before it answers about that one, and status is degraded until
   it has copied them all.

| Disk | Peers with data that it needs |
|---|---|
| Has data | 7 to vote in reads; 8 to vote in changes and durable reads |
| Blank: wiped, replaced, or its database was corrupt | 8 |

Peers answer while they catch up themselves, so 8 disks can start together. A disk stays blank until
its catch-up ends, across crashes. With fewer than 8 disks that have data, the set answers 503 until
an operator resets it.

A merged value below the disk's promise counts in a prepare phase but is no vote in a read, because
the disk could not have accepted it.

**Anti-entropy.** Every 2 s a voting disk compares 64 digests with its next peer and merges what
differs. In sync, that is one call of under 1 KB and no I/O. Registers that a disk is known to lack
make `barrow admin status` report a degraded cluster.

### Limits of the guarantees

- A read from 8 disks can return a change that was never acknowledged. If 4 of those disks then roll
  back before the change spreads, and the other 4 are unreachable, later reads do not show it,
  and a round that they run discards it for good: a Complete that got 500 can then be aborted.
  Serving from 8 disks makes this unavoidable. Nothing is deleted on such a read.
- A disk whose reachable peers cannot decide a part of an open upload serves all the same, because 8
  disks must serve the completed objects. If it had lost state, it counts toward the 4 tolerated
  losses until that part is decided, and status is degraded meanwhile. Beyond 4 such disks, a part
  with fewer than 5 shards left looks like an attempt that was never acknowledged.

### The log and the database

Changes go first to the write-ahead log `registers.redb.log`, and requests that arrive during one
fsync share the next. A frame is its length and CRC-32C (4 bytes each, little-endian), a version byte
and the changed registers. At 64 registers or 256 KiB, before a scan and on opening, a checkpoint
moves them into redb and truncates the log. A corrupt frame counts as a rollback. The log grows by 32 KiB
of zeros at a time, so that most fsyncs write no file system metadata.

**Corruption is never served.** Opening verifies the checksum of every page, so it takes time in
proportion to the file's size. While the file is open, each page read is checked against a CRC in
memory, and scrub reads the whole file. After a mismatch or an I/O error the disk stops voting and
opens the file again. A file that fails verification is renamed to `registers.redb.corrupt`, which
may be deleted. The disk then catches up as blank and keeps its shards.
