# Events and replication

An independent test of commit f9f03c56 with boto3 and the AWS CLI. The remote was a second Barrow or MinIO RELEASE.2025-01-20.
Each script takes the program as its first argument, and exits with 0 only if Barrow behaves correctly. `--control` omits the trigger,
and `--minio` selects that remote. Every control passed. Paths are relative to `crates/`.

## Promises tested

1. No version is lost or duplicated when gateways, coordinators or the remote fail. The same holds for MinIO.
2. Every `COMPLETED` version is at the second site, byte-exact, with its headers, checksum, tags and lock.
3. Versions arrive oldest first. Later changes of tags and locks follow, except that a retention is never shortened.
4. `ExistingObjectReplication` copies the versions from before the rule.
5. `DeleteMarkerReplication` never covers the markers of lifecycle rules.
6. Two clusters can replicate to each other. A replica is skipped if the other cluster has its original.
7. A remote that goes wrong later shows in status, and loses nothing.
8. Events arrive at least once and in order for each key, and are repeated about every 6 s. A refused event delays only its key.

## Finds

### 1. Two-way replication duplicates versions and undoes deletions (high)

- **Promises:** 1 and 6.
- **Trigger A:** each site gets one PutObject of the same key, during a link outage or simultaneously with a delay of 80 ms.
  **Expected:** 2 versions at each site. **Got:** up to 8, which alternate. Ten keys had 33 to 73 versions per site instead of 20. 3 of 3 runs.
  **Control:** different keys.
- **Trigger B:** only the first site has a client, which sends PutObject, PutObject and DeleteObject. Markers are not replicated, which is the
  default. The responses to the second site are delayed. **Expected:** the key stays deleted. **Got:** the second site writes its replica back
  above the marker, so the *first* site serves the deleted object. 4 of 20 keys at 80 ms, and 15 of 20 at 300 ms. **Control:** no rule at the second site.
- **Cause:** `restore_remote_order` (`protocol/src/records/key/copies.rs:210`) counts a pending `Replica` as having a copy, and queues it as
  `Reordering`. That reason skips the search for the original (`delivery/src/replication/object.rs:113`). The duplicate is a replica again, so the other site repeats this.
- **Scripts:** `two_way_replication_loops.py` (also `--case=no-outage --delay=0.08`), `two_way_echo_overwrites_original.py`

### 2. A rule that is deleted and put again never copies the dropped versions (high)

- **Promise:** 4.
- **Trigger:** the rule is deleted while versions are pending. The same rule, with the same `ID` and `ExistingObjectReplication`, is put again.
- **Expected:** 10 copies. **Got:** none after 90 s, with no replication status, no backlog and exit code 0 from `admin status`. 2 of 2 runs, one for each remote.
- **Control:** another `ID`. A rule without an `ID` passes too.
- **Cause:** `Cancelled` removes the copy's state (`protocol/src/records/key/copies.rs:174`), but `existing_scans` stays complete for that digest (line 130).
- **Script:** `same_rule_skips_existing_versions.py`

### 3. An edit of the rule replicates the delete markers of lifecycle rules (high)

- **Promise:** 5.
- **Trigger:** a lifecycle rule has expired copied masters. The replication rule has markers and existing objects enabled, and its `Priority` changes.
- **Expected:** the remote keeps its 5 masters. **Got:** all 5 are behind delete markers, where a `NoncurrentDays` rule would delete them. 2 of 2 runs, one for each remote.
- **Control:** the rule is put again unchanged.
- **Cause:** the scan selects any current marker (`protocol/src/records/delivery/replication.rs:103`). Only the publication checks the marker's source.
- **Script:** `lifecycle_marker_is_replicated.py`

### 4. A gateway that pauses for 6 s duplicates or hides a version on MinIO (high)

- **Promise:** 1. The documented exception covers only a PutObject above an object with its own ETag, and a delay of over 10 s.
- **Trigger A:** a gateway pauses with a PutObject in transit. Another node copies the version and a later delete marker. `If-None-Match: *` then holds again.
  **Expected:** 1 copy. **Got:** 2, in 4 of 4 runs. If the gateway is then killed (`--kill`), the deleted object also stays visible (2 of 2).
- **Trigger B:** the request in transit is a DeleteObject, and another node copies a later version. MinIO ignores its `If-Match`.
  **Got:** a duplicate of the later version (2 of 2). With `--kill`, a `COMPLETED` master stayed behind a delete marker (1 of 2).
- **Without a held request:** 2 of 3 load runs with random faults had a duplicate. The one with a timeline shows trigger A during a SIGSTOP.
- **Control:** the gateway resumes before the takeover. A Barrow remote passes both triggers.
- **Cause:** `delivery/src/replication/object.rs:56` and `:128` rely on the conditions in `s3/src/outbound/remote.rs:216` and `:234`. The settling delay applies only to equal ETags.
- **Scripts:** `paused_gateway_duplicates_copy.py --minio` (also `--case=delete`), `load_with_faults.py --minio`

