# Test of the core, commit f655f211

A report by a model. The scripts of its finds are in `tests/cases`.

## 1. One damaged sector silently rolls `registers.redb` back, and a reset then trusts that disk
- **Severity:** medium to low. Acknowledged writes are lost and a deletion is undone, with exit status 0 and no warning. It needs a lost set with few survivors.
- **Promise:** O6 (with 4 old disks every key keeps exactly its versions; no deleted object is revived). design/retirement.md: a disk with an unreadable database does not count. design/disk-format.md: "Every page and frame is verified". E12 covers only disks that were rolled back from outside.
- **Trigger** (`damaged_checkpoint_counts_in_reset.py`): 3 nodes are down while clients write and delete. 8 of the other 9 disks are lost. On the ninth, 512 bytes of a page of the **last checkpoint** are damaged. `reset-set`.
- **Expected:** all changes, or a refusal. **Got:** exit status 0, "Set 0 serves again". 20 or 21 of 23 or 24 acknowledged keys answer 404, and the deleted key is back. No `.corrupt` or `.log.damaged` file exists, and the node's opening commits the older state.
- **How often:** 3 of 3. **Control:** intact sector, nothing undone (2 of 2). With a sector of an earlier checkpoint (`--old-page`) the reset refuses, as documented.
- **Cause:** `disk/src/registers/database.rs:475` commits in one phase, and the log is then zeroed. redb takes a bad checksum in its last commit for a torn commit, and returns the one before without an error (the unit test `file_corrupted_while_closed_opens_intact_or_blank` avoids this case on purpose). By reading, a sector with EIO has the same effect: line 131 records no loss when Barrow itself zeroes it.
- **Fix:** `set_two_phase_commit(true)` for checkpoints, so that redb reports corruption. Or store a checkpoint number in the zeroed log, and set `has_log_damage` if redb's is lower.

## 2. One damaged sector takes a nearly full disk out of its set for good, and no spare takes over
- **Severity:** medium to low. The set stays at 11 disks until an operator guesses the cause. It needs less free space than the database has bytes.
- **Promise:** D4, R3 (the disk catches up by itself), M1, M2 (a spare takes over, or status says why), R2.
- **Trigger** (`corrupt_database_blocks_full_disk.py`): the disks are 80 to 87% full, mostly with small objects. One sector of `registers.redb` is damaged, and scrub finds it.
- **Expected:** the disk serves again, or one of 12 spares takes over (delay 3 s). **Got:** `blank: the disk is full` 60 s later, with the next step "None, unless its set has too few disks. A new cluster needs `barrow cluster format`". Status lists no takeover and no obstacle. All its intact shards are out of service. Nothing names the file that has the space.
- **How often:** 2 of 2. **Control** (`rm registers.redb.corrupt`): 12 disks serve, 2 of 2.
- **Cause:** `disk/src/registers/database.rs:113` keeps the old file, so the catch-up needs the database's size a second time. `maintenance/src/moves/survey.rs:62` exempts every full disk from takeovers (also behind the known `hung_full_disk_gets_no_spare`). Advice: `barrow/src/admin/problems/hardware.rs:206`. By reading, `registers.redb.orphaned` does the same after a damaged label.
- **Fix:** delete the `.corrupt` file when a blank disk's catch-up gets `Full` and 8 peers serve. Count a blank, full disk as out of service.

## 3. After a reset during a move, `salvage` always fails with "too few old disks have readable records"
- **Severity:** low to medium. The objects are restored, but the operator is told that keys may be missing, and no repetition or further disk ends that.
- **Promise:** O7, R2 (exit status).
- **Trigger** (`blank_target_fails_salvage.py`): a set loses 5 disks just after a drain's commit, when the target has its copied shards but no label. `reset-set`, and `salvage` with all 12 old disks, 11 of them with complete records. A random run (`fuzz_reset_during_moves.py 9`) met it too.
- **Expected:** exit status 0. **Got:** 2, "failed: too few old disks of set 0 have readable records, so the list may lack keys", at every repetition.
- **How often:** 2 of 2, and that random run. **Control** (the target catches up first): 0.
- **Cause:** `replica/src/slot/retirement.rs:97` decodes the blank database's empty register as default `Retirements`, so the target is retired as generation 0 (`retired/0-...`) instead of the invalid one. `maintenance/src/retirement/old_set.rs:100` then wants complete records of that generation, which never existed.
- **Fix:** return `SetGeneration::INVALID` for an empty register of a blank database.

