# Tester clients5, commit defff8e9

Scripts are in scripts/clients5 (`BASE_PORT` moves the ports).

## 1. High: a gateway that returns from a partition resumes a DeleteObjects, and deletes objects that were uploaded minutes later

- **Promise:** C2, B9; docs/promises.md "cutting off ... nodes may cost time, but never a right answer"; docs/uploads.md#delayed-requests. The known issue about writes that "look like a live one" names a proxy's delay. Here no proxy delays anything: the gateway itself applies the request 150 s late. b023245d covers only requests that arrived late.
- **Trigger:** 4 nodes, the generated HAProxy configuration, stock s3cmd, correct clocks. Node 0 loses its network during `s3cmd del -r` (1,000 keys). HAProxy closes the connection after 130 s, and that close is lost. s3cmd retries through another node and exits 0. The listing is empty. `s3cmd put -r` uploads 50 new objects and exits 0. The partition ends at 152 s.
- **Expected:** 50 objects. **Got:** all 50 are 404.
- **Control:** node 0 is killed and restarted instead: 0 lost.
- **Cause:** `is_prompt` depends only on the arrival (crates/protocol/src/records/key/signing_order.rs:70, crates/s3/src/operations/delete.rs:141), so no deletion of a prompt request ever compares signatures, and the request may run for 6 hours. During the partition it fails only 32 keys at a time (revocation.rs:57), so most keys remain for afterwards. S3 sockets have no TCP keepalive (crates/s3/src/server.rs:50), and s3cmd is sent no byte, so the node never learns of the close. Bucket changes already lose the excuse after 3 s (`MAX_PROMPT_AGE`).
- **Script:** partitioned_gateway_resumes_delete_objects.py (3.5 minutes). Repetitions follow below.

## 2. Medium, regression against 9a80edb: no retry of a DeleteObjects is accepted while another client changes some listed keys

- **Promise:** X1; docs/uploads.md#delayed-requests: a request is applied if "it repeats one of the last 1,024 refused changes, and was signed after that refusal".
- **Trigger:** no fault except fsyncs of 20 ms. The client's clock is 2 s behind. It deletes 1,000 keys while another client tags one of them per second (each key once).
- **Expected:** at most one 503. **Got:** the AWS CLI gets 503 in 3 of 3 attempts and exits 254; `mc rm -r` (`--mc`) gets 503 in 10 of 10 and exits 1. Nothing is deleted.
- **Control:** passes with a correct clock, and on barrow-9a80edb with the trigger.
- **Cause:** `check_request` returns `Ok(false)` at signing_order.rs:121 before it looks at the refusals. The retry is no longer stale for the key that refused it, so that key does not confirm it (delete.rs:159), and another key, which has no refusal yet, refuses it again.
- **Script:** retries_of_delete_objects_stay_stale.py

## 3. Low to medium: a revoked key's change is applied from the gateway's queue for a busy key

- **Promise:** S3; docs/security.md "Only a change that is already being committed can finish".
- **Trigger:** one node, fsyncs of 40 ms. 80 clients tag one key, or (`--complete`) 60 uploads of it are completed. The key `render` sends a DeleteObject or Complete, and is revoked while that waits for the proposer lock.
- **Expected:** 403. **Got:** DeleteObject 204 at 3.3 s, and Complete 200 at 7.7 s, after `revoke-key` had returned and the same node had refused the key with 403.
- **Cause:** the last check precedes `acquire_lock` (crates/set_client/src/register/mod.rs:98), which waits up to 20 s, or 50 s on a contended key. 013569e8 covers only the wait for the permit. bd0fb9e7 puts the publication of a Complete, after its check (crates/gateway/src/completion/mod.rs:169), behind all other Completes' steps. The swap could call `check_known_revocations`.
- **Script:** revoked_key_changes_from_register_queue.py

## Repetitions (17:26)

- Find 1: s3cmd lost 50 of 50 in 2 of 2 runs. One used `--blackhole`: real TCP between HAProxy and the node, with packets dropped in a network namespace of its own. `--mc --blackhole` also lost 50 of 50. With the relay instead, mc passes, because the relay answers the node's `100 Continue` with a reset at once.
- Find 2: 3 of 3 runs (AWS CLI twice, mc once).
- Find 3: 4 of 4 runs; the longest delay was 13 s, for Complete. Both controls pass. The DeleteObject case also fails on 9a80edb.

