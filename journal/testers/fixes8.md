# fixes8: commits b2eb0ee6..fb6a0d94

The scripts are in scripts/fixes8/. `BASE_PORT` moves their ports. The machine's load average was 100 to 230.

## 1. A revoked key deletes an object 20 s after `revoke-key` returned (regression of d545a77d)

- **Severity.** Medium. The object is lost, but the trigger needs a full secondary pool.
- **Promise.** S3; docs/security.md#revoke-a-key: "Only a change that is already being committed can finish."
- **Trigger.** A key is contended, and 250 clients change its tags through one node (fsyncs of 40 ms). Another access key sends DeleteObject, and is revoked 0.3 s later, while the request waits for a permit.
- **Expected** 403 and an intact object. **Got** 204 after 21 s, and then 404 for the object.
- **How often.** 3 of 3. b9f9a767 and 9a80edb answer 403 (1 run each).
- **Control.** Without contention the request waits in the primary queue and gets 403, 2 of 2.
- **Cause.** crates/s3/src/admission.rs:50 checks revocations after the primary permit, which is now granted at once. The wait has moved to crates/s3/src/pool_permit.rs:30, and no check follows it
  (operations/delete.rs:71). By reading, changes of tags, retention and legal hold (tagging.rs:38), Create and Abort (multipart.rs:44, 118) have the same gap.
- **Script.** `revoked_key_deletes_from_secondary_queue.py`

## 2. A steady body below 512 KiB/s counts as stalled, and the oldest upload gets 500 and 507 (regression of 485d1bb0)

- **Severity.** Medium. It takes no fault, only a nearly full set. 16 parts in flight on a link below 67 Mbit/s have such a rate.
- **Promise.** G3; docs/admission.md: the newest upload gets 507, and a part waits for the bodies in flight "unless they have stalled for 4 s".
- **Trigger.** A part of the oldest upload arrives at 200 or 400 kB/s, with a write every 100 ms. That is above `s3.min_body_rate`. A newer upload sends fast parts.
- **Expected** 200 for the older part and 507 for the newer upload. **Got:** the newer upload takes the announced space and completes. The older part gets 500 after its whole body, and its retry 507.
- **How often.** 3 of 3; the retry was sent in 2. b9f9a767 and 9a80edb pass (1 run each).
- **Control.** At 1.5 MB/s the older part gets 200, and the newer upload 507, 2 of 2.
- **Cause.** crates/disk/src/disk/write_meter/mod.rs:235 omits a shard 4 s after its last payload frame (crates/replica/src/write/space.rs:27). The gateway sends one frame per 2 MiB of body
  (crates/set_client/src/write/attempt.rs:28, 181), which takes 16 s at the minimum rate.
- **Script.** `steady_part_loses_its_space.py`

## 3. PutObjects of a contended key get no response in 3 attempts of 60 s (regression, probably of 9d951eb2)

- **Severity.** Low to medium. It needs the load that the commit targets, and moves the failures from Create to PutObject. The journal lists only the cost to Complete.
- **Promise.** B8, A2 (a body gets `SlowDown` after 50 s), X1.
- **Trigger.** 200 clients upload one key with multipart in a loop, on 3 nodes with fsyncs of 20 ms. Four others put 100 bytes to it, with 3 attempts and a timeout of 60 s each, as boto3 does.
- **Expected** a response within 60 s, and a success within 3 attempts. **Got** 2, 4 and 4 calls that failed every attempt. Attempts 2 and 3 had no response. In one run of 230 s no PutObject succeeded.
- **How often.** 3 of 3. No PutObject failed all attempts on b9f9a767 (2 runs, slowest 52 s; 2 and 3 Creates did) or on 9a80edb (1 run, slowest 40 s).
- **Control.** With 12 multipart writers, 154 of 154 PutObjects succeed at their first attempt.
- **Cause,** by reading, without a bisection. Creates bypass `non_urgent_mutex` (crates/set_client/src/resources/proposer_locks.rs:65), so nearly all clients accumulate in that queue. The slowest DeleteObject rose from 26 to 50 s.
  A PutObject waits there for up to 50 s per change (register/queue.rs:25), and nothing limits the sum of its changes and their repetitions to the client's timeout.
- **Script.** `creates_starve_put_of_contended_key.py` (4 minutes)

## No defect found

- `recorded_batched_reads.py`: 2 histories with 130,000 successful reads and 591 acknowledged writes of 2 keys. Each key had 24 and 10 readers on two nodes, under kills, pauses, delayed replies and connection resets.
  No read was stale or corrupt, or showed a write that got 503.
- `stock_clients_on_full_degraded_set.py`: aws, rclone, s5cmd and mc on 9 disks with room for 2 of 4 objects. Two read back byte-exact, and two got 507, in 2 runs and on b9f9a767.

## Leads

- On a nearly full set, a slow newer upload of rclone delayed the oldest one until 58 to 71 s (3 of 5 runs with varying sizes), instead of 9 to 16 s on both earlier programs. It never failed. Retest after fixing find 2, which may end that wait early.
- By reading: Complete and Abort wait for a ninth disk with their primary permit (crates/s3/src/admission.rs:47, 93), although docs/admission.md says that they use the secondary pool.
- By reading: a Complete gets `NoPermit` inside its epoch (crates/gateway/src/completion/mod.rs:194), and so ends the epoch that an identical running Complete shares.
- Not tested: the share of unevictable bodies and the list limits (read only), several sets, and mixed versions.
