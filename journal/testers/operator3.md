# Finds of `operator3` (a model) on e76d598

Scripts are in scripts/operator3: `python3 -B SCRIPT BARROW [--control]`. They need the three harness files beside them.
`BARROW_CASE_DIRECTORY` overrides the data directory. Causes are from reading; paths are below crates/.

## 1. After a reset, a later expansion with one partitioned node stops the whole cluster until another `reset-set` (high; regression of 64d55cc and 75167a9)
- **Promise:** O5 (expansion is online), the fault model (one partitioned node), B4, D4.
- **Trigger:** every set was once reset (any reset, in a cluster of one set), salvaged and erased, and status is healthy. Later, nodes are added while one older node is partitioned. The partition ends.
- **Expected:** that node catches up. **Got:** within 10 s both sets are `reset unfinished` with 24 of 24 disks serving, and every GET gets 503. A restart of all nodes does not help. Only `reset-set --accept-data-loss` does; it then prints "No disk has survived, so no bucket exists" (false) and that all other access keys are suspended. No object was lost.
- **How often:** a race: 2 of 5 attempts (the script makes up to 6). **Control** (no earlier reset): 0 of 6; 74c7001 with the trigger: 0 of 6. With SIGSTOP (2) or a stopped node (1) instead of the partition it did not show.
- **Cause:** the node learns the map (`watch_map`, `AnnounceExpansions`) before the retirements, so the added set has generation 0 there and counts as overlooked (set_client/src/cluster/retirement.rs:90, types/src/generation.rs:157). Gossip spreads the pending OVERLOOKED_SETS_ENTRY. Once the true generation is merged, no set is overlooked, so `is_pending` holds for all, and the automatic finish returns without a signer (maintenance/src/retirement/reset.rs:163).
- **Script:** `expansion_after_reset_stops_cluster.py`

## 2. The reset of a full set still retires it and then never finishes (medium; 64d55cc is incomplete, N66)
- **Promise:** O7; docs/runbook.md, "the reset either refuses and changes nothing, or names the first key".
- **Trigger:** the survivors have between 5/16 and 3/4 of their reserve. Plain use gets there: the script completes 1,000 open uploads on a full set (8,444 of 12,288 KiB left). 5 disks are then lost.
- **Expected:** a refusal, or a set that serves. **Got:** the set is retired, each of 4 runs exits 2 with "repeat the command: too many disks of set 0 are full", and requests get 503. In a separate run, salvage was refused too.
- **How often:** 2 of 2, and once with 64 MiB disks without those uploads. **Control** (no such uploads) passes.
- **Cause:** maintenance/src/retirement/space.rs:13 refuses only at `is_reserve_critical` (5/16), but `copy_records` (reset.rs:148) creates the buckets, which is `SpaceDemand::Optional` and needs 3/4 (`from_bucket_change` in protocol/src/records/demand.rs). The test uses only 5% and 98% of the reserve.
- **Script:** `reset_of_full_set_retires_and_fails.py` (mounts its own tmpfs)

## 3. After a second loss, salvage keeps or restores a deleted version, and exits 0 (medium-low; b526c65 is incomplete)
- **Promise:** O8, C2; docs/retirement.md, "removes the versions whose deletion the survivors had missed".
- **Trigger:** a set was reset, salvaged and erased. Later a client deletes a version from before that reset while 3 nodes are down. The other 9 disks are lost; reset, and salvage of all 12 old disks.
- **Expected:** `outdated`, then `removed`. **Got:** exit 0, and the deleted wrong upload is the current master again. A sharded one is listed as `restorable` and rebuilt. Without versioning, the deleted object answers 200. In random histories without `erase-retired`, such versions also gave `too few disks` and exit 2.
- **How often:** 4 of 4 (2 plain, `--sharded`, `--unversioned`). **Control** (no first loss) passes, 2 of 2.
- **Cause:** maintenance/src/retirement/outdated.rs:50 skips every version that was not written since the last reset, although 9 disks have a later record without it.
- **Script:** `second_salvage_keeps_deleted_version.py`

## 4. With several sets, salvage leaves versioning enabled and the rules disabled, and exits 0 (low; 5c8f778 is incomplete)
- **Promise:** O8; docs/retirement.md, "gives each bucket its real settings".
- **Trigger:** both sets lose 9 disks. The survivors of set 0 missed a PutBucketLifecycle, and those of set 1 did not. Reset and salvage of all disks, with no client in between.
- **Expected:** no versioning, and the rule enabled. **Got:** versioning `Enabled` for good and the rule `Disabled`, although the plan said `restorable: bucket masters`.
- **How often:** 2 of 2. **Control** (no survivor missed it) passes.
- **Cause:** gateway/src/cluster_records/salvage.rs:131 computes `inherited` from one set's survivors, but the reset merged those of all. The difference is taken for a client's change, and the first source closes the gap.
- **Script:** `salvage_of_two_sets_keeps_safe_settings.py`

