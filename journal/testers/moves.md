# Spares and drains: test of commit 86947ed0

A model that wrote none of the code ran these cases on real processes. Paths of causes are relative to `crates/`.

## Promises checked

- P1 to P9 and linearizability hold while members move, and through a kill, pause, partition or the old disk's return at any step.
- The old disk never votes again. Once its successor has caught up, it no longer counts among the 4 tolerated losses.
- A spare does not make a temporary outage a permanent loss: no silent disk is evidence, and the old disk's shards stay usable.
- A dead disk or node is replaced without a command, a slow or failing disk is drained, and status names the reason when nothing moves.
- A drain keeps every upload running, resumes, can be cancelled, and `--wait` exits with 0 once the disks can be switched off.
- All nodes can be replaced in turn with status 0 between the steps, and 8 disks that include moved members serve alone.

## 1. After a takeover, an object whose eighth shard is on the silent old disk is called lost, and `delete-lost` deletes it

- **Severity:** high. Confirmed data is destroyed by following the runbook; P9 is broken without any command.
- **Promise:** P9. Runbook, "Restore lost objects": an object stays if it "may be on a disk that does not answer".
- **Trigger:** a PUT is acknowledged with 9 holders. One holder is emptied, and another holder's node goes down with its disk intact. After `repair.spare_delay`, a spare takes over from that node.
- **Expected:** `unavailable`, as before the takeover, and the object reads back when the node returns.
- **Got:** GET says "the object is lost", `at-risk` says `lost`, and `delete-lost` deletes it. When the node returns, GET answers 404.
- **How often:** 2 of 2. **Control** (no takeover): `unavailable`, 0 deleted, and GET returns the object.
- **Cause:** `set_client/src/read/loss.rs:67-81` counts only current members as `silent`. The new disk answers "no file", and the member's former disks (`list_former_disks`) are never consulted. `maintenance/src/administration/risks.rs:95` deletes on that verdict. The mover permits the move on purpose (`maintenance/src/moves/mover.rs`, `select_dispensable`).

## 2. `drain` of nodes that are down makes an acknowledged part lost for good, although all 9 of its shards survive

- **Severity:** high. Acknowledged data is lost without the loss of any disk, and the command gives no warning.
- **Promise:** P9 (503, not `InvalidPart`); a part "is omitted only if it is provably lost"; `moves.md`: no member moves if "a part of an open upload cannot be read without it"; runbook: a vacated disk's shards are "used if the new disk needs them"; issue 44: "every upload keeps running".
- **Trigger:** a part is acknowledged with 9 holders. Two of those nodes go down. The operator runs `barrow admin drain node10 node11`, which status suggests for several silent nodes if one is lost. Both nodes then return with their disks.
- **Expected:** a refusal with the reason, or the part comes back with the old disks.
- **Got:** exit status 0. ListParts answers 200 without the part, Complete answers `InvalidPart`, and `at-risk` says `lost`. That is unchanged 45 s after the nodes' return, with 9 shard files on running nodes.
- **How often:** 2 of 2. **Control** (no drain): 503 during the outage, and Complete succeeds afterwards.
- **Cause:** `maintenance/src/moves/commands.rs:87-88` commits at once, without the mover's `are_parts_readable_without` (or `confirm_silence`). `maintenance/src/backfill/rounds.rs:98` drops parts with under 8 sources, so nothing is ever copied from the former disks.

## 3. Vacated disks vote again after a restart, and GET returns a superseded body

- **Severity:** medium to high. A wrong answer within the fault model, but it takes 4 rolled-back disks.
- **Promise:** "The old disk can never vote again"; linearizability; 4 rolled-back disks are tolerated. `moves.md` counts the old disk as a loss only "until the new disk has caught up".
- **Trigger:** 24 nodes. Four nodes of set 1 die and are drained. They return, and status shows their disks as `vacated`. All keys are overwritten, and status exits with 0. After a power failure, those four nodes start first, with four other nodes of the set whose disks are rolled back to before the moves.
- **Expected:** 503 or the new body. **Got:** 200 with the superseded body for 6 of 16 keys. The other 10 need set 0, and get 503.
- **How often:** 2 of 2. **Control** (no drain, the same rollback and start order): no stale read.
- **Cause:** a node that learns of its own disk's move stores that nowhere. `replica/src/slot.rs`, `update_label`, returns for a disk that is not open, and `maintenance/src/moves/spare.rs`, `release_when_unneeded`, only publishes `Vacated` in memory. Retirements have a state file for this case; moves have none. A disk vacated by a drain or a disk fault keeps its old label until someone empties it.

## 4. `drain --wait` fails with "its drain was cancelled" when the drain commits

- **Severity:** medium. Plain use without any fault; the runbook's command fails and says the opposite of what happened.
- **Promise:** runbook, "Drain a disk or node": `--wait` exits with 0 once the disks can be switched off.
- **Trigger:** `barrow admin drain node3/disk0 --wait` on a healthy cluster.
- **Expected:** exit status 0. **Got:** exit status 2, "node3/disk0 still has a member, because its drain was cancelled". The member has moved.
- **How often:** 5 of 66 drains, and in each of 4 runs without a fault, on a busy machine. **Control** (`--wait` begins after the move): 0 of 36.
- **Cause:** a sample reads the nodes' disks at `maintenance/src/administration/status.rs:73` and the move record later, in `describe_moves`. Samples return without the check of the epoch (line 45). A commit in between gives a disk with a member and no drain, which `barrow/src/admin/drain.rs:99` takes for a cancellation.

## 5. The drain of a slow disk runs at that disk's speed, and blocks the automatic drain of every other failing disk

