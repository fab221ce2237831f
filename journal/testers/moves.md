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
- **Promise:** P9 (503, not `InvalidPart`); a part "is omitted only if it is provably lost"; `moves.md`: no member moves if "a part of an open upload cannot be read without it"; runbook: a vacated disk's shards are "used if the new disk needs them".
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
- **How often:** 4 of 36 drains, in 3 of 3 runs of 12, on a busy machine.
- **Cause:** a sample reads the nodes' disks at `maintenance/src/administration/status.rs:73` and the move record later, in `describe_moves`. Samples return without the check of the epoch (line 45). A commit in between gives a disk with a member and no drain, which `barrow/src/admin/drain.rs:99` takes for a cancellation.

## What became of each

| Find | Outcome | Test in `crates/barrow/tests/cluster/spares*` |
|---|---|---|
| 1 | Fixed. Vacated disks count as possible holders | `returned_disk_restores_masters_that_have_too_few_other_shards` |
| 2 | Fixed. The drain is refused with the reason | `drain_of_silent_nodes_is_refused_while_an_open_upload_needs_them` |
| 3 | Fixed for a disk that can write its label. One that has never heard of its move still counts as one of the 4 tolerated losses | `vacated_disk_does_not_serve_although_no_other_node_tells_of_its_move` |
| 4 | Fixed. Status uses the record that it read before it asked the nodes | `every_node_is_replaced_in_turn_by_one_with_another_name`, which met the race by chance |
| A drained spare gets a member | Fixed. Its drain is refused | `drain_of_a_spare_is_refused` |
| A slow disk's drain blocks that of a failing disk | Fixed | None |
| Status announces a takeover that an open upload prevents | Fixed | None |
