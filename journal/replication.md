# Replication

## Problem

With 12 holders, the loss of the site is the largest risk. A second site must have every version with its ETag, checksum, tags and lock. A duplicate under
compliance retention could never be deleted, so a crash must neither lose nor repeat a copy. The remote may be any S3 server, which has no idempotent write.
[docs/replication.md](../docs/replication.md) describes the result, and [outbox.md](outbox.md) the queue.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The state of a copy | In each version: the remote's id, and the number of the pending request. The key's record has only a summary | One cursor for each key cannot express tag filters, later changes of a lock, or which remote version is the copy |
| Recognizing a copy | The metadata `barrow-source-version`, looked up before every send | The ETag: two versions may have equal content |
| A write whose response is lost | It expires, and the next attempt waits for that | [The options](late-writes-at-a-remote.md) |
| Existing objects | Each set's coordinator scans its own index. A key's record remembers a digest of the rules that it was scanned for | A stored scan position misses versions that a paused gateway publishes with the previous rules |
| An older version is copied after the current one | The current one is copied again | S3 cannot insert a version, and a remote whose current object is wrong is worse than a second copy |
| Two sites that replicate to each other | A replica is skipped if the remote has its original. Markers and changes of attributes travel one hop | Echoing a change of tags can overwrite a newer one |
| Who may write a replica | Only a request with `x-barrow-replication` | Otherwise a client that copies an object with its metadata creates a false replica |
| A copy that keeps failing | It stays `PENDING`, with its error in status | `FAILED` needs an operator to queue it again |
| Priority | A lane of their own: all that clients leave, and up to 10% of a saturated disk | In repair's lane, each rebuild queued behind dozens of parts. A new class in `read.shard` would change a released format, so the lane has its own method |
| The format of exported settings | The XML documents of the S3 API, sent through that API | The stored structure would tie the file to a release, and bypass the validation |
| Refill of a lost version | The salvage code finds the manifest, and each part is encoded again under its own upload id | An upload as a new version changes the id, and cannot replace a locked one |

## Tests

| Test | What it covers |
|---|---|
| `tests/clients/test_events.py`, `test_replication.py` | boto3 and the AWS CLI, against a second Barrow and MinIO 2025-01-20 |
| `tests/operations/test_second_site.py` | The runbook's failover, failback and refill, as printed |
| Simulation | A webhook and a remote whose requests fail, are delayed and take effect after their sender has died. After each round, the events must replay to the key's versions, and each copy must be unique, in order and equal |
| Audit, phase "delivery" | 12 real nodes that are paused, cut off and killed under load, while both targets fail |

The mutations of replication in `tools/mutations/mutations.toml` have not been measured. With a remote that ignores the expiry, only 1 of 160 random seeds failed, so
`scheduled/late_copies.rs` has two written schedules. Both fail without their fixes, and pass with 30 seed offsets.

## The finds of an independent test

[testers/replication.md](testers/replication.md) describes them. The simulation had missed all ten: it has one site, and its remote obeys every condition.

| Find | Change |
|---|---|
| 1. Two-way replication loops | A replica is copied again only above a new copy of a version that was queued late, which failback needs. Simultaneous writes of one key can now leave different current versions. Converging them would take a duplicate, which under retention is permanent |
| 2. An equal rule skips dropped versions | A cancelled copy, or a change of tags under other rules, ends the key's scan. Every change of the bucket restarts the coordinators' scans |
| 3. Markers of lifecycle rules are copied | Such a marker has a flag in the nonce of its id, which needs no new field in a bucket without rules. Those of earlier releases lack it. A scan's marker also hides only a copy of its own key's versions |
| 4. A paused gateway duplicates a version on MinIO | The settling delay covers a request that is up to 10 s late. A later one [has expired](late-writes-at-a-remote.md) |
| 5. A restore leaves the wrong upload current at the remote | The deletion of the current version queues the previous one, which is copied again |
| 6. A header that is not ASCII | Headers are sent as bytes |
| 7. `GOVERNANCE` to `COMPLIANCE` | The date follows first, and then the mode with a bypass. Without that right the version stays pending, with the cause in status. Giving the right by default would let a stolen key shorten the copies' retention |
| 8, 10. `null` versions at the remote | Versioning is checked before each send, which costs a round trip, and a `null` copy is never complete |
| 9. Refused events delay others | A 4xx status does not count as an outage of the target, up to 1,024 waiting keys |

Changed fault tests:

| Test | Change |
|---|---|
| Simulation, `check_duplicates` | It also accepts a second copy above the copy of a deleted version, or above a marker of a key with deletions, and checks the order of first copies. That is the fix of find 5. In return, the copy of the current version must now be current |

