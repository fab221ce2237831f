# clients2: clients and connectors at 9a80edb

Scripts are in scripts/clients2, beside an unchanged copy of `harness.py`. Run them with python.

## 1. A slow Complete destroys a version and omits the default retention, long after versioning and object lock were enabled
- **Severity:** data loss, in a window as long as the rebuild (18 s here; minutes in N73). **Promise:** V1 (a version exists until deleted; a setting applies to every request that starts after its acknowledgement), V3.
- **Trigger:** 3 disks miss an upload's parts and return at 1 MB/s, and a holder dies, so Complete rebuilds shards. Its client times out. Versioning and a default COMPLIANCE retention are acknowledged, and the old master is listed and read as version `null`. The client then sends Complete again.
- **Expected:** two versions, the new one locked. **Got:** 200; the old master is gone, the new one is `null` without retention, and deleting it by version id gets 204.
- **Caveat:** the documents permit the old settings for the first, unanswered Complete. The only acknowledged one started after the settings. A legal hold set on the old master meanwhile does protect it (1 run).
- **How often:** 3 of 3. **Control** (no first Complete, same faults): both versions exist, and the deletion gets 403.
- **Cause:** crates/gateway/src/completion/mod.rs:136 reads the bucket before the rebuild, and :147 publishes with that copy. Only revocations are read again. PutObject reads its policy after the body.
- **Script:** slow_complete_ignores_versioning_and_lock.py (30 s).

## 2. A presigned URL with a signed Range returns the whole object
- **Severity:** disclosure of bytes that the signer did not grant. **Promise:** S1, X2. No document says in so many words that a signed `Range` confines a URL, but omitting or changing it gets 403.
- **Trigger:** boto3 (Version 4) presigns GetObject with `Range="bytes=0-99"`. The holder sends that header and an unsigned `If-Range: "other"`.
- **Expected:** 100 bytes or an error. **Got:** 200 and all 8,388,608 bytes.
- **How often:** 3 of 3. **Control** (no `If-Range`): 206 and 100 bytes.
- **Cause:** crates/s3/src/operations/get.rs:134 drops the range if `is_range_current` (protocol/conditions.rs:85) is false, whether or not `If-Range` is signed.
- **Script:** presigned_range_widened_by_if_range.py.

## 3. GET with the part number that GetObjectAttributes lists returns another part
- **Severity:** wrong answer, without faults; few clients skip part numbers. **Promise:** X2 (`partNumber`).
- **Trigger:** complete an upload with parts 1, 3, 4 and 5, and GET each part that GetObjectAttributes lists.
- **Expected:** the listed checksums. **Got:** the list has 1, 3, 4, 5; `partNumber=3` returns part 4, `4` returns part 5, and `5` gets `InvalidPart`.
- **How often:** 3 of 3. **Control** (parts 1 to 4): all match.
- **Cause:** crates/s3/src/operations/get.rs:159 selects by position, while :194 lists the upload's numbers.
- **Script:** part_number_returns_other_part.py.

## 4. boto3's default presigned PUT of an empty file with its CRC32 gets 403
- **Severity:** low; a valid request is refused. **Promise:** X2 (Version 2 URLs, `x-amz-*` in a URL).
- **Trigger:** `generate_presigned_url("put_object", {..., "ChecksumCRC32": "AAAAAA=="})` and an empty body. **Expected:** 200. **Got:** 403 `SignatureDoesNotMatch`.
- **How often:** 3 of 3. **Control** (one byte): 200.
- **Cause:** crates/s3/src/protocol/normalization.rs:35 drops that value as the JavaScript SDK's placeholder, before Version 2 computes the signature over it.
- **Script:** presigned_zero_crc32_is_refused.py.

## 5. A partition of 22 s at Complete fails the whole upload of mc and of the CRT client
- **Severity:** a fully sent master fails, if the client has no other node (no load balancer). **Promise:** A5; docs/admission.md#isolated-nodes ("Retries wait for the partition to end"; a client outlasts one queue timeout "if it does not send `amz-sdk-request`").
- **Trigger:** `mc cp` or `aws s3 cp` (CRT) of 60 MiB. The gateway is partitioned from its peers for 22 s when Complete arrives.
- **Expected:** the second attempt waits up to 25 s and succeeds. **Got:** each retry gets 503 at once. mc uses its 10 attempts in 11 to 12 s, CRT its 6 in 8 to 17 s. Both exit 1, and there is no object.
- **How often:** 3 of 3 for each. **Control** (the same partition at part 2): 2 of 2 succeed. The classic CLI and rclone wait and succeed at Complete too; s5cmd and s3cmd succeed through their own backoff (1 run).
- **Cause:** crates/s3/src/admission.rs:159 (`is_retry`, used at :49 and :139) reads only `amz-sdk-request`. mc omits it, and CRT always sends `attempt=1` (as in N5). A node remembers refused parts, but not refused Completes.
- **Script:** isolated_node_refuses_retries_of_complete.py (30 s; AWS CLI 2 and mc first on PATH).

