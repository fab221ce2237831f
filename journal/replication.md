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
