# Test of the order of requests and the client profiles (955c04f3)

All finds are from the unchanged optimized build. The scripts are in `scripts/order/` of `scripts.tar.gz`.

| Find | Outcome | Test |
|---|---|---|
| 1, 2 | [Fixed](../request-order.md#what-a-tester-found-in-the-first-version): only packets without a gap show that a client is connected | Unit tests in `request_watch.rs` |
| 3 | Fixed: DeleteObjects probes only the sets of its keys | `outage_of_an_unrelated_set_interrupts_no_bulk_deletion` |
| 4 | [Fixed](../client-profiles.md) in buckets without versioning. The script's failures went from 18 of 96 to 0 | `ambiguous_put_succeeds_after_another_write_only_if_that_is_identical` |
| 5 | Fixed: the wait holds no body permit. The script was not run again | `put_that_waits_for_its_own_date_holds_no_permit` |
| The two weaker replacements | Both were extended as proposed | Their names are unchanged |
| The smaller points, and the leads | Not followed up | |

## 1. A client that has closed during a partition counts as connected, and its Complete destroys a later master

- **Severity:** high. An acknowledged object is lost. It is a regression from 0.4.0, and needs only one partition.
- **Promise:** a Complete is concurrent beyond 25 s only "as long as its client is connected" (promises.md). A disconnected Complete publishes only if
  every change of its key was signed earlier (uploads.md). This is the case of K10: a gateway that was cut off has missed the close.
- **Trigger:** a long Complete of a client that gets no early 200 (SDKs for JavaScript, .NET, Ruby and C++, mc, s3cmd, obstore, any unknown one). All packets between
  it and its gateway are dropped from second 1 to 58. It times out and calls `close` at 30 s, and writes a later master through another node.
- **Expected:** the Complete is refused. **Got:** it publishes at 72 to 78 s, and the later master is gone. The same happens if the gateway was also cut off from its set (`--isolate`).
- **Cause:** `crates/s3/src/connection/liveness.rs:4` assumes that a client that has closed answers a keepalive probe with a reset. While its FIN is unacknowledged, its socket is in
  `FIN-WAIT-1` and *acknowledges* the probes. The FIN itself is in exponential backoff, and follows up to 120 s after the partition has ended (here 24 s; the script prints the timer).
  Lines 33 to 36 take that acknowledgement for a waiting client, which resets the age and cancels the interruption (`crates/gateway/src/request_watch.rs:114-116`).
- **Possible fix:** count only an unbroken series of acknowledgements: after one interval without any, a pure keepalive acknowledgement proves nothing. Acknowledged data does, because a closed socket resets it.
- **Runs:** 3 of 3 lose the master, one of them with `--isolate`. The control without a partition passes, and so does 0.4.0 with it.
- **Script:** `closed_client_counts_as_connected.py`.

## 2. A Complete stays concurrent for 20 to 25 s after its client was last seen, at any age

- **Severity:** medium to high. An acknowledged object is lost. It is a regression from 0.4.0, which refuses every overtaken Complete that is older than 25 s.
- **Promise:** the same. The 25 s are safe because they "are less than the timeout of most stock clients", which holds only if they count from the request's arrival.
- **Trigger:** the client's link drops all packets from second 28 of a Complete on. The client times out at 30 s, and writes a later master through another node.
- **Expected:** the Complete, whose probes have been unanswered for 7 s, is refused. **Got:** it publishes at 37 s, and the later master is gone.
- **Cause:** `crates/gateway/src/request_watch.rs:116-119` measures the 25 s from `client_seen_at`. An acknowledgement shows that the client had not timed out by then, but does not restart its timeout,
  at least without an early 200.
- **Possible fix:** beyond the first 25 s, publish over a later signature only after an acknowledgement that follows that change. Any fixed window leaves a shorter form of this loss.
- **Runs:** 2 of 2 lose the master. The control, whose link fails in second 1, passes, and so does 0.4.0 with the trigger.
- **Script:** `unreachable_client_complete_undoes_later_master.py`.

## 3. DeleteObjects of keys on a healthy set fails on every retry while an unrelated set is down

- **Severity:** low to medium. The failure is visible, and nothing is lost. It is a regression from 0.4.0.
- **Promise:** a set serves writes while 9 of its disks are reachable, and an interruption concerns "the key's set" (uploads.md). That page does add that DeleteObjects pings every set, but not this cost.
- **Trigger:** one of two sets lacks 4 disks. boto3, with a correct clock and 5 attempts, deletes 500 keys of the other set, which takes 2 s. A client whose clock is 5 minutes ahead has written them.
- **Expected:** all are deleted by the first attempt, as by 0.4.0 and in the control. **Got:** 500 `InternalError` five times, and 201 and 218 keys remain, in 2 of 2 runs.
- **Cause:** `crates/gateway/src/request_watch.rs:189` probes all sets for DeleteObjects, so each attempt is interrupted after 1 s. It is then neither concurrent nor a retry, for all its keys.
- **Script:** `bulk_deletion_fails_beside_unrelated_set.py`.

Finds 1 and 2 use a raw socket in place of an SDK. In find 1 its close and the dropped packets are real. In find 2 a socket filter drops what the client receives, and the socket stays silent.

## 4. Forked pyarrow workers get 500 in plain use

- **Severity:** medium. Jobs fail without any fault, and nothing is lost. It is a regression from 0.4.0.
- **Promise:** clients.md warns that forked processes that change the same key can get this error, so it is documented. But it takes no shared *data* key: the directory marker is enough.
- **Trigger:** a `multiprocessing.Pool` of 8 forked workers. Each task calls `create_dir` for one directory, and writes its own file in it. pyarrow 27.
- **Expected:** no error. **Got:** 17, 16 and 11 of 96 tasks fail with `INTERNAL_FAILURE`, in 3 of 3 runs. With `spawn` (the control), and with 0.4.0, none fails.
- **Cause:** the workers draw equal ids, which were ignored for the SDK for C++ and now count (`crates/s3/src/protocol/client.rs:101`). Another worker's *identical* PutObject between two equal ids counts as a change
  (`crates/protocol/src/records/key/answers.rs:72`). The SDK's retries keep the id, and fail too.
- **Possible fix:** an ambiguous unconditional PutObject can get 200 without effect whenever the current object has its body and attributes. That is true for a repetition and for a new call.
- **Script:** `forked_pyarrow_workers_get_500.py`.

## 5. The wait for a date holds a permit, and delays other clients' parts

- **Severity:** low. It is a regression in speed from 0.4.0.
- **Promise:** a slow client cannot take every permit. versioning.md documents the wait, but not that others share it.
- **Trigger:** one client creates 64 empty placeholders a second through one node, and stores 16 KiB in each. Another address uploads parts of 1 MiB through that node.
- **Got:** a part takes 0.40 s on average. It takes 0.07 s with placeholders of 1 byte (the control) and 0.06 s with 0.4.0, at the same rate of placeholders. An earlier run with unpaced writers gave medians of 0.51, 0.25 and 0.18 s. The machine was busy.
- **Cause:** `crates/gateway/src/put.rs:183` sleeps for up to 1 s with its permit, although the body has been stored.
- **Script:** `placeholder_waits_hold_permits.py`.

## What held

| Check | Result | Script |
|---|---|---|
| 288 changes of 8 kinds, sent just before their gateway is paused, cut off, or loses its replies, and then overtaken | None undoes the later change, also beside 5 nodes of 0.4.0 | `interrupted_requests.py` |
| Delayed changes of keys and buckets, and their retries, on old and new gateways before, during and after an upgrade with two sets | All refused, and all retries accepted | `bucket_order_across_upgrade.py` |
| AWS CLI, rclone, mc, s5cmd and s3cmd with clocks 5 s behind overwrite a new object, from files and pipes of up to 300 kB | 18 of 18 succeed | `slow_clock_clients.py` |

A first version of `interrupted_requests.py` sent the same bucket tags in every round, and a paused gateway then undid the later tags in 2 of 4 pauses. With unique tags it undid none. The probable cause is the documented
resemblance to a retry: a request that waits in a paused gateway's socket buffer has no interruption, and a refusal from an earlier pause excuses it.

## The earlier scripts

45 of 49 pass in `history`, `known`, `versions`, `clients`, `outside` and `faults`. Three on reset and salvage were skipped. None of the 4 failures has lost its subject:

| Script | Shows |
|---|---|
| `clients/s5cmd_sync_empties_backup_during_outage` | K1, a defect of the client |
| `faults/full_disk_keeps_markers` | F12, open |
| `faults/two_stopped_nodes_fail_masters_behind_haproxy` | F13, open. It is reported as `ERROR` only because the client logs tracebacks |
| `faults/partly_partitioned_gateway_fails_masters` | F14, open |

`known/repeated_copy_changes_last_modified` passes, but now compares whole seconds. `outside/medium_error_is_not_a_device_error` passes although status exits with 0: it requires only that the disk is named, and scrub has replaced the shards.

## Replaced tests

These were reviewed by reading. Two replacements are not as strict:

1. `delayed_creation_revives_no_bucket_while_another_set_is_down` no longer tests the order. Since 8b8d8241 every creation gets 503 while a set is down, so it passes without any check of the signature.
   It should repeat the delayed request, with another age, after the set has returned.
2. `change_that_has_waited_for_a_client_timeout_undoes_no_later_one` is named as a replacement of the bucket test `contended_change_undoes_none_that_can_have_followed_its_timeout`, but changes only a key.
   It should also run for `Target::Bucket`.

Smaller points:

- Neither new test of a long Complete has a client that stops acknowledging or closes during it. That is where finds 1 and 2 are.
- The second half of `calls_that_share_an_id_and_a_second_are_all_applied` (the SDK for C++ with attempts 1, 2 and 3) was given up by design. Find 4 is its cost.
- The simulation's forked call now follows only a call of one attempt, and a second later. That is weaker, and the journal says so. Cluster tests cover the ambiguous cases without faults.
- d7dc08e6 is stricter overall: the allowances of 5 s, 10 s and 0.1% are gone. `only_a_restart_of_all_members_makes_the_time_uncertain` went from equality to under 1 s, which the new design needs.
  `journal/clocks.md` says that only 1.1 s remain, but `Calendar::new` still adds the uncounted time after a slow clock.
- `node_with_only_a_blank_disk_learns_the_version_once_its_peers_return` has lost a call of `check_membership`, which the journal does not mention.

The other replacements in 4dd1082d, 955c04f3, 8b8d8241 and 113c5065, and the simulation and model tests of 791ca025, are as strict or have lost their subject. Not reviewed: the cluster tests of upgrades in
791ca025 and ef965314, and the roofline test of bae3e043.

## Leads without a test

- Time for which slow disks block a small sharded PutObject counts as transfer (`record_transfer`), so the 25 s do not limit it behind a proxy that hides the close. 0.4.0 does the same.
- Find 1 behind the generated HAProxy, whose half-closed socket would acknowledge the probes too.
- Changes of a bucket and DeleteObjects lose their exceptions when pings take over 0.8 s, so a client whose clock is behind may exhaust its retries on a swamped network.
- An ambiguous copy that fails with a client error outside the list in `settle_refusal` gets the logged 200 instead of 500.
- The SDKs for Ruby and .NET no longer get an early 200. A Complete of several minutes may outlast their attempts.
- A `Content-Disposition` that is not ASCII is still returned raw, which obstore may refuse as it did metadata.
