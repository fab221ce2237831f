# fixes14, on a869ee05. Scripts are in scripts/fixes14

## 1. After a failed merge, the next reset of the home loses all later writes of the key and revives a deleted object
- Severity: high impact, rare trigger. Not a regression (defff8e9 fails too), but f844cc7b does not cover it. Promises O8, O7, C1.
- Trigger: an overlooked version does not fit; the documented salvage of the added set's disks copies it (exit 0). A client deletes it and writes the key again. The home later loses 6 disks, is reset, and all 12 are salvaged.
- Expected: the last write. Got: GET 200 with the deleted 100 MiB object; salvage lists the last write as `superseded`, and exits 0.
- 2 of 2. Control (the merge fits) passes.
- Cause: the contested record stays an owner for good. `restore_forward` (gateway/src/restoration.rs:44-48) forwards the new home to it before `restore_keys` (maintenance/src/retirement/reset.rs:181, 187), and no merge is repeated (reset.rs:169).
- Script: second_reset_after_failed_merge.py

## 2. REGRESSION of 6904b5ed: `is_reissued` makes salvage undo later deletions and, after a clock correction, later writes
- Severity: medium; it needs a reset by 0.2.0 whose survivors missed a PutObject, and one write since. Promise O8.
- (a) Versioned: a client deletes an earlier version by id (204), and writes once. Salvage lists the deleted version as `uncertain`, then restores it, and exits 0. Expected 404, got 200. 2 of 2.
- (b) `--clock`, no versioning: all clocks were 10 minutes ahead at the missed PutObject. Salvage replaces the later acknowledged object with the missed one, and exits 0. One wrong clock is not enough.
- defff8e9 passes both (in (a) it drops the missed version instead). Both controls pass. (b) is 2 of 2, and 0.3.0 passes it.
- Cause: protocol/src/records/key/restoration/presence.rs:83-85 now reaches `observe_generation` (:62), whose empty log makes every absent version `Missing`. In (b), `is_inherited` (:67) takes the current version for a survivor's by its date, although a reissued number proves that it is later.
- Script: reissued_number_undoes_later_changes.py [--clock]

## 3. One key written since the reset makes salvage wait for a hung listing again
- Severity: low (no data is lost). Promises O8, CHANGELOG "no longer waits minutes for a hung read that it does not need". The fix in 6904b5ed is incomplete.
- Trigger: 8 intact old disks, and a ninth whose listings below one `uploads/xx` hang. A client writes one new key with that prefix after the reset.
- Expected: 10 objects restored in about 10 s, as in the control. Got: none after 90 s and 45 s. 2 of 2.
- Cause: `has_shards` (maintenance/src/retirement/old_files.rs:45) stops waiting only if some old disk has a shard, which none has of a new version.
- Script: new_key_makes_salvage_wait_for_hung_listing.py

## 4. Separate salvages with the NEWER disks first also keep deleted versions
- Severity: low; not a regression. O8, within exception E18, but the README's known issue names only "the older first".
- `fixes11/random_salvage.py BARROW --seed=143 --late --newest-first`: 43 of 240 keys are wrong, in one run each on a869ee05 and defff8e9. The last salvage exits 0. One command with all disks (seed 142) leaves 0. Cause not traced.
