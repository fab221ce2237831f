# clients4: clients and connectors at b9f9a767

The tester is a model. Scripts are in scripts/clients4: `python3 SCRIPT BARROW [--control]`, with optional `BASE_PORT` and `TMPDIR`. Find 9 is the most severe. Causes are from reading the code.

## 1. DeleteObjects documents within the 4 MiB limit exceed the memory bound
- **Severity:** medium; bad input from a key with `delete`, no fault. **Promise:** A6; docs/admission.md ("Documents of requests: up to 4 MiB for each running request, so 1 GiB").
- **Trigger:** 48 concurrent DeleteObjects, each with one `<ETag>a,a,a,...</ETag>` of just under 4 MiB. The disks have a sync time of 100 ms, so that the requests overlap.
- **Expected:** about 192 MiB, at most 1 GiB. **Got:** the node's peak RSS grows by 2,856 and 2,608 MiB, about 57 MiB per request. The pool has 128 permits, which extrapolates to 7 GiB.
- **How often:** 2 of 2, and on 9a80edb. **Control** (an ETag of the same length without commas): 432 MiB.
- **Cause:** crates/s3/src/operations/delete.rs:218 parses the element as an HTTP list. crates/s3/src/protocol/conditions.rs:41 allocates 2 million strings, which live until the deletion ends.
- **Script:** etag_list_exceeds_memory_bound.py

## 2. A revoked key adds a COMPLIANCE version 16 s after `revoke-key` has returned
- **Severity:** low to medium. The bytes equal the current object's, but the version is undeletable and restarts lifecycle periods. **Promise:** S3 ("Only a change that is already being committed can finish").
- **Trigger:** a key with only `write` repeats a PutObject of 128 MiB, on disks with 2 MB/s. It is revoked 1 s after its shards and manifests are stored.
- **Expected:** 403 and one version. **Got:** 200 after 16 s, and a second version locked until 2037. The window is the time to read both objects, up to 10 GiB.
- **How often:** 2 of 2. **Control** (the key has `overwrite`, so nothing is compared): the write ends before the revocation.
- **Cause:** the last check is crates/s3/src/payload/upload.rs:110. crates/gateway/src/put.rs:268 then hashes both objects, and publishes without another check. 22e1f6e8 added one only to the stale branch of that loop.
- **Script:** revoked_key_adds_identical_version.py

## 3. A client can keep its change out of the documented audit query
- **Severity:** medium; default settings, no fault. **Promise:** S5 (every change has one audit line).
- **Trigger:** a key with only `lock` releases a legal hold. The request has an ignored `prefix` parameter and an XML comment of 4,096 U+007F each. The node logs to a real systemd-journald with default settings.
- **Expected:** the `journalctl | jq` query of docs/monitoring.md shows the PutObjectLegalHold. **Got:** 200, the hold is off, and the query shows no such line. By the code, this also works for PutObjectRetention and PutBucketLifecycle.
- **How often:** 2 of 2. **Control** (letters as padding): the line is shown.
- **Cause:** crates/s3/src/audit.rs:26 truncates each field to 4,096 bytes before crates/barrow/src/server/audit_log.rs:57 escapes each control character as 6 bytes. The line exceeds journald's `LineMax` of 48 KiB, is split into two records, and `fromjson?` drops both. `s3.audit_file` has no such limit.
- **Script:** long_audit_line_escapes_journal_query.py (root; runs its own journald in a private mount namespace)

## 4. The documented rotation cannot recover an audit file that has filled its XFS volume
- **Severity:** medium to low; one ordinary fault. Status names the failing worker. **Promise:** S5; docs/monitoring.md ("Rotate it by renaming it and sending SIGHUP", "free the space").
- **Trigger:** `s3.audit_file` fills its volume. The operator moves it to another file system and sends SIGHUP.
- **Expected:** a new file with the waiting lines. **Got:** after 20 s the volume has no visible audit file and is still full. A restart, the remaining remedy unless other files can be deleted, loses all 201 waiting lines.
- **How often:** 4 of 4. **Control** (4 MiB free): no line is lost.
- **Cause:** crates/barrow/src/server/audit_log.rs:183 keeps the descriptor of the unlinked file until the new file is open. That descriptor pins all blocks, and XFS needs free blocks to create a file, so each retry gets ENOSPC.
- **Script:** rotation_never_frees_full_audit_volume.py (root; mounts its own XFS image)

