# Finds of record3 at e76d598

Scripts are in scripts/record3/. Run `python3 SCRIPT BARROW [--control]`; data goes under `$TMPDIR`.

## 1. One slow node nearly stops a contended key, although 11 disks are healthy (new; regression of c2b3649)

- **Severity:** medium; writes of that key fail, no data is lost. **Promises:** A3 ("Requests proceed without slow disks while a quorum remains"), B8.
- **Trigger:** 30 clients write one key through 10 healthy nodes (fsync 20 ms). Messages to and from one other node are 0.4 s late. That node has the key's proposer queue, as it has for 1 in 12 keys.
- **Expected and got:** the rate stays at 8 requests/s. It falls to 0.1 to 0.6; the median latency is 46 s, and 14 of 37 requests get `503 a concurrent request on the same key interfered` or no reply within boto3's 60 s. Create and Complete fail in the same way. With a random delay of 34 ms on average, the rate falls from 10 to 2.
- **How often:** 3 of 3. **Control** (another node is equally slow): 115% of the rate, no failure. 74c7001 with the trigger: 88%, no failure.
- **Cause:** `poll_queue` (crates/set_client/src/register/queue.rs:92-94) skips only `failed` members, not `slow` ones, and any reply within 2 s keeps a proposer in the queue. Each turn then needs serial round trips to the slow node. Every wait over 0.5 s renews the contention (line 85), so the nodes never leave the queue.
- **Script:** slow_queue_node_stops_hot_key.py

## 2. A gateway without a write quorum keeps its turn, and blocks the key on all healthy gateways (new; regression of c2b3649)

- **Severity:** medium-low. **Promises:** A3, "A set serves writes while 9 disks are reachable".
- **Trigger:** the same load, and 4 writers on a node whose packets to 4 peers are dropped. It is not isolated, and still reaches the queue's node.
- **Expected and got:** only its own writers wait. Those of the 10 healthy nodes fall from 8.5 to 0.5 requests/s for about 30 s, and take up to 55 s.
- **How often:** 2 of 2. **Control** (the same partition, no writer on that node): 111% of the rate. 74c7001 with the trigger: 117%.
- **Cause:** `run_proposer` (crates/set_client/src/register/mod.rs:176-221) keeps its ticket during a phase that waits 10 s for silent members, and `poll_queue` renews it regardless of progress. Each further change of that gateway takes another turn of 10 s.
- **Script:** slow_queue_node_stops_hot_key.py --cut-gateway

## 3. A clock offset of 2 s fails the writers of a hot key in all 3 attempts (new)

- **Severity:** medium-low; calls fail, and the key's rate halves. **Promises:** the fault model (clock errors only cost time), X1, docs/uploads.md#delayed-requests (a request that "repeats a refused change, and was signed after that refusal" is applied).
- **Trigger:** 200 clients write one key with boto3's headers and 3 attempts. Their clocks are 2 s behind those of the nodes. No request is delayed, and nothing fails.
- **Expected and got:** at most one 503 per call. Over half of all attempts get `503 a request that was signed later has changed the key`, and 35 of 302 calls (65 of 465 in another run) get it 3 times.
- **How often:** 2 of 2. **Control** (equal clocks): 0 of 766 attempts fail.
- **Cause:** no request is prompt, so each that another overtakes while it waits for the register is stale. The key keeps 64 refusals (`MAX_REFUSAL_COUNT`, crates/protocol/src/records/key/signing_order.rs:24, applied at :140), so a retry's refusal has been dropped before the retry publishes.
- **Script:** clock_offset_fails_writers_of_hot_key.py

## 4. Read errors of seconds on one node make an intact, acknowledged part `InvalidPart` (N12 is partly back; regression of c8f98bb)

- **Severity:** medium; a wrong answer that no client retries, so its master fails. It needs errors that spare the label and the registers. **Promises:** C1/P9 ("503, not 404 or `InvalidPart`"), U3 ("omitted only if it is provably lost").
- **Trigger:** 4 nodes x 3 disks. A part is acknowledged while one node restarts. On another node, `pread` of the files in `uploads/` fails with EIO for 15 s (a preloaded library). No byte changes.
- **Expected and got:** 503 or a wait. ListParts answers 200 without the part, and Complete `400 InvalidPart ... has lost more than 4 shards`. After the fault, the same Complete gets 200 and the object is exact.
- **How often:** 2 of 2. **Control** (that node is paused instead): 503 and a wait. 74c7001 with the trigger: 503 twice. When all reads of 6 disks failed, including those of the label, the answers were 503 too (5 runs).
- **Cause:** `has_bad_sector` (crates/set_client/src/read/loss.rs:202, used at :186) takes 10 failed reads in 2 s as proof that a block is lost. docs/promises.md#limits does not mention that.
- **Script:** transient_read_errors_make_part_invalid.py

