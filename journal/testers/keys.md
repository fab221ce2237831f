# Access keys, quotas, audit log and CRC64NVME (issue 47), commit 86947ed0

The scripts are in `scripts/keys/` of `scripts.tar.gz`. Each takes the program as its first argument. The comparisons with release 0.4.0 need `OLD_BINARY`, and the stock clients `CLIENTS_BIN` and `TOOLS_BIN`.

| Find | Outcome |
|---|---|
| 1 | [Fixed](../created-keys.md#expiry), also for nodes that start after the step back: `clocks_that_are_set_back_after_an_outage_revive_no_key` |
| 2 | [Fixed](../quotas.md#a-node-without-reports): `started_node_accepts_nothing_in_a_full_bucket` |
| 3 | Fixed: the key's record stores the second checksum |
| `mc watch` | Open, and a known issue |
| `stored_formats/state.rs` | Fixed: the header is tolerated only where the expected state lacks it |

## Promises

- A created key works on every node, expires with its running requests, is not extended by a wrong clock, is encrypted on the disks and survives a rotation.
- A quota counts open uploads. Refusals begin and end within 30 s. Running masters and deletions work.
- `sent_bytes` is at least what the client has received. Changes of keys and quotas are logged.
- Every new object has a CRC64NVME, which copies keep. A request of an ordinary key makes no more calls than before.

## 1. Medium: an expired key works again after an outage and a later step back of the clocks

- **Promise.** Issue 47: "a wrong clock must not extend it". `docs/clocks.md`: if most clocks are set back by over a minute, requests with an expiring key get 503.
  Its exception is an outage during which the clocks "were wrong too". Here they are correct throughout the outage.
- **Trigger.** Create a key for 70 s. Stop all nodes for 80 s, and restart them. The key gets 403 and is listed as `expired`. Then set the clocks back by 90 s.
- **Expected** 403 or 503. **Got** 200 on every node, and `list-keys` shows `active` again.
- **Frequency.** 2 of 2 runs, 18 of 18 requests each. **Control** without the outage: 18 of 18 get 403.
- **Cause.** `crates/protocol/src/records/access_key.rs:85-88` detects a step back only as the wall clock's lag behind the counted time, saturated at 0.
  An outage leaves the counted time behind until `confirm-clock`, so a step back of up to that delay plus a minute is invisible. No node remembers that the key has expired.
  The extension is bounded by the outages since the key's creation. Either keep the highest wall time that the set has seen and answer 503 below it, or widen the documented exception.
- **Script.** `expired_key_works_again.py`

## 2. Low: a restarted node accepts new masters in a full bucket

- **Promise.** `docs/quotas.md`: refusals begin within 30 s after a bucket reaches its quota. Its exception for a restarted node applies only while a set cannot report.
- **Trigger.** A bucket has been at 200% for over 30 s, and every set is healthy. Restart one node, and send it CreateMultipartUpload.
- **Expected** 403 or 503. **Got** 200 until the next report, for 0.8 to 3.5 s. Each such master can then finish, and a rolling restart has one such interval per node.
  A node that resumed after a pause of 36 s also accepted one PutObject.
- **Frequency.** 4 of 4 restarts; 35 uploads accepted in the script's 3. **Control** without restarts: 0.
- **Cause.** `crates/s3/src/quota.rs:15` treats a missing report as "not exceeded" (`crates/gateway/src/quotas.rs:38`), and a starting node neither requests one nor waits for one.
- **Script.** `restarted_node_ignores_quota.py`

## 3. Low: HeadObject in checksum mode makes one more call than in 0.4.0, and waits for a disk

- **Promise.** Issue 47: "a request of an ordinary key makes no more calls than before". The cause is the checksum, not the key lookup.
- **Trigger.** A node's first HeadObject with `x-amz-checksum-mode: ENABLED` for a sharded object that has a CRC32, which is boto3's default.
- **Expected** 24 calls, as in 0.4.0. **Got** 25. With 20 ms of disk latency, the request took 28 ms instead of 4 ms.
- **Frequency.** 2 of 2 runs, of 200 objects each. **Control** without that header: 24 calls in both releases.
- **Cause.** `crates/s3/src/operations/get.rs:88` calls `derive_additional_crc64` (`crates/gateway/src/objects.rs:126`), which loads the manifest.
- **Script.** `head_object_calls.py`

## The studio's scripts

`audit_omits_sent_bytes_and_key_changes.sh`, `promotion_drops_checksum.sh`, `prefix_key_reads_other_prefixes_in_settings.sh` and `restart_truncates_transcode.sh` exit with 0.
`mc_watch_gets_signature_error.sh` still exits with 1. Issue 47 does not name that defect, and `docs/known-issues.md` does not list it. The two scripts about sets were not run.

## Review of `stored_formats/state.rs`

Only 0d1aa671 changes the file; 8b9bb922 does not. It is as strict as before for everything that releases up to 0.4.0 have reported: each of their headers is still compared,
and the one tolerated header must equal the CRC of the body. It is weaker in one respect. The header is removed from both sides, so a CRC64NVME beside a CRC32 that
disappears goes unnoticed, after a repair or in a future archive of 0.5.0. Tolerate it only where the expected state lacks it, before that archive is recorded.

## What held

| Script | Checked |
|---|---|
| `client_matrix.py` | 27 combinations of algorithm, checksum type and size, written in a mixed cluster with 0.4.0 and after the upgrade. Whole, range and part reads and copies by botocore with the CRT's checksums. Downloads and copies by AWS CLI 1 and 2, its CRT client, rclone, s5cmd, mc and s3cmd. All bytes and CRCs were correct, and two checksums broke no client. `create-key` and `set-quota` refuse clearly in a mixed cluster |
| `keys_and_audit.py` | A node that was down; rotation with a node down; no secret in any file; expiry during a download; revocation; `sent_bytes` over TLS; audit lines; parts, Complete and deletion in a full bucket |
| `quota_delay_under_faults.py` | With two sets and full, slow, failing or stalled disks, refusals begin and end within 16 s |
| `quota_under_faults.py` | A faulty or paused coordinator ends no refusals. The script fails only by find 2 |
| `new_coordinator_undercounts_uploads.py` | 400 open uploads stay counted when the first node dies |
| `full_bucket_clients.py` | Five clients fail within 2 s and name the quota, and a refused move keeps its source |

## Not tested

The SDKs for Java, JavaScript and Go v2 by themselves, boto3 outside the AWS CLI, s3fs and obstore with two checksums; keys and quotas through an expansion or reset;
noncurrent versions in a quota; the quota's metrics and alert; `ChangeLayout` lines; presigned URLs of an expired key; the LUKS commands; a checker under concurrent load.