- **Severity:** medium. Redundancy returns very late. By extrapolation, the brief's disk at 1 MB/s needs about 12 days per TB.
- **Promise:** issue 44: "A disk that stays slow or keeps failing reads is drained by itself, if its set can spare it". `moves.md` does say "one disk at a time", but sets no bound.
- **Trigger:** a disk of set 0 gets `--bandwidth=100KB` under light load, and its automatic drain starts. A disk of set 1 then gets `--error-rate=0.02`. `repair.spare_delay` is 5 s.
- **Expected:** the slow disk's member is rebuilt from its peers when copying is slower, and the failing disk moves after 65 s.
- **Got:** neither has moved after 180 s, with 11 spares free. The copy of about 25 MB estimates 13 minutes and then reports "the source cannot be read: the call timed out". Set 0 meanwhile shows `repair failing` or `unconfirmed`. Status gives no reason why the failing disk waits.
- **How often:** 2 of 2. **Control** (no slow disk): the failing disk moves after about 70 s.
- **Cause:** `maintenance/src/moves/mover.rs:233-235` allows one `DiskFault` drain in the cluster, and `is_ready_to_commit` requires a finished copy. `maintenance/src/moves/copy.rs` has no fallback to a rebuild, unlike `MIN_BYTES_PER_SECOND` in `replica/src/shard_copy.rs`.

## 6. Status announces a takeover that the mover refuses

- **Severity:** low.
- **Promise:** `moves.md`: no member moves if "a part of an open upload cannot be read without it", "and status names the reason".
- **Trigger:** a part has 7 live shards and an eighth on a node that is down, for 10 times `repair.spare_delay`.
- **Expected:** `no takeover` with that reason. **Got:** the notice "node0/spare0 takes over once it has been out of service for 3s. Next step: None", and `obstacle` is null.
- **How often:** 3 of 3. **Control** (no open upload): the spare takes over.
- **Cause:** `maintenance/src/moves/report.rs:81`, `list_takeovers`, omits the checks of `select_dispensable`, and `Obstacle` has no variant for them.

## 7. `drain SPARE --wait` says that the disk can be switched off, and it then receives a member

- **Severity:** low.
- **Promise:** runbook: "Once the command exits with 0, you can switch the disks off."
- **Trigger:** `drain node5/spare0 --wait` on a ready spare, and then `drain node5/disk0`.
- **Expected:** a refusal, or the spare is no longer used. **Got:** "You can switch off node5/spare0", and the member moves to it. In one run of `drain node7/disk0 node7/spare0 --wait`, the member moved to the second named disk, and the command failed with "its drain was cancelled".
- **How often:** 3 of 3. **Control** (the whole node is drained): another node's spare is used.
- **Cause:** `maintenance/src/moves/commands.rs`, `plan_drains`, ignores selected disks without a member, and only whole nodes are excluded as targets.

## Not implemented

`barrow cluster remove-node`, which part 2 of issue 44 requires, does not exist. A retired node stays in `list-nodes`, `repair --wait` and
`scrub --wait` warn about it, and `can-stop NEXT --after RETIRED` fails, so `restart_nodes` needs it in `down_nodes` for good.
By the code and the alert rules, `rotate-secret --finish` and `push_files` need their options to skip it, and `BarrowNodeDown` fires while Prometheus lists it.

## What passed

- `history_with_moves.py`: 3 histories, 450 s in all, with 75 moves, cancellations, kills, pauses, partitions, disk faults and kills of all nodes.
  Each ended by emptying every disk without a member and losing 4 members per set. The checker found no violation. It did not count shard files behind status.
- `replace_all_nodes.py`: all 12 nodes were drained and switched off under boto3 with 3 attempts. No master failed, status exited with 0 after each step,
  and 8 of the new nodes alone served every master. One `--wait` hit find 4.
- Disks that fail 5%, 30% or 60% of their operations were replaced in time (`failing_disk_is_never_replaced.py`).
- A reset refuses 4 vacated disks as its databases (`reset_counts_vacated_disks.py`).

## Leads that were not tried

- The rates of issue 44 (175 MB/s, 95% of ingest, 40% per refill).
- A spare barely larger than the peers' data is accepted, and a full disk never counts as out of service, so its set may stay at 11 holders.
- A delayed `SurveyNode` overwrites a node's newer move record, which may make a target erase its copy.
- `drain` commits without a copy or a check of holders if the disk is merely `opening`, or is cut off only from the node that runs the command.
- With half of the nodes retired, the sample in `s3/src/withdrawal.rs` may never find a majority. `call_newest_node` needs a live node of the last expansion.
- A long rack outage, larger replacement disks, and the loss of unsynced writes at each step.

## What became of each

| Find | Outcome | Test in `crates/barrow/tests/cluster/spares*` |
|---|---|---|
| 1 | Fixed. Vacated disks count as possible holders | `returned_disk_restores_masters_that_have_too_few_other_shards` |
| 2 | Fixed. The drain is refused with the reason | `drain_of_silent_nodes_is_refused_while_an_open_upload_needs_them` |
| 3 | Fixed for a disk that can write its label. One that has never heard of its move still counts as one of the 4 tolerated losses | `vacated_disk_does_not_serve_although_no_other_node_tells_of_its_move` |
| 4 | Fixed. Status uses the record that it read before it asked the nodes | `every_node_is_replaced_in_turn_by_one_with_another_name`, which met the race by chance |
| 5 | Half fixed. A failing disk no longer waits for a slow one. The slow disk's own drain still runs at its speed, with no fallback to a rebuild | None |
| 6 | Fixed | None |
| 7 | Fixed. The drain of a spare is refused | `drain_of_a_spare_is_refused` |
| `remove-node` | Built. Removed nodes are also left out of the sample for withdrawal and of `call_newest_node` | `spares/nodes.rs` |

The other leads are open.