## 5. The writers of one key take every body permit, and the parts of all other uploads wait (new; also on 74c7001)

- **Severity:** medium; plain use, no fault. **Promises:** B10 (permit hoarding), A3 ("A slow client or set cannot take every permit").
- **Trigger:** 12 nodes, 1 set, fsync 10 ms. 400 clients each write 2 kB to one shared key, every 3 s on average. 4 others upload their own keys. Not run with several sets.
- **Expected and got:** their parts take 0.1 s. They take up to 17 to 27 s, and those uploads lose 73 to 95% of their rate. None of them failed.
- **How often:** 3 of 3. **Control** (400 separate keys, which gives 10 times as many PutObjects): at most 0.4 s.
- **Cause** (by reading): a PutObject keeps its permit (crates/gateway/src/permits.rs:123) while it waits for the register twice, up to 50 s each, although its body has been read (`store_inline` in crates/gateway/src/put.rs). Admission has shares for sets, copies and slow clients (crates/admission/src/scheduler/shares.rs), but none for a key.
- **Script:** hot_key_takes_every_permit.py

## 6. A running GET does not survive an overwrite and two successive faults of one node each (new; next to N84)

- **Severity:** low; the response is truncated, no byte is wrong. **Promises:** C9, G1 ("A running GET survives an overwrite").
- **Trigger:** 4 nodes x 3 disks, default settings. The object is overwritten during a GET. The gateway's link to one node is down for 50 s, and 3 s after its return another node stops. The gateway always reaches 9 disks.
- **Expected and got:** 128 MiB. The connection breaks after 96 MiB.
- **How often:** 2 of 2. **Control** (the same faults, no overwrite): exact.
- **Cause:** each disk deletes its files once its own lease and grace period end (`delete_after_leases`, crates/replica/src/deletion.rs), although 9 others still have the lease. The gateway ignores failed renewals (crates/set_client/src/read/lease.rs:37).
- **Script:** get_loses_files_after_two_partitions.py

## 7. Concurrent deletions of different versions of one key fail all 3 attempts (new; also on 74c7001; next to N77)

- **Severity:** low; no fault is needed, and the 503 is truthful. **Promises:** X1, loosely.
- **Trigger:** 64 workers delete the 400 versions of one key with DeleteObject, in either order; fsync 20 ms.
- **Expected and got:** 204 for each. About a quarter of the attempts get `503 concurrent requests interfered with changing the version`, and 3 to 7 calls fail 3 times.
- **How often:** 4 of 4. **Control** (2 workers): no 503.
- **Cause** (by reading): `change_version` (crates/gateway/src/versions.rs:60) reads its view before it waits for the register, and retries for only 10 s. `check_view` (crates/protocol/src/records/key/history.rs:184) rejects the view once unrelated evictions have overflowed the record's list.
- **Script:** concurrent_version_deletions_fail.py

# Recorded histories

| Script | Runs | Result |
|---|---|---|
| recorded_history_under_faults.py | 2 x 120 s | No violation |
| recorded_multipart_history.py (parts that declare attempts 2 and 3, up to 48 clients; one run with skewed signatures) | 5 x 100 to 180 s | No violation |
| The same with `OLD_BARROW=barrow-9a80edb`, upgraded under faults | 2 x 100 s | One wrong 304 each, from a node not yet upgraded (N7) |
| recorded_power_loss_history.py (ext4, unsynced data discarded at every kill) | 2 x 120 s | No violation |

Held, one run each: a rolling upgrade with `can-stop` under 96 masters, without an error; 221 masters under 3 changing faults; a retried 64 MiB part across rolling kills; 3 slow GETs across an overwrite, a restart of 11 nodes and pauses of 4.

# Leads without a repeated run

- With 200 multipart writers of one key, a Complete took 84 s, about a quarter of the Creates got 503 or 500, and 3 Completes got 503 within 23 s instead of after 50 s.
- A Complete took 6 to 12 s beside a slow disk, with 9 healthy ones.
- By reading: a gateway paused for over 45 s loses the GET of an overwritten object, as in 6. Backfill's `record_losses` uses the check of 4, so `at-risk` may call that part lost.
- Not recorded: several sets, TLS, XFS.