## A version that was never queued

Seed 2000003023 repeats at 85066b04. A version was published at 65.3 s, the rule was deleted at 66.5 s, and an equal one was put at 67.8 s. With a print in the check, the key's
record showed a complete scan for that rule, and the version no copy state. Only a cancellation removes that state, so this is find 2 above, a real loss that 565d173d has fixed.

Reading that code showed another way to the same loss. A scan passes a pending version, the copy is cancelled, a second scan begins, the first one finishes, and the second crashes.
The first then marked the second as complete. Each scan now has a number. No seed has shown this.

## Where the time goes

`tools/rig/replication.py`, optimized debug builds, 12 modelled disks, and a second Barrow on tmpfs behind a link of 80 ms with 4 MiB per connection and no slow start. The disks and
the link are slowed alike, but the product's timers are not. Rates are converted to full speed. Shares are of the ingest roofline, and the peak is 0.39. **Each row is one run.**
Rows marked * had cores of their own, and the others no idle CPU.

| Beside the peak, with a backlog | Slowdown | Ingest | Copies | Seeks per shard | Disks: transfer, positioning, idle |
|---|---|---|---|---|---|
| Before, masters of 8 to 16 parts * | 4 | 0.396 | 0.190 | 6.8 | 52%, 47%, 1% |
| Whole shards and the limit per set, the same masters * | 4 | 0.388 | 0.337 | 3.4 | 62%, 37%, 1% |
| The same with its own lane * | 2 | 0.391 | 0.373 | 2.8 | 64%, 33%, 3% |
| Before, masters of 48 to 96 parts | 4 | 0.397 | 0.187 | 6.8 | 53%, 43%, 4% |
| **Now** | 4 | 0.389 | 0.527 | 1.5 | 78%, 19%, 3% |
| **Now** * | 2 | 0.391 | 0.546 | 1.7 | 77%, 21%, 3% |
| A dead and a slow disk * | 2 | 0.384 | 0.471 | 1.5 | 76%, 19%, 4% |
| The same | 4 | 0.376 | 0.443 | 1.6 | 76%, 21%, 2% |
| 5 transfers per node, as if each node had 12 disks | 4 | 0.390 | 0.539 | 1.5 | 78%, 19%, 3% |

| Other loads | Slowdown | Ingest | Copies | Disks: transfer, positioning, idle |
|---|---|---|---|---|
| Peak without rules | 4 | 0.391 | | 39%, 33%, 28% |
| Peak and 3.6 small uploads a second * | 2 | 0.392 | 0.115 | 47%, 51%, 2% |
| Peak and 11 small uploads a second | 2 | 0.391 | 0.085 | 46%, 47%, 8% |
| Saturated without rules | 4 | 0.871 | | 89%, 11%, 1% |
| Saturated | 4 | 0.854 | 0.069 | 89%, 10%, 1% |

At saturation the disks wrote 9% less with copies, although the acknowledged bytes of that window fell by only 2%.

