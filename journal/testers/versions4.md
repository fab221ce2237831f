# Finds of `versions4` (a model) on b9f9a767

Scripts are in scripts/versions4/ and need only `python3`. `BASE_PORT` and `SCRATCH_DIRECTORY` move them.
Every find also shows on barrow-9a80edb (one run each), and every `--control` run on b9f9a767 passes (one run each).

## 1. A CopyObject whose client has disconnected replaces a later acknowledged master (medium-high)
- **Promise:** C2, D1. It is a remaining form of N17 and falls under exception E15, but it needs no proxy and no open connection. The README's known issues name only the proxy case.
- **Trigger:** one gateway is paused after a copy has read its source. The client sends no invocation id. It times out, closes its connection, repeats the copy on another node (200), and puts a new body (200). The gateway resumes. A disk latency of 100 ms only widens the window for the signal.
- **Expected:** the new body. **Got:** the copy's old body. Without versioning, the acknowledged master is gone.
- **How often:** 2 of 2 runs, 4 of 6 pauses. 9a80edb: 3 of 3 pauses. **Control:** with PutObjects instead of the copies, 0 of 3.
- **Cause:** crates/s3/src/operations/copy.rs:65 detaches the copy, and `client_left` is checked only for each chunk of the source (line 273), not before the publication. The request arrived promptly, so crates/protocol/src/records/key/signing_order.rs:112 never calls it stale, however late it publishes.
- **Stock client:** `s5cmd cp` between two keys, killed during the pause and followed by an upload through another node, lost that upload in 2 of 3 pauses (one run).
- **Possible fix:** check `client_left` before the publishing swap, or set `Delivery::Stalled` once the client has left.
- **Script:** abandoned_copy_undoes_later_write.py

## 2. A delayed bucket change undoes a later one, and versions are then deleted (medium)
- **Promise:** V1, and "A rule deletes nothing once its removal has been acknowledged" (docs/versioning.md). docs/promises.md admits it only by implication, and the README does not list it.
- **Trigger:** a paused node has PutBucketVersioning `Suspended` or PutBucketLifecycle without an invocation id, on a connection that stays open, as behind a proxy. The client repeats it elsewhere, and reverts it 3 s later. The node resumes.
- **Expected:** 503, as for a change of a key that was signed 4 s too early. **Got:** versioning is `Suspended` again and an overwrite destroys a version; the removed rule is back and deletes a new object.
- **How often:** 2 of 2 runs, both cases. **Control:** without the delayed attempt, nothing is lost. With `--close`, which closes its connection, 0 of 2.
- **Cause:** the fix of N17 covers only keys. `run_change` (crates/gateway/src/buckets/changes.rs:67) has no signing order.
- **Script:** delayed_bucket_change_undoes_later_one.py

## 3. A Complete that was refused with 412 publishes later, despite its invocation id (low-medium)
- **Promise:** U5 ("A repetition gets the same result"), C2. It is N19 for Complete.
- **Trigger:** a gateway is paused during attempt 1 of a Complete with `If-None-Match: *`, and the client closes the connection. Another object is put. Attempt 2, with the same invocation id, gets 412. That object is deleted, GET is 404, and the gateway resumes. The client does not abort the upload.
- **Expected:** 404. **Got:** 200 with the refused body.
- **How often:** 2 of 2. **Control:** without attempt 1, 404.
- **Cause:** Complete records no refusal. `begin_completion` fails at crates/protocol/src/records/key/mod.rs:308 without ending a running epoch, and crates/gateway/src/completion/mod.rs:111 returns that error.
- **Script:** refused_complete_publishes_later.py

## 4. After a bulk deletion, about 40% of the keys stay forwarded (low-medium)
- **Promise:** G5 ("An emptied forwarded key returns home within 2 s"). docs/placement.md excepts only a failed Create and a stopped node.
- **Trigger:** three DeleteObjects delete 3,000 masters of an added set, without any fault. Status exits 0, and 30 s later that set stops.
- **Expected:** 404 from the healthy home, and a successful PutObject. **Got:** no 404 for 44 and 39 of 100 sampled keys (9a80edb: 31). The PutObject of one such key got 503 in each run.
- **How often:** 2 of 2. **Control:** at 100 deletions a second, 0 of 100.
- **Cause:** crates/set_client/src/register/keys.rs:72 drops emptied keys beyond 1,024, and no scan finds them later.
- **Script:** bulk_deletion_leaves_keys_forwarded.py (about 3 minutes)