## 4. A running GET of an overwritten object breaks after 5 disk failures, with status 0 between them
- **Severity:** low. The client sees the broken response. It takes a download that outlasts 5 takeovers or replacements.
- **Promise:** C6 ("A running GET survives an overwrite"), R1 (after status 0, any 4 disks may be lost). E4 excepts only a paused gateway.
- **Trigger** (`running_get_breaks_after_takeovers.py`): a slow GET, an overwrite, and 5 disks that fail one at a time. Status exits with 0 after each takeover.
- **Expected:** the whole object. **Got:** the response ends after 12 to 15 of 200 MiB.
- **How often:** 2 of 2. **Control** (no overwrite): whole.
- **Cause:** repair restores only objects that a register names (`maintenance/src/repair/object.rs:66`). A lease delays deletion, but nothing rebuilds a leased object, and status does not count it.
- **Fix:** state the limit in promises.md.

## 5. `delete-lost` destroys masters that hints are restoring
- **Severity:** medium. Recoverable masters are deleted. It needs 2 losses among 9 holders, and an operator who omits the runbook's `repair --wait` (that does wait for the hints).
- **Promise:** O8 and the runbook ("keeps an object that ... may still be recovered"), C1. `loss.rs`: "Only the return of an old disk can undo" a loss.
- **Trigger** (`delete_lost_deletes_objects_with_hints.py`): 3 disks miss 16 masters, whose shards a gateway keeps as hints. 2 of the 9 holders are replaced. The 3 disks return, and take their hints at 1 MB/s. `at-risk`, then `delete-lost`.
- **Expected:** `unavailable`, and nothing deleted. **Got:** all 16 are `lost`, GET says "the object is lost", and `delete-lost` deletes 12, or 5. It keeps only those whose hints have arrived meanwhile.
- **How often:** 2 of 2. **Control** (no `delete-lost`): all 16 `lost` masters are readable with 12 holders a minute later.
- **Cause:** `set_client/src/read/loss.rs:81` counts only silent and moved members as possible sources, and line 126 waits only for shards that are being written. Neither asks whether a member has been offered hints. By reading, `check_parts_not_lost` (`gateway/src/completion/holders.rs:83`) likewise gives `InvalidPart` before it waits for hints.
- **Fix:** count a member for which `AwaitHints` returns a backlog as `restorable`.

## 6. At the inotify limit no drain ends, and status says "The drain finishes by itself"
- **Severity:** low. Status names the `unwatched` disks, but not that they block the drain.
- **Promise:** M3, M2 ("status says why").
- **Trigger** (`unwatched_disks_stop_drain.py`, which lowers the limit in a user namespace of its own): the disks of a set are `unwatched`, and one is drained.
- **Expected:** the move, or a refusal that names the cause. **Got:** `drain --wait` still waits after 60 s. Status shows every object and upload with 12 live holders, and "takes over once everything has 9 other holders ... Next step: None. The drain finishes by itself".
- **How often:** 2 of 2. **Control** (default limit): exit status 0.
- **Cause:** `maintenance/src/administration/stop_check.rs:121` treats unwatched disks as stopping, and `can_stop_members` discards the reason.
- **Fix:** report that reason as the drain's obstacle.

