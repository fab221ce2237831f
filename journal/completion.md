# Completion

## How long to wait for stragglers

A part is acknowledged at 9 disks, and a client sends Complete right after its last
acknowledgement. So 3 shards of the last parts are nearly always still being written. Counting only
what is on disk would record 9 holders, or rebuild shards that are about to arrive.

The manifest is therefore sent to every disk that has or is writing each shard, and the disk itself
waits for its writers. What remains to choose is how long the gateway waits after the ninth reply.

12 nodes on one machine, disks capped at 20 MB/s, 3% of shard writes delayed by 3 s,
`barrow bench --clients 8 --parts 32 --part-size 1MiB --duration 16s`, 3 alternating runs:

| Wait after 9 holders | Goodput, MB/s | Slowest Complete, s | Published with 12 holders |
|---|---|---|---|
| None | 146, 146, 149 | 0.72, 0.53, 0.51 | 0 of 225 (all had 9) |
| Up to 1 s | 144, 146, 143 | 1.40, 1.49, 1.40 | 220 of 225 (the rest had 11) |
| Until all reply | 146, 147, 147 | 2.33, 1.52, 2.79 | 221 of 221 |

No shard was rebuilt in any run, because the gateway keeps listening after it has published and adds
late holders with one more swap. The expectation was that waiting costs goodput. It did not here:
other clients keep the disks busy meanwhile.

Without a wait, every object needs that extra swap and is reported as degraded for a moment. Without
a bound, one disk sets the latency. The wait is 2% of the upload's duration, between 1 and 5 s, and
ends at once for disks known to be slow or failed. A master of 20 GB thus gets its 12 holders, and a
small object is never held long.

## Sharing a rebuild between retries

The first plan was to let identical requests on a gateway share one task. It was dropped before it
was built, for two reasons. A retry usually reaches another gateway, where there is nothing to
share. And a request that joins a running task can get a failure that was decided before it arrived,
although the missing part has been uploaded since.

Each request now runs the whole protocol, and only the expensive step is shared: a part is rebuilt
on the node of its first target, under a lock, after a look at that disk.

## Rebuilding before Complete

When every disk misses some parts, backfill fell behind within repair's share of the disks, and left
most of the rebuild to Complete. Up to 9 holders it now runs at the clients' priority (`60302f1`).
Three alternating runs each, on 8 vCPUs:

| Scenario | Backfill priority | Complete p99, s | Share of the roofline |
|---|---|---|---|
| `drift-restarts` | Repair | 32, 28, 32 | 57-59% |
| | Client | 7.8, 8.8, 8.3 | 61% |
| `drift-slow-disk` | Repair | 64, 64, 65 | 47% |
| | Client | 49, 47, 48 | 47-48% |

The work moves rather than shrinks: in `drift-slow-disk`, the part p99 rose from 0.8 s to 1.1-1.2 s.

## Where the protocol had to change

- **DeleteBucket must scan uploads before objects.** In one scan, or in the other order, an upload
  can be published between the two index ranges and be missed by both.
- **DeleteBucket reopens a `Completing` upload instead of giving up.** Otherwise a crashed gateway's
  PutObject makes an empty bucket answer `BucketNotEmpty`. It also lets PutObject start as
  `Completing`, with two swaps instead of three.
- **A repeated Complete is an acknowledgement.** The first version answered it from an ordinary read
  of 8 disks. A publication on exactly 8 disks does not survive state loss on 4. The same applied to
  a repeated CreateBucket. Both now read 9. A code review found this, not a test.

## A busy key

96 clients that put one key through 48 gateways made a request fail 3 times with status 500. A
pre-empted proposer backs off, and meanwhile its outcome leaves the register's log of 128 entries.

A longer log would only move the limit, and enlarge every write. Instead the changes of Create, Put
and Complete recognize their own effect, by the upload's random nonce or by how the upload ended, and
are repeated when the outcome is unknown. 1,000 such puts then took 4.4 to 6.6 s in 4 runs, and none
failed. One key takes 150 to 350 writes a second, which is far more than uploads of masters need.

## Cost per part

Complete took 9, 26 and 159 ms for 100, 1,000 and 10,000 parts in its first version (8 cores, tmpfs),
because an inventory is one directory listing per disk. It was not optimized further.

## The rules in 0.2.0

A key record holds the current object, the unfinished uploads, the last upload number issued,
the results of the last 16 completed multipart uploads, and the answers of its last 16 invocations.
Versioning describes what it adds to that.

Publishing ends the upload, evaluates `If-Match` and `If-None-Match`, and replaces the object in
one swap. It succeeds only in the epoch that the request began or joined. Anyone may end an epoch
at any time, so a timeout chooses when that happens and never whether it is safe.

UploadPart does not change the register. It reads it before the body and again after 9 disks have
committed, so every Complete that begins after the acknowledgement sees the part.

1. Begin an epoch, or join the running one if it has the same part list.
2. Confirm that the bucket is live in the generation in which the upload was created.
3. Read the disks' inventories, and check the listed ETags, checksums and sizes.
4. Take the disks that have, or are still writing, every listed part. If there are fewer than 9,
   rebuild the missing shards on the healthy disks that lack the fewest. A part is rebuilt by the
   node that needs it, so retries through different gateways share the work.
5. Send the manifest to those disks. A disk stores it only when it has every listed shard, and is
   then a holder.
6. At 9 holders, wait briefly for healthy stragglers, and publish. Disks that finish later are added
   to the holders in the background, and repair does the rest.

The work continues if the client disconnects. After a failure, the request first reopens the upload,
and reports the failure only if no identical request has published it.

| Situation | Answer |
|---|---|
| The same part list again, during or after the first request | The same result; a newer object is not replaced |
| Another part list, or an UploadPart, meets a running epoch | Waits up to 3 s, then ends that epoch and proceeds |
| A listed part is absent, differs, or has provably lost 5 shards | `InvalidPart`; the upload stays open |
| Too few disks answer to tell | 503 |
| The swap was sent, but its outcome is unknown | 500; a retry gives the result |

Every change transfers the whole record, which is why the unfinished uploads of a key are limited.