## 5. A corrupt database counts as a complete survivor: a removed rule deletes new masters, and salvage omits keys with exit 0 (medium-high; 30000c1 and N55 are incomplete)
- **Promise:** V1, S3, O8; the changelog's "A reset no longer revives a removed lifecycle rule or a revoked key"; docs/retirement.md, "exits with 2 if fewer than 4 databases remain".
- **Trigger (a):** 3 nodes miss a DeleteBucketLifecycle and a revocation. 8 disks are lost. The ninth has a corrupt header in `registers.redb` and an intact log, and stays in place. Reset.
- **Expected:** a gap. **Got:** no gap and no `skipped:` line. The revoked key gets 200, and the removed rule deletes a master that was written after the reset.
- **Trigger (b):** 401 keys are written with 3 nodes down, and the other 9 database headers are corrupted. **Expected:** salvage exits 2. **Got:** exit 0, "The old disks have no version that the cluster lacks", with 400 keys absent.
- **How often:** 2 of 2 each. **Controls** (that disk replaced; the logs removed) pass.
- **Cause:** disk/src/registers/database.rs:104 sets the database aside, and the log is replayed into a blank one. `open_database` (disk/src/registers/read_only.rs:71) accepts a blank database with any row, and `count_readable_members` and `collect_deciding_members` (maintenance/src/retirement/old_set.rs) count it among the 4 that have every acknowledged record. By reading, a labelled replacement whose catch-up was interrupted counts too.
- **Scripts:** `reset_trusts_partial_database.py`, `salvage_trusts_partial_databases.py`

## 6. A revoked admin key that is only suspended still lists uploads and injects faults (low)
- **Promise:** S3; docs/retirement.md, a suspended key "gets 403". The known issue covers only "No set has a quorum"; here the set serves.
- **Trigger:** 3 survivors missed the revocation; reset. **Got:** S3 requests get 403, but `admin uploads` (with object names), `status` and `fault set` exit 0 with that key.
- **How often:** 2 of 2. **Control** (the survivors know the revocation) passes.
- **Cause:** `check_admin_revocations` in s3/src/revocation.rs calls `check_suspension` only for `QuorumRequirement::Required`, also if the refresh has succeeded.
- **Script:** `suspended_key_runs_admin_calls.py`

## What held
- 51 random histories of up to 3 losses, resets and salvages, checked against a model of versions, bodies and tags (1 to 3 sets, some upgraded from 0.2.0 or 0.3.0). 11 failed, all with the symptom of find 3; 24 of the histories avoided most of its triggers. The 15 with crashes or clients during the reset or salvage passed.
- About 700 verdicts of status, can-stop and at-risk under random faults, with 2 to 4 disks per node, compared with the files. 4 of the 8 runs also upgraded and rolled back nodes of 0.2.0 or 0.3.0. One mismatch; see the leads.
- From each of the 3 releases (1 run each): an upgrade with a node down, the return of its replaced disks, expansion, scrub, the loss of set 0, and salvage.
- `scrub --wait` never exited 0 with one of 96 flipped bits unrepaired.
- The runbook's procedure for a full set (exchange the survivors, then salvage) restored 505 of 510 keys. The other 5, the last written, were `too few disks`; I did not check their earlier holders.
- The first backup block, `confirm-records`, `delete-lost` and the restore of lost keys, as printed (rclone 1.73), except for the two keys below.

## Leads, without a script
- A key with U+240A is backed up, but the printed restore skips it and `check` exits 0. A key with U+201B fails the backup with exit 1 (2 of 2).
- A node rolled back to 0.2.0 on a disk without a free block shows it as `failed` and advises replacing it (operator2's lead, 1 run). Nothing was lost once space was freed.
- `at-risk` once omitted 2 open uploads with 8 holders, within 1 s of a replacement, a restart and a failing disk. It exited 2; I did not record its `errors`. 8 directed attempts did not repeat that.
- `scrub --wait` exited 1 in 7 of 24 runs, each before backfill had repaired a damaged part of an open upload.
- If set 0 is lost during a pending expansion, `reset-set 0` demands a reset of the set that never joined (1 run). By reading, a formatted one prevents the gap (reset.rs:161).
- One history listed `too few disks` for versions of an earlier generation, although the cluster matched the model.
- By reading: removing the reset's signer from the files during a gap locks out every key. Without survivors, 8 disks of any older generation close a gap (gaps.rs, the range starts at 0).
- Not run: bad sectors, full XFS, `umount --lazy`, the inotify limits (a machine setting), an early SIGHUP, an empty key file, counted time.