## 7. After 4 disks die, one open part keeps the whole set without writes: takeover, hint and Abort wait for each other
- **Severity:** medium. Every upload of the set stops until someone exchanges a disk in its bay.
- **Promise:** M1, M3 ("A dead disk's drain takes over at once"), U4, R2. M2 lets a member stay for a part that needs it, but this part does not: its eighth shard is a hint for a healthy disk.
- **Trigger** (`hint_and_takeover_wait_for_each_other.py`): 3 sets. A disk of set 2 misses one part, and returns. Before it has the hint, 4 other disks die.
- **Expected:** the hint is delivered and spares take over, or the advised Abort works. **Got:** 8 live disks after 20 delays, with 12 spares ready and the hint still in the gateway. Status and `drain` say "abort the uploads", and Abort gets 503 ("8 usable disks, but 9 are required"). No command releases the set.
- **How often:** 2 of 2 with the hint. In one more run the gateway had no hint, with the same result. **Control** (the hint arrives first): 12 live disks, 2 of 2.
- **Under plain load** (`four_dead_disks_under_load_get_no_spare.py`): with one slow disk in the set, 4 dead disks got no spare in 2 of 2 runs, also after that disk had recovered; its control passes. A light load without a slow disk did not trigger it (0 of 2).
- **Cause:** `set_client/src/hints/delivery.rs:110` offers hints only with a write quorum. `maintenance/src/moves/mover.rs:202` and `commands.rs:133` refuse every move of the set while a part has under 8 live shards, and only a move restores that quorum.
- **Fix:** deliver hints after a read of 8 disks, since a needless shard is only garbage. Once vacated disks count for parts (known `vacated_shards_do_not_save_part`), drop the check; at least let an operator's `drain` pass it.

## What passed
- **Recorded histories:** 6 runs with 33,075 checked calls and no violation, on 4 to 12 nodes and 1 to 3 sets. I extended the earlier recorder, and used its checker unchanged.
  - Five ran on one ext4 or XFS per disk and spare (`history_with_power_losses.py`). The added faults were power losses that drop unsynced writes (also timed to a move's commit, catch-up or erasure, and right after status 0), damaged database and log sectors, and nodes that reply after 1.2 s. Two of those runs could also draw read-only and frozen file systems.
  - A seventh run reported "not healthy within 120 s". My harness had restored a snapshot of another member, which Barrow rightly refused as `foreign`. I corrected the harness, and used other seeds after that.
  - No new kinds of request were added, so the omissions of findings/record.md remain. The power losses are file system shutdowns, which tear no sector.
- **Damaged register files** (`fuzz_register_files.py`): 268 damages of header bits, pages, sectors and lengths, on running and stopped nodes. No crash, no wrong read, and every disk served again.
- **Resets during drains, takeovers and `create-sets`** (`fuzz_reset_during_moves.py`): 12 runs, of which 2 needed no reset. Every object was restored. Seed 9 showed find 3.
- **Power losses during `reset-set`, `salvage` and `erase-retired`** after a move (`fuzz_power_loss_in_reset.py`): 8 runs, with every object restored.

## Leads
- Tried, and not reproduced: `drain --wait` exiting with 2 after an outage of 5 to 12 s (3 runs), and a Complete that waits 40 s for one slow disk (2 runs; it took at most 2.1 s).
- By reading: a log that was deleted or truncated while its node was down also counts as complete in a reset (like find 1).
- By reading: a vacated disk with a damaged label is no source, and its objects count as `lost`. `delete-lost` also ignores the uncommitted copy of a drain.
- By reading: a reset takes the moves only from the cluster, not from the labels of `--from` disks (`maintenance/src/retirement/predecessor.rs`). If every node has forgotten them, 4 vacated disks count as current.
- Not tried: 507 with over 1 GiB in flight per disk, the hints of a stopping gateway beside small hints, the cost of sorting offers, a plan that commits after `MAX_SURVEY_AGE`, a takeover that 9-holder objects block, a DELETE across its bucket's re-creation, an abandoned copy beside a late clock, and TLS during moves.
