# Test of the set's queue and of lagging disks, commit e024111f

No acknowledged data was lost, and no object had more recorded holders than disks with its shards. Two regressions against 0.4.0 make a write fail.
All runs used unchanged release builds on a busy machine.

## The promises

- A part is acknowledged on 9 disks. Complete and PutObject publish only with 9 holders, and a hint is no holder.
- Status exits with 0 only once all data is on 12 disks.
- The queue is only advice: losing its node costs no request. No master fails while the set needs up to 100 s for the waiting parts.
- On a node that lacks 9 disks of a set, third and later attempts keep waiting.
- Uploads survive a rolling restart or upgrade, and any three nodes may die at once behind the generated HAProxy.
- A node with 32 permits takes 30 slow bodies that cannot be sent again.

## 1. A partly partitioned gateway refuses every attempt of the CRT client (medium)

- **Promise.** `docs/admission.md`: "Only third and later attempts keep waiting".
- **Trigger.** The client's only endpoint loses its links to 4 of 12 nodes for 30 or 40 s.
- **Expected.** The master succeeds once the links return.
- **Got.** `aws s3 cp` with the CRT client fails 21 to 22 s after the cut, in 2 of 2 runs. s5cmd and s3cmd survived, up to 28 and 68 s after the links returned.
- **Control.** It passes without the cut. With a cut of 40 s, so do release 0.4.0 and the classic transfer client.
- **Cause.** `crates/s3/src/partial_isolation.rs:80` lets a request wait if `estimate_attempt_number()` is at least 3. Without a usable
  `amz-sdk-request`, that is at most 2 (`admission.rs:201`), and 1 unless the node is fully isolated (`isolation.rs:78`).
- **Script.** `partial_partition_fails_clients.py`

## 2. One client's 25th slow stream gets SlowDown on an idle node (low)

- **Promise.** The known issues put this limit at over 30 bodies. `docs/admission.md` does state the share of three quarters.
- **Trigger.** One client sends 27 PutObjects of 60 s at 200 KiB/s, which it cannot send again, to a node with 32 permits.
- **Expected.** All succeed.
- **Got.** 3 get 503 while 8 permits are free, in 2 of 2 runs.
- **Control.** 24 streams pass. Release 0.4.0 passes with 27.
- **Cause.** `crates/admission/src/scheduler/shares.rs:96` gives a permit beyond the share only to a sender that has none.
- **Script.** `slow_streams_of_one_client.py`

## Runs without a failure

`write_faults.py` uploads masters and PutObjects to one saturated set of 12 nodes, with boto3, 3 attempts and 16 parts in flight. It compares
each object's recorded holders with the shard files, reads it back, and counts the files again once status exits with 0. Each row is one run unless it says otherwise.

| Fault | Objects | Longest part |
|---|---|---|
| The first 1 to 3 hosts of the queue are killed, paused or throttled (A) | 52 | 46 s |
| The host is paused for 0.8 of every 0.85 s | 16 | 44 s |
| Up to 3 random nodes are killed or paused, or their disks stall or fail; a budget of 8 MiB (A) | 48 | 32 s |
| Two dead disks and two slow ones; 3 runs | 60 | 121 s |
| An upgrade of all 12 nodes from 0.4.0 | 80 | 11 s |
| An upgrade of 7 nodes (A), and of 4 nodes with about 60 s of parts in flight (A) | 73, 17 | 29 s, 104 s |
| A rolling restart of 8 nodes (A), and of 9, with a budget of 8 MiB | 78, 78 | 16 s, 8 s |
| About 60 s of parts in flight, beside the AWS CLI with each transfer client | 22 | 98 s |

In the runs marked A, a restarted node lost its disk's bandwidth limit, so the load was lighter than intended.

## The changed tests

These were reviewed by reading. The journal of the lagging disks does not name the tests that 3c10f0d9 changed, so they come from its diff.

| Test | As strict? |
|---|---|
| `client_above_the_minimum_rate_keeps_only_its_share_of_the_permits` | Yes |
| The model's tests | Their assertions are, and those with a retry quota are stricter. **The model is not:** it has lost the client's timeout of 60 s, so a part that is acknowledged later no longer fails. Its backoff is also halved |
| `room_is_noticed_while_requests_time_out_in_quick_succession` | **No.** `Ticker` keeps the fix, but no test of `set_queue.rs` has waiters that leave in quick succession |
| `oldest_upload_goes_first_only_if_most_requests_will_time_out`, and the tests of delay limits | Yes, through `set_queue.rs` and the model |
| `requeued_request_frees_its_permit_and_keeps_its_rank` | **No.** It is removed without a mention. `permits.rs` still promises the rank, and no test of the scheduler asserts it |
| `set_that_got_no_permit_recently_keeps_its_rank_among_other_sets` | Removed without a mention, with its rule |
| `retries_of_a_slow_upload_get_a_quarter_of_the_permits` | Removed without a mention. `slow_upload_exceeds_its_share_only_with_a_last_attempt` tests the new share of three quarters |
| `unevictable_bodies_leave_an_eighth_to_other_senders_and_small_bodies` | **No.** It accepts 24 instead of 28, which is find 2. It also lost the case of two clients, and the final assertion that parts get permits |
| `slow_client_gets_free_permits_beyond_its_share_until_another_client_waits` | **No.** Its replacement covers last attempts of uploads, but not streams: find 2 |
| `waiters_for_the_share_of_a_key_reserve_no_permit_from_slow_clients` | Removed with the same rule |
| The other tests of shares and eviction, and `bounds.rs` | Yes. `slow_streams_of_many_clients_leave_a_permit` is stricter |
| `hints_of_an_aborted_upload_are_discarded` | Yes. The count is no longer exact, but every created hint must be discarded, and none delivered |
| `stopping_gateway_delivers_its_hints_first`, `wait_for_empty_budget` | Yes |
| `backfill_restores_common_holders_before_complete`, `long_rebuilds_for_complete_do_not_make_their_target_slow` | Stricter: hints can no longer replace the rebuilds |
| `awaited_upload_goes_first_and_has_its_own_limit`, `reservations_and_running_deliveries_are_never_evicted` | Yes. The order is now tested in `offers.rs`, and the share through `reserve_part` |

## Leads

- **An upload whose quorum needs a very slow disk nearly starves.** With two dead disks and two at 5% and 50% of the rate, the slowest one had up to 19 temporary files, and
  committed no shard for 15 s. The optional shards of other uploads seem to fill it until they are cancelled. Parts needed third attempts in 2 of 3 runs, and took up to 121 s, but no master failed.
  In one run of 0.4.0 the longest part took 30 s, though its uploads had other ids.
- During the upgrade, `can-stop` once refused with "as few as 0" live holders, just after a restart. Nothing was lost.
- After three nodes were killed at once, 2 of 22 second attempts also lost their connection behind HAProxy.
- Under overload, the queue takes a retry without `amz-sdk-request` on another gateway for a first attempt, and may defer it each time. One run with the CRT client passed.
- Not run: several sets, slow or one-way links to the queue's host, replaced parts with late hints, and emptied disks.