## 5. The expiry of a `null` delete marker is logged with an id that no client has seen
- **Severity:** low. **Promise:** S5 (`version_id`).
- **Trigger:** a lifecycle rule removes a delete marker that was added while versioning was suspended.
- **Expected:** `"version_id":"null"`, as in its DeleteObject line and for expired `null` objects. **Got:** the internal 48-digit id.
- **How often:** 2 of 2. **Control** (versioning enabled): the ids match.
- **Cause:** crates/gateway/src/audit.rs:46 prefers the deletion's version for any marker, also a removed one, which lifecycle names by its unique id.
- **Script:** expired_null_marker_has_wrong_audit_id.py

## 6. Idle connections keep 512 KiB each after a large document, outside the memory bound
- **Severity:** medium to low; valid requests, no fault. **Promise:** A6 (memory is independent of the load; documents take at most 1 GiB, while their requests run).
- **Trigger:** 3,000 keep-alive connections each send one DeleteObjects of 1 MiB, 4 at a time, read the 200, and stay idle. By the code, a Complete does the same.
- **Expected:** the memory is freed. **Got:** 1,463 and 1,483 MiB more RSS, 10 s after the last response. That extrapolates to 4 GiB at 8,192 connections. Documents of 300 kB, the size of a master's part list, kept 190 KiB each (one run).
- **How often:** 2 of 2. **Control** (the same bytes to PutObjectTagging): 161 MiB.
- **Cause:** crates/s3/src/http_server.rs:189 frees hyper's read buffer only if the response has no body.
- **Script:** idle_connections_keep_read_buffers.py

## 7. `revoke-key` fails on a full cluster, and the leaked key goes on reading and deleting masters
- **Severity:** medium. The command reports its failure, and removing the key from every node's file remains possible. **Promise:** S3 with a tolerated fault (full disks). docs/security.md requires only 9 disks of each set, and the runbook's "Full cluster" does not mention it. docs/disk-format.md does say that new registers are refused.
- **Trigger:** the only set falls below a quarter of its reserve (`fault set --capacity`, as if another program had filled it). The operator runs `aws s3 rm --recursive` on 1,200 objects of a versioned bucket, and then the cluster's first `revoke-key`.
- **Expected:** exit 0 and 403. **Got:** exit 2 (`too many disks of set 0 are full`) after 3 attempts. The key gets 200 for a master on all 3 nodes, and 204 for its permanent deletion.
- **How often:** 2 of 2. **Control** (the same full set without the deletions): exit 0 and 403.
- **Cause:** the first revocation creates its register (crates/gateway/src/revocations.rs:109). crates/disk/src/registers/growth.rs:54-57 charges a new register to the last 256 KiB (crates/disk/src/space.rs:146), which the flushes of noncurrent versions have used up. Nothing is reserved for it.
- **Script:** full_set_refuses_revocation.py

## 8. On a full set, releasing the legal hold of a small noncurrent version gets 500 (a lead of clients2)
- **Severity:** low; the version cannot be deleted until space is freed otherwise. **Promise:** G4; docs/disk-format.md ("Refusals are 507").
- **Trigger:** a set below a quarter of its reserve; 40 releases on noncurrent versions of 12,000 bytes.
- **Expected:** 200 or 507. **Got:** 21 times 200, then 19 times 500 `InternalError`. These 21 requests use up the same 256 KiB that find 7 needs.
- **How often:** 2 of 2. **Control** (13,000 bytes, so not inline): 40 times 200.
- **Cause:** the change copies the inline version into the key's record. crates/protocol/src/records/demand.rs:34-36 does not count that as a demand for space, so the disks refuse only the accept (growth.rs:57), whose outcome is unknown.
- **Script:** full_set_answers_500_to_hold_release.py

