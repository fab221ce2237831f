# Finds of operator5, a model, at defff8e9

The scripts are in scripts/operator5/. Source paths are below `crates/`.

## 1. In an upgraded cluster, salvage keeps a failed write and drops the acknowledged master (medium; ad8f0b04 reopens `failed_write_supersedes_master_in_salvage`)
- **Script:** `upgraded_cluster_salvage_keeps_failed_write.py`
- **Promise:** O8, B4.
- **Trigger:** 0.3.0 formats the cluster, so it has generation 0. It is upgraded to write version 4 before any object exists. A PutObject without a reply reaches only 3 disks, which crash. The other 9 serve and tag the master, and are lost. Reset, and salvage of all 12 disks.
- **Expected:** the master is restored. **Got:** it is `superseded`, the exit status is 0, and GET returns the body that never took effect.
- **How often:** 3 of 3 runs whose set-up succeeded. The control (formatted by defff8e9) passes, 2 of 2. **9a80edb fails too**, so it is no regression against the release. The README's known issue names only missed deletions under 0.2.0 or earlier.
- **Cause:** `maintenance/src/retirement/outdated.rs:74`. `generation == FIRST` holds for every cluster that a release formatted, not only after a reset by 0.2.0. A write that was never chosen is later than the chosen record, so `has_reached_date` is false.

## 2. Salvage of disks of 0.2.0 drops or hides an acknowledged master (medium; same line, wider than the README's known issue)
- **Script:** `salvage_drops_later_master_of_0_2_0.py`
- **Promise:** O8, B4.
- **Trigger:** under 0.2.0, 3 nodes miss (a) the deletion of a placeholder and the Complete of an upload that started before it, or (b) the removal of a delete marker, as docs/backup.md prints it. The other 9 disks are lost, and defff8e9 resets and salvages all 12.
- **Expected:** both masters are current. **Got:** exit status 0. (a) The master is `superseded` and never restored, and GET returns the deleted placeholder. (b) GET answers 404. The README says only that salvage can "keep an object".
- **How often:** 2 of 2. The control (no node down) passes. **9a80edb fails too.**
- **Cause:** `protocol/src/records/key/restoration.rs:272`. Records of 0.2.0 have no `removed_modified`, so the placeholder is not outdated, and `is_newer` (line 281) orders the two by date.

## 3. One hung directory on a spare old disk stalls the whole salvage (medium to low; fb74b1c1, admitted only in the journal)
- **Script:** `hung_listing_stalls_salvage.py --one-directory` (4 minutes)
- **Promise:** O8, R8; the runbook's "Name damaged disks too".
- **Trigger:** 8 intact old disks, and a ninth on which `opendir` of one object's directory hangs (a preloaded library).
- **Expected:** 10 objects are restored. docs/retirement.md still says "waits 5 s for a file that it can get from other disks", and the changelog "no longer waits minutes for a hung read that it does not need". **Got:** none is restored after 240 s, and no message names the disk. After 700 s, 9 are restored and the command still runs.
- **How often:** 2 of 2. The control (EIO instead) takes 2 s. **9a80edb fails too.**
- **Cause:** `maintenance/src/retirement/old_files.rs:89` waits for `OLD_DISK_TIMEOUT`, which is 10 minutes, during the plan and again in each step.

## 4. After a reset by 0.2.0, salvage drops a COMPLIANCE version that no request deleted (medium, narrow)
- **Script:** `salvage_after_0_2_0_reset_drops_locked_version.py`
- **Promise:** O8, V3; the changelog's "`superseded` only if a request has replaced or deleted that very version".
- **Trigger:** the 3 survivors have missed the version, and 0.2.0 resets the set. After the upgrade a client adds another version of the key. Then the 9 old disks are salvaged.
- **Expected:** it is restored as noncurrent. **Got:** `superseded`, exit status 0, and 404.
- **How often:** 2 of 2. The control (no later version) passes. **9a80edb fails too.**
- **Cause:** `protocol/src/records/key/restoration/presence.rs:50`. The later write reuses the upload number, so `detect_earlier_format` sees no reset.

## 5. Disks from before a reset by 0.2.0 hide the later masters in one salvage (low; the other half of ad8f0b04)
- **Script:** `earlier_disks_hide_later_masters_in_salvage.py [--all]`
- **Promise:** O8; the README advises "Name all disks in one command".
- **Trigger:** 0.2.0 resets a set. After the upgrade the same keys are written again, and all 12 disks are lost. One salvage names the disks of both losses.
- **Expected:** the later masters. **Got:** with all earlier disks, exit status 0 and GET returns the earlier bodies; the later masters are not listed. With one earlier disk, `too few disks` and 404. A second salvage without the earlier disks restores them.
- **How often:** 2 of 2, one per variant. The control passes, and so does `--all --survivors`. **9a80edb fails too.**
- **Cause:** `maintenance/src/retirement/old_set.rs:269` merges both histories of generation 0 by ballot. Those of 0.2.0 follow the wall clock, and later releases count from 0.

## 6. Salvage permanently deletes a readable version that no request deleted (high, narrow; REGRESSION against 9a80edb, which ad8f0b04 leaves open)
- **Script:** `salvage_of_all_disks_deletes_restored_version.py`
- **Promise:** O8, V1.
- **Trigger:** 0.2.0 resets a set without survivors, and clients add versions of the same key. After the upgrade, all disks are lost again. A reset and one salvage per loss restore every version. A further salvage names the disks of the second loss and one of the first.
- **Expected:** no change. **Got:** the first history's version is `outdated` and `removed`, with exit status 0. GET answers 404, and a repeated salvage of its 12 disks says `superseded`.
- **How often:** 2 of 2. The control (separate commands again) passes. **9a80edb passes.** One run with all 12 earlier disks passed; by reading, that depends on random start numbers.
- **Cause:** `maintenance/src/retirement/outdated.rs:74` protects only the later history. When the later record has the higher ballot, it has reached the date of every earlier version, so disks that never had the version count as having deleted it.
- **Possible fix, not tried:** count a disk as a non-holder only if it has the holder's bucket generation. That could replace the comparison of dates, which causes finds 1 and 2.

## Passed
- `upgrade_under_load.py` with seeds 1 and 9, and with `--control`: about 2.5 minutes, ports 17500-17999.
  Before write version 4 it defers six checks that the old releases fail, and keeps their known wrong answers out of the load.
- Its variants: 12 nodes with disk faults, faults while the version rises, an expansion between mixed releases, a rollback of all nodes, and an isolated last node.
  With `--strict`, the violations that I examined were before write version 4 and involved old nodes (V5, N92, 16 answers).
- Random salvage histories: data of 0.2.0 with two later losses; a reset by 0.3.0 (3 or 0 survivors), salvaged after the upgrade, and with 3 also during it; a reset by 0.2.0 with 7 survivors.
- Backup, restore of lost objects and copy-out as printed, with 34 unusual keys and rclone 1.73.3. The manual names 1.60.
- cc5ce5bb: in two merges of 240 keys, every versioned key was right. 6 unversioned keys were absent, probably because the load had moved them to the lost set; I did not confirm that.

## Leads
- If the last old node is isolated until the version rises, and an object needs its disks, `can-stop` refuses that node, so `restart_nodes` cannot upgrade it. Seen once, for 150 s.
- A random history after a reset by 0.2.0 with 3 outdated survivors had 55 of 240 keys wrong. Find 4 explains missing versions; the revived deletions were not reduced.
- Not tested: migration, `version_at`, upgrades with TLS or wrong clocks (391c3935), a failed merge, and defff8e9's delete markers.