## 6. A repeated sync fails with the documented rights
- **Severity:** plain use fails on every later run; no loss. **Promise:** X1; docs/clients.md ("`write` suffices for an upload ... a `sync` needs `list`").
- **Trigger:** a key with `write` and `list` syncs an unchanged file of 60 MiB three times. **Expected:** exit 0 each time.
- **Got:** s3cmd exits 0, 77, 77. s5cmd exits 0, 1, 1 if the first upload began in the second of the file's modification.
- **How often:** 2 of 2 for each. **Control** (also `read`, and a file 2 s older): all 0.
- **Cause:** s3cmd sends HeadObject for a multipart ETag, which needs `read`. For s5cmd, crates/s3/src/protocol/time.rs:17 truncates `LastModified` to before the file's time, so it uploads again and lacks `overwrite`. Correcting the document may be the right fix.
- **Script:** documented_rights_do_not_suffice_for_sync.py (s3cmd and s5cmd on PATH).

## 7. A refused empty PutObject stalls the next upload of boto3 1.35 for 60 s
- **Severity:** low. The defect is in older botocore (1.45 is not affected), and Barrow's workaround for it is incomplete. **Promise:** X1.
- **Trigger:** an empty PutObject is refused before its body is read (here `NoSuchBucket`; by the code also 403 and `SlowDown`). The next request on the connection is another PutObject.
- **Expected:** a prompt 200. **Got:** a read timeout of 60 s, and then a successful retry.
- **How often:** 2 of 2 with boto3 1.35.99. **Control** (a refused body of one byte): 0.0 s.
- **Cause:** crates/s3/src/payload/mod.rs:121 sends `100 Continue` only if the body is read. :70 marks an empty body as read, so service.rs:91 keeps the connection open.
- **Script:** refused_empty_put_stalls_next_upload.py (70 s; installs that boto3 with pip).

## 8. A PutObject with other bytes but the same MD5 is acknowledged and not stored
- **Severity:** an acknowledged write is dropped, but it needs a constructed MD5 collision. It is the shortcut of N2 and N3, with another trigger. **Promise:** C2, X4.
- **Trigger:** a key with only `write` uploads the two texts of a published collision to one key, each with its signed SHA-256. **Expected:** 200, 403. **Got:** 200, 200, and GET returns the first.
- **How often:** 2 of 2. **Control** (another MD5): 403.
- **Cause:** crates/gateway/src/put_rules/mod.rs:122 compares only size and MD5, unless both have a checksum of one algorithm.
- **Script:** put_with_equal_md5_is_dropped.py.

## 9. Without `overwrite`, PutObject ignores `If-None-Match: <ETag>`
- **Severity:** low; a wrong answer, and nothing changes. **Promise:** C2, X2.
- **Trigger:** a key with `write` and `read` sends the same body again with `If-None-Match` of the current ETag. **Expected:** 412. **Got:** 200.
- **How often:** 2 of 2. **Control** (the key also has `overwrite`): 412.
- **Cause:** crates/s3/src/operations/put.rs:36 replaces the client's condition with `*`, and :82 then accepts an identical object.
- **Script:** missing_overwrite_right_disables_if_none_match.py.

## 10. The nonexistent bucket `masters?<version id>` lists a noncurrent version (a lead of versions.md)
- **Severity:** low. **Promise:** C4, L1. **Trigger:** ListObjects with that bucket name. **Expected:** 404. **Got:** 200 and the key.
- **How often:** 2 of 2. **Control** (another suffix): 404.
- **Cause:** crates/protocol/src/records/version/index.rs:148 stores versions under that scope, and crates/gateway/src/listing/mod.rs:77 checks the bucket only for an empty page.
- **Script:** bucket_name_with_version_id_lists_version.py.

## What held
- check_client_model_under_faults.py: 2 runs (240 and 200 s) with boto3, TLS and 2 sets, during 65 kills, pauses, partitions, wipes, rollbacks and full restarts. No violation in 2,921 paged listings, 4,790 uploaded or copied parts, 2,653 range and part reads, and 8,572 requests of revoked keys.
- Revocations before and during an expansion, with only the added nodes restarted afterwards.
- 2,372 version listings while newer versions were added and deleted; DeleteObjects with BOM, U+0085, U+2028 and control characters.
- Presigned URLs of all six clients; boto3's of both versions also with virtual hosts and multipart operations. `aws s3 cp --no-overwrite`, also with CRT.
- Releasing legal holds of noncurrent masters, deleting versions and `revoke-key` on a full set gave no 507. I did not verify that it was below a quarter of the reserve, or try a hold on an inline version.

## Seen once, without a script
- GET with the `partNumber` of an empty last part is 200 with no bytes and no `Content-Range`. I know no client that fails on it.
- boto3's Version 2 URLs for GetObjectRetention, GetObjectLegalHold and GetObjectAttributes get 403 `SignatureDoesNotMatch`.
- boto3 can store 88 metadata entries, but its GET then fails, probably at Python's limit of 100 headers.
- s3cmd's multipart copy of a locked object into a bucket without object lock gets 400.

## Untried leads
- Find 5 for Create, PutObject and downloads, and behind HAProxy; the queue priority of CRT's PutObject retries.
- The Java and C++ SDKs (Maven is not among this machine's registries); a retention until 9999-12-31; revocations across a reset or salvage; `s3.audit_file` rotation.
- With 3 nodes, one down and one clock ahead, the median is the wrong clock (crates/set_client/src/peer_clocks.rs), so the correct node should answer 503 to presigned URLs.
- A queued UploadPartCopy whose source is deleted during a rolling restart.
