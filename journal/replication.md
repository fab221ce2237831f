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
| A write whose response is lost | It is conditional on the remote's current ETag, and the next attempt waits 10 s | See below |
| Existing objects | Each set's coordinator scans its own index. A key's record remembers a digest of the rules that it was scanned for | A stored scan position misses versions that a paused gateway publishes with the previous rules |
| An older version is copied after the current one | The current one is copied again | S3 cannot insert a version, and a remote whose current object is wrong is worse than a second copy |
| Two sites that replicate to each other | A replica is skipped if the remote has its original. Markers and changes of attributes travel one hop | Echoing a change of tags can overwrite a newer one |
| Who may write a replica | Only a request with `x-barrow-replication` | Otherwise a client that copies an object with its metadata creates a false replica |
| A copy that keeps failing | It stays `PENDING`, with its error in status | `FAILED` needs an operator to queue it again |
| Priority | Reads use repair's class: all that clients leave, and 12% of a saturated disk | A class of its own changes the disk messages, which 0.4.0 must decode during an upgrade |
| The format of exported settings | The XML documents of the S3 API, sent through that API | The stored structure would tie the file to a release, and bypass the validation |
| Refill of a lost version | The salvage code finds the manifest, and each part is encoded again under its own upload id | An upload as a new version changes the id, and cannot replace a locked one |

**The settling delay.** The first design waited only if the new version had the ETag of the remote's current object. That misses this sequence: a worker's
conditional PUT is delayed, another worker sends the version and then a delete marker, and `If-None-Match: *` holds again. Now a worker confirms its claim before the last
byte of a body, and every successor of an attempt whose write may be in flight waits 10 s. Only a remote that applies a complete request later than that can still
create a duplicate.

## Tests

| Test | What it covers |
|---|---|
| `tests/clients/test_events.py`, `test_replication.py` | boto3 and the AWS CLI, against a second Barrow and MinIO 2025-01-20 |
| `tests/operations/test_second_site.py` | The runbook's failover, failback and refill, as printed |
| Simulation | A webhook and a remote whose requests fail, are delayed and take effect after their sender has died. After each round, the events must replay to the key's versions, and each copy must be unique, in order and equal |
| Audit, phase "delivery" | 12 real nodes that are paused, cut off and killed under load, while both targets fail |

The four mutations of replication in `tools/mutations/mutations.toml` have not been measured. The simulation has passed 160 seeds, of which 80 had the present checks.

## The finds of an independent test

[testers/replication.md](testers/replication.md) describes them. The simulation had missed all ten: it has one site, and its remote obeys every condition.

| Find | Change |
|---|---|
| 1. Two-way replication loops | A replica is copied again only above a new copy of a version that was queued late, which failback needs. Simultaneous writes of one key can now leave different current versions. Converging them would take a duplicate, which under retention is permanent |
| 2. An equal rule skips dropped versions | A cancelled copy, or a change of tags under other rules, ends the key's scan. Every change of the bucket restarts the coordinators' scans |
| 3. Markers of lifecycle rules are copied | Such a marker has a flag in the nonce of its id, which needs no new field in a bucket without rules. Those of earlier releases lack it. A scan's marker also hides only a copy of its own key's versions |
| 4. A paused gateway duplicates a version on MinIO | The settling delay covers a request that is up to 10 s late. The test holds one until its successor has finished, which stays a [known issue](../docs/known-issues.md). A signature that expires in 10 s would need both sites' clocks to agree that closely |
| 5. A restore leaves the wrong upload current at the remote | The deletion of the current version queues the previous one, which is copied again |
| 6. A header that is not ASCII | Headers are sent as bytes |
| 7. `GOVERNANCE` to `COMPLIANCE` | The date follows first, and then the mode with a bypass. Without that right the version stays pending, with the cause in status. Giving the right by default would let a stolen key shorten the copies' retention |
| 8, 10. `null` versions at the remote | Versioning is checked before each send, which costs a round trip, and a `null` copy is never complete |
| 9. Refused events delay others | A 4xx status does not count as an outage of the target, up to 1,024 waiting keys |

