# Test of the changes since 0.5.0, commit 242021f5

A report by a model. The scripts of its finds are in `tests/cases`.

## 1. Medium, new: after one stall, placeholders hold a node at 16 parts/s, and it does not recover

- **Promise.** A3 (with up to 50 s of backlog nothing is refused), A4 (no client takes every permit), B10 (admission collapse).
- **Script.** `placeholders_keep_node_refusing.py`. The client is the tester's own, with the User-Agent, 3 attempts and backoff of the SDK for Rust; it is not the SDK itself.
- **Trigger.** 25 masters with 16 parts in flight send 33 small parts/s through one node, with default admission settings. All disks stall once for 10 or 12 s.
- **Expected.** The backlog drains, and refusals end.
- **Got.** Until the end of the run (up to 100 s after the fault), **every** part gets SlowDown once and the node stores 13 to 17 parts/s. All 32 permits are taken and about 390 requests wait, while the cluster uses half the CPU that it did before. No part failed for good.
- **How often.** 3 of 3 with 400 workers. With `--workers=960 --period=30 --stall=30` it stores about 21 of 32 parts/s, still 150 s later; no third attempt was refused. With 192 workers the refusals last 35 s. With inline PutObjects (256 and 512 workers) they last 25 to 30 s.
- **Control.** Without the stall: 33 parts/s and no refusal. **0.5.0** recovers by itself (3 of 3): at once with 192 workers, and with 400 or 960 once its extended refusals of 50 s have ended.
- **Cause.** `crates/admission/src/admission.rs:113`: a placeholder keeps its permit for the whole `RETRY_RESERVATION_TIME` (2 s, line 27), also after its retry has been stored, and the retry needs a second permit. So 32 permits serve 16 placeholders/s. With over 80 of them queued, each new first attempt waits for over 5 s behind them (`has_waited` ranks them first), and becomes a placeholder too (`crates/s3/src/admission.rs:216`). Idea: give the reservation to the retry of that part, or end it when the retry arrives.

## 2. Low, new: a listing waits 34 s, beyond its timeout of 25 s

- **Promise.** B8 and A2; `docs/limits.md:80` and the changelog say 25 s. Barrow's own profile gives the SDK for Java 25 s, to stay below its timeout of 30 s.
- **Script.** `listing_exceeds_its_timeout.py`. 5 of 12 nodes are paused. 503 comes after 34.0 to 34.8 s, 5 of 5.
- **Control.** Killed nodes: 25.0 s. **0.5.0** answers after 10 s.
- **Cause.** `wait_for_listing` (`crates/s3/src/admission.rs:110`) starts attempts until 25 s, but cancels them only at `REQUEST_TIMEOUT`. An attempt on silent disks takes 10 s. The read of the revocations had a timeout of 25 s before.

## Changed and removed tests

No test was removed without a successor. I read the diffs, and ran none of these tests.

| Test | Verdict |
|---|---|
| `seek_detector.rs`: `a_hard_disk_recovers_from_either_misjudgment`, now `..._any_...` | **Weaker for its two old cases.** 75 groups of 100 became 140 of 200, so recovery may take 60 s instead of 25. It has two new cases. Use a bound for each case |
| `offers/tests.rs`: `only_a_stored_hint_prolongs_...` | Replaced. One expectation is reversed on purpose, with 4 cases instead of 2. As strict |
| `offers/tests.rs`: `hint_is_not_expected_from_a_silent_gateway_...` | Follows the same change: it needs the upload's own hint and a further `await_upload`. It no longer shows that `expects_hint` recovers without a waiter |
| `upgrade.rs`: `members_move_once_the_upgrade_has_finished_and_not_before` | Lost its refusal checks with the deleted feature gate. Justified; the rest is unchanged |
| `faults.rs`: `findings_of_the_previous_release_...` | Lost the check that old files are written, with that code. Reading and deleting them is still checked, from files that `encode_old_files` writes |
| `test_s5cmd_sync_keeps_its_target_during_an_outage` | Gains `queue_timeout=1s`, which shortens the new wait. The same assertions, and still a strict expected failure |
| `file_corrupted_while_closed_...`, `sdk_for_rust_waits_as_long_as_boto3`, `old_peers.rs`, the simulation's operations without feature gates | Stricter |
| Golden formats | As strict: `version-5.txt` is identical to `formats.txt` of 0.5.0 |
| Other tests of admission, group commit, the I/O models, offers, the repair queue, the audit queue and versions; Python helpers | Adapted to signatures. As strict |

## What passed (one run each)

- `rolling_upgrade_under_load.py`: from 0.5.0, with a rollback of 3 nodes and 4 later kills of 3 nodes. 288 objects were read back and listed without a wrong answer, and the final ones again from 8 disks. There were 12 `AuditGap` lines for 12 kills and 18 clean stops.
- `hints_under_moving_faults.py`: saturated disks, with 3 nodes at a time stalled, paused or killed. 25 masters, no failed attempt, Complete within 14 s, 11 or 12 holders, exact bytes from 8 disks.
- `slow_bodies_read_back.py`: 48 bodies with pauses of 1 to 2.5 s beside stragglers; exact bytes from 8 disks. I did not confirm that the disks ran short of memory.
- `rust_backlog_goodput.py`: with 28 and 50 s of backlog at the disks, no master failed and no third attempt was needed. At 28 s the goodput equals that with boto3's User-Agent. Parts wait up to 52 s there, against 28 s.
- `audit_and_revocation_checks.py`: no secret in the logs after 20 mistyped commands, no forged line, and the expected checksum headers for GET, HEAD, parts and copies. Despite its name, it revokes no key.
- `status`, `uploads` and `can-stop` answer within 16 s with 5 nodes paused.

## Seen, but not counted

- With 5 nodes paused, `rotate-secret --finish --skip-unreachable` blames the 7 healthy nodes ("no reply within 5s"), 2 of 2. 0.5.0 fails too, but names the set. `GetSecretDigests` has a timeout of 5 s (`admin/src/secret_digests.rs:18`), and now waits up to 10 s for the revocations.

## Not tested, and leads (by reading)

- **Not tested:** damage of a two-phase checkpoint, races with a revocation, audit clocks and blocked audit writes, PutObjects on a nearly full set, and bodies above 1 GiB (beyond my 2 GB of files).
- Bodies above 1 GiB are no longer hurried, but keep their position. 32 urgent ones use up `MAX_SKIPPED_BODY_COUNT` in `grant_bodies`, and hide the hurried parts behind them.
- Conversely, if hurried parts keep the delay above the target, a body above 1 GiB starts only as a probe, and may use up its attempts.
- A listing of the SDK for Rust waits 5 s instead of 25, because `get_queue_deadline` takes it for a request with a body.
- `commit_as_signer` ignores a failed read of the revocations, and commits if the quorum has just returned.
- A placeholder of a PutObject queues on `guess_set`, which may not be the set of its retry.