## More on find 1 (17:35)

- **For s3cmd it is a regression:** 9a80edb passes in 2 of 2 runs, probably because it sent s3cmd an early 200, whose unacknowledged bytes end the connection. mc with `--blackhole` loses 50 of 50 in 2 of 2 runs, and also on 9a80edb.
- **Single requests have the same cause.** If a gateway's machine freezes (SIGSTOP, and the clients' closes do not arrive), its running PutObject, CopyObject and DeleteObject undo PutObjects that were signed and acknowledged 6 s or 130 s later. 3 of 7 rounds lost 6 to 17 of 36 keys; 0 of 6 control rounds, in which the closes arrive. 9a80edb has it too. This is close to the known issue about open connections. Script: frozen_machine_applies_prompt_writes.py.
- A fix should also cover `Delivery::Confirmed` (delete.rs:160), which never expires either (by reading).

## 4. Medium, regression against 9a80edb: PutObjects starve the Completes of their key, which then fail the uploads of other keys

- **Promise:** A3, B10 (permit hoarding), X1; docs/admission.md "A change that is about to wait ... delays no request that could proceed". journal/bugs/multipart_writers_of_one_key.md admits Completes of 200 s with 200 writers, but no failed call and no effect on other keys.
- **Trigger:** no fault except fsyncs of 20 ms. boto3 with 3 attempts, all through one node. 120 clients upload one key in parts, 30 use PutObject on it, and one client uploads its own key `master`.
- **Expected:** no call fails. On 9a80edb none does, `master` completes 153 times and the shared key 328 times in 130 s.
- **Got:** `master` completes 7 times, and then its Complete gets `SlowDown` in all 3 attempts. The shared key completes 15 times, and 18 of its Completes fail all attempts.
- With only 40 multipart writers (puts_starve_completes_of_one_key.py, 2 of 2 runs): 33 and 34 uploads in 200 s, and a Complete of one part takes up to 210 s, until the PutObjects stop. 9a80edb: 560 uploads, 11 s. Control (PutObjects on another key): 529 uploads, 15 s.
- **Cause:** bd0fb9e7. `deferrable_mutex` (crates/set_client/src/resources/proposer_locks.rs:74) gives all Completes together one round per pass of the other writers, so each step waits for (Completes x other writers) rounds. That exceeds the 20 s of `OPERATION_TIMEOUT`, so publications time out and are repeated. A key that is busy on one node only is not `is_contended` (crates/s3/src/pool_permit.rs:29), so those Completes keep their primary permits: all 96 of the set.
- **Script:** starved_completes_take_every_permit.py (4 minutes)
- **Repetitions:** 2 of 2 runs; the control passes. With `MULTIPART_COUNT=80 DURATION=540`, 67 Completes of puts_starve_completes_of_one_key.py failed all 3 attempts (one run); on 9a80edb none failed in 200 s, and the longest took 20 s. With 40 writers spread over 3 nodes, no call failed, and the longest Complete took 62 s.

## Tried without a find

- Lost replies to every first mutating attempt: AWS CLI (classic and CRT), rclone, mc, s5cmd, s3cmd and the JavaScript SDK; upload, move and deletion of 0 B to 20 MiB, with a key that lacks `overwrite`.
- check_delete_objects_under_faults.py: 35,241 keys on 2 sets under kills and pauses, with retries. No violation.
- 160 forms of requests whose clients disconnect (TLS, HTTP/1.0, `Expect`, reset), apart from the first lead. Parts that a frozen gateway resumes.

## Leads

- A DELETE with `Expect: 100-continue` and a chunked body is applied after its client has closed the connection (4 of 4). I know of no stock client that sends it.
- By reading: DeleteObjects never moves to the secondary pool, and is not cancelled on an isolated node, so it can keep a metadata permit for many minutes.
- By reading: the 20 s of `STALL_TIMEOUT` exceed the Rust SDK's 3 attempts of 5 s on a nearly full set.
- By reading: a repeated Create and the retry loop of a bucket change do not check revocations again.
- Not run: 229ed6ac, 4c8329a6, 728bafb5, df28a113 and 3f8a4ea2 (operator tools), daa00a27 (only its clock survey was read), slow senders and the space part of bd0fb9e7 (read only), and the Java, C++ and Rust SDKs.