Changed fault tests:

| Test | Change |
|---|---|
| Simulation, `check_duplicates` | It also accepts a second copy above the copy of a deleted version, or above a marker of a key with deletions, and checks the order of first copies. That is the fix of find 5. In return, the copy of the current version must now be current |

## Measurements

`tools/rig/replication.py`, debug build, 12 modelled disks at a quarter of their speed, a second Barrow on tmpfs behind a link of 80 ms with 4 MiB per connection and no
slow start. Shares are of the ingest roofline, and the peak is 0.39. Only the rows marked * had cores of their own; elsewhere the CPUs had no idle time. Each row is one run.

| Case | Reads | Ingest | Copy | Disks: transfer, seek and rotation, idle | Events: count, p50, max |
|---|---|---|---|---|---|
| Peak without rules, 4 clients of small uploads * | | 0.388 | | 39%, 60%, 1% | |
| Peak with both features, the same clients * | Repair's class, growing windows | 0.405 | 0.095 | 45%, 54%, 1% | 20, 0.6 ms, 5 ms |
| Peak | Clients' class, growing windows | 0.422 | 0.183 | 58%, 39%, 3% | |
| Peak | Repair's class, 32 MiB windows | 0.397 | 0.197 | 57%, 36%, 7% | |
| Peak, longer window | As built | 0.354 | 0.323 | 58%, 30%, 12% | |
| Peak, 2 clients of small uploads | As built | 0.396 | 0.108 | 46%, 51%, 3% | 23, 0.3 ms, 15 ms |
| Peak, 12 such clients | As built | 0.372 | 0.092 | | 89, 1 ms, 1,021 ms |

The two rows with about 0.19 include the time before the first masters had completed.

| One master | Rate | Share of the limit | Disks: transfer, seek and rotation, idle |
|---|---|---|---|
| 4 GiB over 125 MB/s, clients' class | 118 MB/s | 94% | 21%, 16%, 64% |
| The same, as built | 116 MB/s | 93% | 18%, 16%, 66% |
| 6 GiB over an unlimited link, disks at an eighth of their speed | 162 MB/s | 54% | 56%, 33%, 11% |

What stands in the way:

- **Seeks, when the disks are the limit.** A shard of 8 MiB took 9 seeks. The likely cause is that 64 parts on 12 nodes exceed the quarter of the budget for large windows that copies may take,
  and fall back to reads of 1 MiB. Try fewer parts in flight when the link is not the limit, each read as whole shards.
- **Small uploads at peak.** Their commits fill the disks with seeks, and a copy then gets little more than repair's share: a quarter of the ingest. The backlog grows until the peak ends.
  Copies also compete with repair for that share.

## The rows of issue 46

| Row | State |
|---|---|
| Events, replication, status, metrics, alerts, dashboard | Built and tested |
| Compare, export and import, failover, failback, refill | Built, and tested as printed. The simulation does not run them |
| Event p99 under 1 s at peak | Not shown: the median is 1 ms or less, but one of 132 events took 1.02 s, and that is too few for a p99 |
| Kills, power loss, a target that is down | Met in the simulation, the audit and the client tests. Outages lasted seconds to minutes, and not an hour |
| The first site is destroyed under load | Met: the audit reads the bytes of each `COMPLETED` version, and the failover test compares ETag, checksum, tags and lock without load |
| Every unlocked version is deleted | Met |
| One master over 80 ms | Met for the link with 93%. Missed for the disks with 54% |
| Ingest at peak, 95% of before | 91%, 96% and 102% of 0.388 in three runs; repeat it on idle CPUs. Not measured at saturation. The copies do not keep up with the peak |
| No added call or fsync without rules | By construction, and a unit test pins the record's format. Calls were not counted |
| A crash in the middle of a master | Met, for Barrow and MinIO |
| MinIO | Met, apart from a request that is over 10 s late, and the keys and metadata that MinIO cannot store |
| A wrong endpoint, key, certificate or bucket; `mc watch` | Met |
