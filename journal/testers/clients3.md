# clients3: clients and admission at e76d598

Scripts are in scripts/clients3: `python3 SCRIPT BARROW [--control]`, with optional `BASE_PORT` and `TMPDIR`.
All use default settings. Finds 1 to 7 are regressions from 9a80edb. Finds 2 to 5 send all traffic to one node, without HAProxy.

## 1. One node with a slow link, which no quorum needs, stalls all writers of a contended key
- **Severity:** medium to high. **Promise:** A3 (requests proceed without slow disks while a quorum remains), B9.
- **Trigger:** 6 nodes with 8 ms disks. 20 writers send 1 kB PutObjects of one key through 5 nodes. The sixth node's replies are delayed by 1 s.
- **Expected:** the healthy median of 2 s. **Got:** medians of 51 and 45 s; 6 of 22 and 3 of 25 requests had no answer in 60 s. A delay of 0.2 s gives 16 s (one run).
- **How often:** 2 of 2. **Control** (same fault, a key whose queue is on another node): 2.1 s, no errors. 9a80edb: 0.95 s, no errors.
- **Cause:** crates/set_client/src/register/queue.rs:94 skips only `failed` members, and a poll under 2 s never fails. Each handoff of the ticket waits for the slow member's replies, and that wait renews the contended state (`record_delay` in `acquire_ticket`).
- **Script:** slow_peer_throttles_contended_key.py

## 2. A network stall of 1.5 s leaves a fast upload without any permit for 2 minutes
- **Severity:** medium. **Promise:** A3, B10 (healthy uploads starve).
- **Trigger:** 24 parts of other uploads arrive at 180 kB/s each, above the minimum rate. `aws s3 cp` of 400 MiB at 60 MiB/s stalls once for 1.5 s.
- **Expected:** about 10 s. **Got:** 128 s and 20 `SlowDown`, with 8 permits free. CRT: 129 s and 100 `SlowDown`. Both finish.
- **How often:** 2 of 2 (one run per client). **Control** (no stall): 9 s. 9a80edb: 10 s.
- **Cause:** crates/s3/src/rate_monitor.rs:72 marks a body slow for good after 1 s of lag. Only a fast body clears its sender (crates/admission/src/scheduler.rs:291), but scheduler/shares.rs:66-68 grants it no permit, so it waits out `SLOW_SENDER_RETENTION`.
- **Script:** brief_stall_starves_fast_master.py

## 3. A PutObject of 5 bytes exhausts its attempts beside 8 free permits and idle disks
- **Severity:** medium. **Promise:** X1, A3; docs/admission.md (`SlowDown` is the last resort).
- **Trigger:** one boto3 client has 24 PutObjects running at 180 kB/s each, and sends a small one.
- **Expected:** 200. **Got:** `SlowDown` on all 3 attempts, after 152 s.
- **How often:** 2 of 2. **Control** (20 slow bodies) and 9a80edb: stored at once.
- **Cause:** crates/admission/src/scheduler.rs:237 assigns every PutObject of that address, key and `User-Agent` to the slow share, whatever its size. scheduler/shares.rs:66-68 refuses even its last attempt, and scheduler/eviction.rs:57-65 evicts nothing above the minimum rate for it.
- **Script:** small_put_fails_beside_free_permits.py

## 4. A stream at 16 times the minimum rate is evicted, and its upload fails
- **Severity:** medium. **Promise:** A7 (`RequestTimeout` only behind 128 KiB/s), X1. The new docs/admission.md describes this eviction.
- **Trigger:** 31 parts at 660 KiB/s each and `rclone rcat --size` at 2 MiB/s hold the permits. One further request waits for 3 s.
- **Expected:** it waits a few more seconds, and all succeed. **Got:** 400 `RequestTimeout` for the fastest body, and rclone exits 1, because it cannot resend a stream.
- **How often:** 2 of 2. **Control** (no waiter) and 9a80edb: exit 0.
- **Cause:** crates/s3/src/rate_monitor.rs:72 calls any body slow after 5 s of waiting, at any rate. crates/admission/src/scheduler/eviction.rs:21-28 and :60 evict the newest, and ignore `can_resend_body`.
- **Script:** body_above_minimum_rate_is_evicted.py