## 5. DeleteObjects ignores an empty `VersionId` and an `If-Match` header, and deletes the current object (low)
- **Promise:** X3, C3 ("an unsupported request changes nothing").
- **Trigger:** an entry with `<VersionId></VersionId>`, or an `If-Match` header that does not hold.
- **Expected:** an error. **Got:** 200, and the object of an unversioned bucket is gone. I did not compare Amazon S3.
- **How often:** 2 of 2. **Control:** DeleteObject answers 400 and 412 for the same arguments.
- **Cause:** `find_token` treats an empty element as absent (crates/s3/src/operations/delete.rs:49). crates/s3/src/operation.rs:144 lacks DeleteObjects.
- **Script:** delete_objects_ignores_restrictions.py

## 6. The retry of an applied deletion with `versionId` and `If-Match` gets 404 (low)
- **Promise:** C5. docs/uploads.md says that such a retry lacks only `x-amz-delete-marker`.
- **Trigger:** a key with 70 recorded answers, and two attempts with one invocation id.
- **Expected:** 204 twice. **Got:** 204, then `NoSuchVersion`.
- **How often:** 2 of 2. **Control:** with 10 answers, 204 twice.
- **Cause:** `is_repeatable` (crates/protocol/src/records/key/mod.rs:252) ignores the condition.
- **Script:** retried_conditional_version_deletion_gets_404.py

## 7. An object from before versioning is not treated as version `null` until its key changes (low)
- **Promise:** docs/versioning.md (`null` "is also the id of an object from before versioning").
- **Trigger:** put an object and enable versioning. ListObjectVersions shows `null`.
- **Expected:** HEAD with `versionId=null` names that version, and a copy of `key?versionId=null` to `key` succeeds. **Got:** no `x-amz-version-id`, and 400 `InvalidRequest`.
- **How often:** 2 of 2. **Control:** after an empty PutObjectTagging, both are right.
- **Cause:** crates/gateway/src/objects.rs:48 takes the key's history for the bucket's versioning, and crates/s3/src/operations/copy.rs:148 depends on that.
- **Script:** null_version_of_older_object_is_unknown.py

## Without a violation
- check_metadata_model.py compares replies with an exact model of 8 buckets: versioning, suspension, legal holds, tags, conditions, both copies, recreated buckets, and four listings with prefixes, delimiters, markers and pages of 1 to 1,000. About 17,000 operations.
- check_concurrent_metadata.py checks shared versioned keys, a mutex of conditional writes, DeleteBucket against writers, and lifecycle against holds and restorations. About 3,400 rounds.
- Each ran three times, with two expansions and forwarded keys: without faults; with kills, pauses and emptied nodes; and with kills and pauses that replace nodes of 9a80edb by b9f9a767.
- Lifecycle with the coordinator's disk full, failing, slow or stalled: objects expired within 26 s.
- Bucket creation, changes and deletion beside a set with an eighth of its reserve. 32 concurrent writers of one bucket's tags.

## Seen once, without a control
- In the concurrent run without faults, one UploadPart got 500, and four requests got "the node is cut off". Probable causes are a racing DeleteBucket and added nodes that had just started.
- CopyObject ignores a wrong `x-amz-checksum-crc32`.

## Not tried
- A delayed CreateBucket should revive a deleted bucket even with an invocation id.
- `version-id-marker=null` should skip a key's older versions once `null` is deleted (crates/gateway/src/listing/versions.rs, `expand_head`). Barrow's own markers avoid it.
- One-way partitions, rollbacks and wrong clocks under these two checkers. Retention dates under faults.
- Releasing the legal hold of a noncurrent inline version below a quarter of the reserve.
