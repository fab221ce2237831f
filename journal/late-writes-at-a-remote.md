# Writes that reach a remote late

## Problem

A node can pause, or a connection can break, with a write on its way to the remote. Its successor waited 10 s and relied on conditions. A later request still did harm at
MinIO, which ignores `If-Match` on a deletion, and where `If-None-Match: *` holds again after a delete marker. It duplicated a version, hid a `COMPLETED` one, or restored old tags.
`test_write_that_arrives_after_its_retry_has_no_effect` showed the last two against MinIO 2025-01-20. A Barrow remote passed it, by its [order of requests](request-order.md).

## Options

We read MinIO's source at that release, and the PutObject path of February 2026.

| Option | Verdict |
|---|---|
| Publish only through multipart uploads, which a successor aborts | The ETag of a PutObject would change. Delete markers and tags have no such form |
| Stage the body under another key, and copy it | The copy can be late too, and the staged version stays for ever without `delete_version` |
| Check afterwards, and repair | A killed node checks nothing, and a duplicate under compliance retention cannot be deleted |
| MinIO's extensions: `versionId`, `X-Minio-Source-Etag` and `X-Minio-Source-Mtime` on a PutObject | That write is idempotent (`checkPreconditionsPUT`). But the same id on a deletion names a version to delete, tags have no equivalent, and it needs detection of the server |
| A signature that expires by the sender's clock | Both sites' clocks would have to agree within seconds. That is why we first rejected expiry |
| **A presigned request that expires by the remote's clock** | Chosen. Every S3 server has it |

## The design

1. The worker confirms its claim. The deadline is 7 s after the start of that read, on the monotonic clock.
2. The `Date` header of an earlier response converts it to the remote's clock. The header is rounded down and takes time to arrive, so every error shortens the lifetime.
3. A successor claims the queue after that read, and waits 10 s. By then the write has been applied or has expired.

A server checks the expiry when the head arrives, so the body can still be late. Both tested remotes close that gap in their own way:

| Remote | A conditional PutObject whose body stalls |
|---|---|
| MinIO | `putObject` takes the key's write lock before it reads the body. The successor's HeadObject needs the read lock, and so waits until the write has been applied or has timed out, after 30 s |
| Barrow | After a stall of 3 s, the request is refused if a later one has changed the key |

**A second gap showed while we wrote this down.** A client's deletion of the last pending version removed the queue, although its worker could have a write in flight. The worker of
the next queue then waited for nothing. Now only the holder of a queue's claim removes it. An empty queue does not contact the remote, so a deletion still clears a version that the remote refuses.

The costs are one more read of the key's record for a body that takes over 3 s, and that a proxy must not buffer bodies.

## What remains

A remote can authenticate a request in time, and apply it much later, as when one node of a distributed MinIO is paused before it takes the lock. No client can exclude that.
The successor cannot see such a request, and S3 has no call that revokes it. Only a condition could stop it, and conditions name the current ETag or the absence of an object, which
later versions can repeat. The same holds for a server that accepts the end of a body over 10 s late without holding a lock. Neither loses a version, and `compare` finds a wrong current one.

## Changed fault tests

| Test | Change | Why it is at least as strict |
|---|---|---|
| The simulated remote | It refuses an expired write. It now ignores the condition of a delete marker, and applies up to 30% of the writes up to 40 s late, instead of at most 5 s | Every earlier schedule is still possible. The refusal is what both real remotes do in the client test |
| `check_duplicates` | After a deletion, a second copy needs that a newer version's deletion began before it, and that no newer version can be shown to have remained | Before, any deletion of the key at any time excused it |