## 5. Stale PutObjects sleep with their permits, so one wrong client clock takes all 32
- **Severity:** medium. **Promise:** A3, B10 (permit hoarding).
- **Trigger:** default `s5cmd cp`, 60 s behind, replaces 600 small objects that another client has just written.
- **Expected:** no effect on others. **Got:** 32 permits in use and 224 waiters; another client's parts wait 16 s each. s5cmd takes 39 s instead of 0.9 s.
- **How often:** 2 of 2. **Control** (right clock): 0.3 s. 9a80edb: 0.2 s.
- **Cause:** crates/gateway/src/put.rs:255 sleeps for 2 s under the permit. The body was fast, so no share limits it.
- **Script:** stale_puts_hold_every_permit.py

## 6. A revoked key replaces an object after `revoke-key` has returned
- **Severity:** low to medium; the window is 2 s. **Promise:** S3 ("Only a change that is already being committed can finish").
- **Trigger:** `mc cp`, 60 s behind, onto a freshly written key. Its access key is revoked 0.5 s later.
- **Expected:** 403. **Got:** GET returns the original 0.5 s after the revocation; then the object is replaced and mc exits 0.
- **How often:** 2 of 2. **Control** (right clock) and 9a80edb: the write finishes before the revocation.
- **Cause:** the last check is `repeat_before_write` (crates/s3/src/payload/upload.rs:103). crates/gateway/src/put.rs:255-272 sleeps and starts another publication without one.
- **Script:** revoked_key_publishes_stale_put.py

## 7. boto3 with a clock 5 s behind cannot stream onto a freshly written key (rest of fixes1, find 2)
- **Severity:** low. **Promise:** X1.
- **Trigger:** `put_object(Body=get_object(...)["Body"], ContentLength=...)` over TLS. **Expected:** 200. **Got:** `UnseekableStreamError` at the retry.
- **How often:** 2 of 2. **Control** (right clock) and 9a80edb: stored.
- **Cause:** crates/s3/src/protocol/client.rs:95 assumes that botocore can always resend.
- **Script:** stale_refusal_fails_boto3_stream.py

## 8. The node with the right clock refuses valid presigned URLs (a lead of clients2; also on 9a80edb)
- **Severity:** low; the 503 is safe, and two clocks have no majority. **Promise:** the fault model (clock errors are tolerated; reads need 8 disks).
- **Trigger:** of 3 nodes, one is down and one is 2 hours ahead. **Expected:** 200. **Got:** 503; signed headers get 200.
- **How often:** 2 of 2. **Control** (no node down): 200.
- **Cause:** crates/set_client/src/peer_clocks.rs:92 takes the later of two clocks as the median.
- **Script:** right_clock_refuses_presigned_urls.py

## What held
- frozen_node_applies_abandoned_put.py (passes): 48 direct and 11 HAProxy PutObjects of s5cmd and rclone, abandoned at a frozen node, undid no later write.
- Two AWS CLI masters on 20 Mbit/s links finished, after 32 `SlowDown` in 8 minutes beside 8 free permits (9a80edb: none). I removed the limit after those 8 minutes.

## Seen once
- Find 1 with `--freeze`: one 500 among 338 writes, and a maximum of 20 s.
- Without any fault, the contended key of find 1 has a median of 2 s, against 0.64 s in one run of 9a80edb; its maximum is lower.

## Untried leads
- I ran no recorded history under faults, and did not test memory bounds, bad input, rights or the audit log's completeness and rotation.
- The leads of clients2.md and fixes1.md, except find 8.
- By find 4's rule, 16 parts of 64 MiB on a 1 Gbit/s link count as slow. Retried PutObjects of mc, s5cmd and rclone should never reach the protection of a third attempt.
- Stalled bodies are no longer evicted for requests that wait for their set, but their announced bytes count against its space (crates/replica/src/write/space.rs:25).
- One key's matching refusal confirms a whole delayed DeleteObjects (crates/s3/src/operations/delete.rs:139).
- Whole seconds in AWS CLI listings may hide a replacement in the same second from `sync --exact-timestamps`.