| One master | Slowdown | Whole copy | Its middle half |
|---|---|---|---|
| 8 GiB over 125 MB/s | 1 | 121 MB/s, 97% | The link is full |
| 20 GiB, unlimited link * | 4 | 1,588 MB/s | 1,921 MB/s: 80% of the media rate, and 91% of the 175 MB/s that a disk reads with [one seek per shard](read-pipelines.md#one-seek-for-each-shard) |

In that middle half, a disk transfers for 83% of its time, positions for shards for 12% and for other work for 4.5%, and idles for 0.6%. The whole copy takes 2.3 s longer than at that rate,
of which the last part needs 1.3 s on its one connection.

A master of 8 GiB with the release build on 8 quiet cores shows what its start and end cost. Each row is one run, in seconds at full speed:

| TCP window | To the first MiB | To a quarter | The middle half | The last quarter | To `COMPLETED` | Whole copy |
|---|---|---|---|---|---|---|
| 4 MiB, the default of Linux | 0.89 | 1.88 | 1.81 | 1.56 | 0.32 | 6.5 s, 56% |
| 32 MiB | 0.90 | 1.27 | 1.83 | 1.26 | 0.24 | 5.5 s, 65% |

In the middle half, each disk read 173 MB/s with 0.98 seeks per shard, and idled for 1%. That is the limit of one seek per shard, at which this master takes 4.1 s. The link carried more then, because parts that had been read earlier were still being sent.
So the start and end cost 2.3 s with any size, and 1 s of that is the TCP window of the last parts' connections. By arithmetic a master of 200 GB gets 85%.

We did not remove the rest. Reading the first parts during the three requests that open the remote upload needs a new message, and sending the last parts while they are read costs seeks. On paper each gains about 0.5 s, and neither can pass 87%.

- **The cause was the size of the reads.** Copies had a quarter of the clients' headroom for large windows, and so read 1 MiB at a time. They now read one whole window per part, outside that budget.
- **Three limits replace the one on transfers.** All nodes together read 32 parts of a set, so that a saturated set cannot take every transfer. Memory counts until a part is sent, and a connection until
  the remote answers. By calculation, memory that waited for a remote's hard disks would have limited a node to 480 MB/s, against the 625 of the peak. The rig's remote answers at once, so this is unmeasured.
- **The 54% of the first measurement was partly the benchmark's.** It wrote the master to unthrottled disks, which the nodes then took for SSDs. The new code also got 48% that way.
  Its short masters spent another 15% of the disks on commits.

What stands in the way:

- **One seek per shard.** 90% of the media rate would need reads in the order of the shards' positions, which the scheduler does not know. It matters only above 15 Gbit/s for one set.
- **Small uploads beside the peak.** Each costs every disk about 85 ms, including the swaps of its event and copy. The peak and its copies leave room for about one a second per set, by calculation.
  Beyond that clients come first, and the backlog grows until they slow down.

## The rows of issue 46

The power losses, the outage and the master of 8 GiB ran with the last builds. The other rows were not repeated.

| Row | Target | Measured |
|---|---|---|
| From Complete's answer to the event, at peak | p99 under 1 s | 19 ms of 488 events, at most 78 ms; 14 ms of 127 |
| Nodes are killed or paused, singly and all at once | Nothing lost or duplicated | No difference in 3,583 versions and 10,238 events of four runs, two with MinIO |
| All 12 nodes and their disks lose power, 83 times | The same | No difference in 866 versions of three runs of `power_loss.py --replication`. Each has its event, and 37 events came twice. With disks that ignore flushes, the script reports a loss |
| Both remotes and the webhook are down for an hour | The same, and no write fails or waits | None of 3,331 writes failed. Their p99 was 140 ms, with and without rules. Both remotes had all 2,982 versions after 154 s. Every event arrived, except 565 of one key that collapsed as documented. An earlier run had left one key pending: see below |
| The first site is destroyed under load, after a script has deleted every unlocked version | Every `COMPLETED` version is at the second | 395 of 395 at Barrow and 473 of 473 at MinIO, with bytes, ETag, checksum, tags and lock |
| One master over 80 ms | 90% of the link or the disks | 97% of a link of 1 Gbit/s. **Missed for the disks:** 66% of their media rate for 20 GiB, and 56% for 8 GiB. In the middle they read at the 87% that one seek per shard allows, and the start and end cost 2.3 s |
| Ingest at the peak with both features | 95% | 99 to 100%, and 96 to 98% with a dead and a slow disk. Copies run at 135 to 140% and 113 to 120% of the peak |
| A bucket without rules | No added call or fsync | 35.9 register commits per PutObject before and after another bucket got rules. 64 to 68 calls before and 66 after, with background calls |
| A crash in the middle of a master | At most the parts in flight are sent again | 10 and 60 of 300, and none that the remote had stored |
| MinIO | The same guarantees | Met, unless [MinIO itself delays a write](late-writes-at-a-remote.md#what-remains). It refuses keys with `.`, `..` or `//`, 2 KiB of metadata and tags that are not ASCII, which stay pending |
| A restored version is current at the remote | | It was not, if its successor had been deleted below a marker that is not replicated. The deletion of such a marker now queues the version below it, and the worker sends nothing if its copy is already current |
| A wrong endpoint, key, certificate or bucket; `mc watch` | Refused with the cause | Met in the client tests |

Of the independent test's scripts, three still exit with 1. One has those objects that MinIO refuses, and one changes a lock to `COMPLIANCE` without the right to do so at the remote. The third deletes
versions under load, and counts the second copy of a restored version as a duplicate. For the runs above it was changed to allow one further copy for each deleted newer version, and to compare the current versions.

The key that stayed pending had 820 changes with only two sizes. Each of its versions listed the remote again, and read every earlier copy of its size. One listing now serves the whole
backlog, and 820 such versions catch up in 53 s, equal and in order. The outage of an hour then passed with the same script and limits.

These runs also found that an empty multipart object never reached MinIO, which computes no checksum for it. Writing down the remaining risk showed that `compare` missed a copy that was hidden by a delete
marker at the remote. Both are fixed.