### 5. The documented restore leaves the second site with only the wrong upload (high, by design)

- **Promise:** 2.
- **Trigger:** a wrong upload is deleted by its version id, as `docs/backup.md` says. The remote expires noncurrent versions, as `docs/replication.md` advises.
- **Expected:** the remote has the current master. **Got:** the wrong upload stays current there, and the right one expires. The source reports
  `COMPLETED`. 2 of 2 runs. Each step is documented, but no document warns of the combination.
- **Control:** a restore by CopyObject.
- **Cause:** `protocol/src/records/key/deletion.rs:121` only dequeues the deleted version. The one that becomes current is not queued as `Reordering`.
- **Script:** `restored_master_expires_at_remote.py`

### 6. A header that is not ASCII stops the replication of its key (medium)

- **Promise:** 2 and 3. The documented limit is what the *remote* accepts.
- **Trigger:** `aws s3 cp --content-disposition 'attachment; filename="Amélie.mov"'`.
- **Expected:** a copy. **Got:** this version and the next stay `PENDING`, with "invalid request: failed to parse header value". 4 of 4 runs, with both remotes.
- **Control:** an ASCII name.
- **Cause:** `s3/src/outbound/remote.rs:330` passes the stored value as text, and Barrow's own client refuses it (`client/src/signing.rs:61`).
- **Script:** `non_ascii_header_blocks_key.py`

### 7. A change from `GOVERNANCE` to `COMPLIANCE` never follows (medium)

- **Promise:** 3, with the documented rights.
- **Expected:** the remote has the new retention. **Got:** the version stays `PENDING`, and the copy keeps the old mode and the old date. 3 of 3 runs, with both remotes.
- **Control:** an extension in `GOVERNANCE` mode.
- **Cause:** a change of mode needs a bypass, which `delivery/src/replication/verification.rs:105` never requests. With a bypass, line 103 would turn
  a long governance period into an equally long compliance period.
- **Script:** `compliance_upgrade_stays_pending.py`

### 8. A `null` version on MinIO counts as `COMPLETED`, and is then destroyed (medium)

- **Promises:** 1 and 2, and "nobody at the first site can destroy a copy".
- **Trigger:** a key that ends in `/`. MinIO keeps no versions of such a key.
- **Expected:** 2 copies, or `PENDING`. **Got:** 2 `COMPLETED` versions and 1 copy, which a replicated delete marker then removes. 2 of 2 runs.
- **Control:** a key without the slash.
- **Cause:** `delivery/src/replication/verification.rs:22` accepts the id `null` whenever the bucket has versioning.
- **Script:** `minio_null_version_is_completed.py`

### 9. Refused events delay other keys (medium)

- **Promise:** 8.
- **Trigger:** the receiver always answers 400 for 150 keys, and answers 503 once for another key.
- **Expected:** that key's event within about 6 s. **Got:** 142 s, in 2 of 2 runs. **Control:** 0.1 s without refused keys.
- **Cause:** 4 failures in a row mark the target as down. That disables the quick retries (`delivery/src/dispatcher.rs:164`), and the
  coordinator starts one queue per second (`delivery/src/coordinator.rs:123`).
- **Script:** `refused_events_delay_other_keys.py`

### 10. Suspended versioning at the remote leaves a duplicate (low)

- **Promises:** 1 and 3.
- **Trigger:** two writes of a key while the remote's versioning is suspended, which is then enabled again.
- **Expected:** first, second. **Got:** second, first, second. 3 of 3 runs, with both remotes. Status prints the failure, but exits with 0.
- **Control:** versioning stays enabled.
- **Cause:** versioning is checked only after the write (`delivery/src/replication/verification.rs:22`), and that error does not hold back later versions.
- **Script:** `remote_versioning_suspended.py`

## What held

`load_with_faults.py` runs 8 writers on 60 keys for 100 s, while nodes are killed or paused, all nodes are killed, and the link, the webhook and the remote fail.
It compares both sites and the received events.

| Remote | Runs | Versions | Events | Result |
|---|---|---|---|---|
| Barrow, once with deletions of versions | 2 | 2,109 | 5,624 | No difference |
| MinIO | 3 | 2,775 | 8,438 | 2 duplicates (find 4) |

No event was lost or first delivered out of order. `object_forms.py` copies about 50 forms of keys, headers, tags, checksums and parts.
Only find 6 failed on Barrow. On MinIO, keys with `.`, `..` or `//`, 2 KiB of metadata, a tag that is not ASCII and an empty multipart object also stayed `PENDING`.

## Leads that were not tested

- MinIO's excluded prefixes should cause find 8 for real masters.
- A tag that is added while its rule is disabled should be missed for the same cause as find 2.
- The scan of find 3 should also forward markers that arrived by replication.
- Keys that a remote always refuses should delay other copies, as in find 9.
- With two destinations, the replication event fires for each, names neither, and can precede `COMPLETED`.
- Not covered: throughput, event latency at peak, TLS, full disks, resets, clocks, lifecycle events and an upgrade from the previous release.