## 9. `aws s3 rm --recursive` on a full versioned cluster leaves it unable to delete masters (the most severe)
- **Severity:** high at this scale; plain use, and only Barrow writes to the disks. The reserve here is 2 MiB and lasts for about 5,000 markers. A reserve of 1 GiB extrapolates to 2 million per set, which I did not test.
- **Promise:** G4 (a full set still deletes), V6, and the runbook's "Full cluster". The exception in docs/promises.md applies only while *another program* takes the last blocks; E22 is worded more widely.
- **Trigger:** 12 tmpfs disks of 32 MiB, a versioned bucket with 8,000 small objects, and masters until 507. Then `aws s3 rm --recursive` of the small objects.
- **Expected:** deleting a master by version id still works and frees space. **Got:** after 4,400 to 4,900 markers, the sampled disk has 0 to 320 KiB free. Every deletion of a master gets 503 (`set 0 has 8 usable disks`) or 507, also 20 s after a restart of all nodes. A GET and a listing still work. I did not wait longer, or try an expansion.
- **How often:** 3 of 3 runs that reached the deletions, and on 9a80edb. In a fourth, `aws s3 rm` had not ended after 400 s. **Control** (no markers): all 10 deletions get 204.
- **Cause:** crates/protocol/src/records/demand.rs:52 classifies a delete marker as `Essential`, although it frees nothing and grows the record. crates/disk/src/registers/growth.rs:54 never refuses growth below 1 KiB, so markers use the whole reserve. By the code, the databases then freeze, and crates/disk/src/registers/mod.rs:259 gives deletions that free space no more log than markers. A thaw needs a quarter of the reserve, which only a deletion can free. I did not confirm the frozen state in a log.
- **Script:** delete_markers_block_all_deletions.py (root; mounts its own tmpfs disks; about 3 minutes)

## What held
- check_audit_log_under_faults.py: one run of 400 s and about 9,000 requests through the generated HAProxy, with stops, kills, pauses, partitions and a rotation before each fault. Each answered request other than a stored part had exactly one line (not checked within 0.5 s of a kill). No change with `refused` or 503 took effect; parts were not checked for that.
- AWS CLI, CRT, s5cmd, mc, rclone and s3cmd over TLS and HAProxy: 759 uploads, copies and verified downloads without a failure, during 4 stops, 3 kills, 2 partitions and a pause of 140 s.
- The same clients with the first reply of every change lost: uploads and copies succeed with the documented rights. Only clients that are not promised one application add a second version.
- About 4,100 mutated requests: no crash, no 500 or 503, and no forged log line.
- 300 paged version listings against a model, with NUL, `?` and U+10FFFF in keys, and markers outside the prefix. About 1,800 expiries during pauses had their lines, except for find 5.
- Prefix rights with five tools; PutObject of exactly 5 GiB and of one byte more; 600 buckets with the largest rules and tags; 2,500 versions of a key deleted by each of mc, s5cmd and rclone; a retention until 9999-12-31.

## Seen once, without a script
- AWS CLI's retry of an Abort whose reply was lost gets `NoSuchUpload` and exits 254.
- DeleteObjects repeats an invalid `VersionId` with a control character, which makes its whole response invalid XML.
- With rights on `masters/show-a/*`, rclone and `mc mirror` as a reader need the trailing slash.
- In a new bucket without versioning, HEAD has `x-amz-version-id: null` for a key that had versions in the deleted bucket of that name.

## Untried leads
- Find 9 through a lifecycle `Expiration` rule, which would need no operator; on ext4 or XFS; with a larger reserve.
- A change of settings that grows a bucket's record by over 1 KiB while one set is in find 7's state may stay pending and block later changes.
- 32 KiB of query parameters or `If-Match` entries take about 1 MiB for each waiting request. DeleteObjects still repeats a `Key` of 4 MiB as up to 24 MB.
- Adding and removing a delete marker have identical audit fields. A queued UploadPart whose client disconnects has no line.
- A repeated CopyObject whose source was replaced omits or changes `x-amz-copy-source-version-id`.
- The Java, C++, JavaScript and Rust SDKs; HAProxy with the PROXY protocol or DNS; revocations across a reset.
