# Reset, salvage, export, format and state files

An independent test's report, with what became of each find. [The design](../reset-and-salvage.md) has the reasons. The scripts are under `export/` in `scripts.tar.gz`.

| Find | Outcome |
|---|---|
| 1 | Fixed, also for the last frame and for a length |
| 2, 3, 7, 8 | Fixed. Their scripts pass, and all but 8 have a test |
| 4 | Belongs to the creation of buckets, which now needs every set. The script was not run again |
| 5, 6 | Fixed, with tests |
| Weaker tests | Added |
| Suspicions | The first is documented, and `erase-retired` prints the errors. The second was real, and is fixed. The third is not real. Both have a test |

## Promises tested

1. A reset imports keys only from 4 complete databases of the last generation, and every key then has exactly its versions.
2. It refuses, and changes nothing, unless it can prove the cluster's sets, buckets and revoked keys.
3. Salvage refills lost versions with their ids and locks, and changes no key's history.
4. Every other intact version can be exported, with its metadata, tags, checksum, lock, parts and ETag, and an index entry.
5. No order, interruption or repetition of commands changes what a client has written or deleted since.
6. `erase-retired` names the versions that were neither restored nor exported.
7. A cluster is formatted only once, and retired disks do not serve on nodes that have a state file.
8. Clusters that 0.4.0 has written or reset keep working.

## Finds

### 1. A survivor with a corrupt log frame counts as a complete database (high: acknowledged writes undone)

- **Promise:** 1. "Only a reset imports old records, and only from disks that are certain to have the latest ones." The limit in
  `promises.md` applies only if *all* old disks were rolled back. `retirement.md` says that a rollback "cannot be recognized", but this one can.
- **Trigger:** 3 nodes are down during some writes. One bit flips in `registers.redb.log` of a fourth disk. The other 8 disks are lost.
  The fourth disk stays at its position (`--case=log`), or is named with `--from` (`--case=log-from`). A repaired disk is a likely place for such damage.
- **Expected:** the reset refuses, or names the disk as skipped. **Got:** exit status 0 without a warning. An overwritten key serves its
  *earlier* body with 200, and a new key answers 404. The other old disks can no longer correct that.
- **How often:** 5 of 5 runs. **Control:** without the flipped bit, every key is right.
- **Cause:** `LogFrame::decode_log` (`crates/disk/src/registers/log.rs:38-46`) stops at the first bad frame without an error, even if intact frames
  follow. A live disk then catches up, but `OldMember::has_all_records` (`crates/maintenance/src/retirement/old_member.rs:80`) counts it.
  A bad frame that is followed by an intact one could mark the database as incomplete until it has caught up.
- **Script:** `reset_trusts_incomplete_fourth_disk.py --case=log`

### 2. A lost copy counts as exported, so the intact original is not exported again (high: leads to erasing the last copy)

- **Promise:** 4 and 6.
- **Trigger:** set 0 is reset without its keys, and exported. Set 1, which has some of the copies, then loses 5 disks and is reset.
  `salvage --export` is repeated with all 12 intact old disks of set 0.
- **Expected:** the lost copies are exported again. **Got:** with `--prefix masters`, exit status 0 and "The old disks have no version that the
  cluster lacks". Without it, the copies are `too few disks`, for which the runbook says to give them up. `erase-retired 0` names nothing.
  6 of 12 copies answer 503.
- **How often:** 2 of 2 runs. **Control:** after a manual DeleteObject of the lost copies, the same command exports them, and all 12 are readable.
- **Cause:** `has_copy` (`crates/maintenance/src/retirement/export.rs:106`) compares only the ETag, and an imported copy has its ETag but no holders.
- **Script:** `lost_copy_counts_as_exported.py`

### 3. A second export never corrects the index or the lock from outdated survivors (medium: wrong answer)

- **Promise:** 4 and 5. The index says "whether it `is_latest` on the old disks", and the copy has the version's legal hold.
- **Trigger:** `salvage --export` with only 3 outdated survivors, which exports their inline objects. Later the same with all 12 disks.
- **Expected:** the result of the second command alone. **Got:** a replaced and a deleted version keep `is_latest: true`, so one key has two
  latest versions, and a held version's copy has no legal hold. Both commands exit with 0, and the first does not warn that 3 databases may be outdated.
- **How often:** 2 of 2 runs. **Control:** without the first command, all entries are right.
- **Cause:** `export.rs:108` returns `Exported` if any index entry exists. `OldSet::may_omit_keys` accepts fewer than 4 databases if no further disk is named.
- **Script:** `second_export_keeps_outdated_index.py`

### 4. A reset drops an acknowledged bucket, although it claims proof of the buckets (low to medium)

- **Promise:** 2. "Every set stores all cluster records. One live set therefore proves them."
- **Trigger:** CreateBucket and a PutObject get 200 while set 1 is down. The bucket's home, set 0, is lost with 3 survivors before set 1 returns.
- **Expected:** the bucket exists after the reset, or the reset refuses or says so. **Got:** exit status 0, and writes get 404 `NoSuchBucket`.
  The objects can still be exported.
- **How often:** 2 of 2 runs. **Control:** with set 1 up, the bucket survives.
- **Cause:** a plain CreateBucket ignores a failed copy (`crates/gateway/src/buckets/creation.rs:65`), and `prove_cluster_map`
  (`crates/maintenance/src/retirement/predecessor.rs:131`) accepts any live set. This is the known issue `plain_bucket_outlives_the_only_set_that_had_it`. The later commit c59443b7 claims a fix, which was not tested.
- **Script:** `reset_drops_acknowledged_bucket.py`

### 5. An empty multipart object loses its parts, and its export also its ETag and checksum (low)

- **Promise:** 3 and 4: "the same parts, and so the same ETag".
- **Trigger:** a multipart upload of one empty part, then a reset or an export.
- **Got:** GetObjectAttributes has no `ObjectParts` after the reset. The copy has the ETag of an empty PutObject, and no checksum. The 153 other versions, of many kinds, are identical.
- **Cause:** `RetiredVersion::new` (`crates/protocol/src/records/key/import.rs:29`) makes it inline. The comment at `export.rs:105` knows this; the manual does not.
- **How often:** in all 3 modes. **Control:** without empty multipart objects, nothing differs.
- **Script:** `export_fidelity.py --mode=foreign`

### 6. A reset that 0.4.0 began keeps that release's guess (medium: wrong answer, narrow trigger)

- **Promise:** 1 and 8. With 4 databases, "every key has exactly its versions".
- **Trigger:** the nodes crash while `reset-set` of 0.4.0 imports from 3 outdated survivors. The operator upgrades, and repeats the reset with `--from` and a current fourth disk.
- **Expected:** every key has its last body. **Got:** exit status 0, and 125 and 64 of 2,500 keys serve their *replaced* body.
- **How often:** 2 of 2 runs. **Control:** without the first reset, 0 keys.
- **Cause:** `ResetPlan::Resume` continues a successor that 0.4.0 has partly filled, and `conflicts_with_import`
  (`crates/protocol/src/records/key/import.rs:114`) lets the first import win. A pending successor of 0.4.0 could get a new generation instead.
- **Script:** `reset_continues_guess_of_0_4_0.py`. `BARROW_0_4_0` names that release's program.

### 7. `--from` with a disk of another set is ignored, and the set irreversibly starts empty (medium: operator error without a guard)

- **Promise:** the runbook's "Name only disks that were in use until the loss" puts this on the operator. But the reset refuses for every other
  unusable `--from` disk, so that a set does not start without its keys although disks were supplied.
- **Trigger:** set 0 has 3 survivors, and `reset-set 0 --from` names an old disk of set 1.
- **Expected:** a refusal. **Got:** exit status 0, and set 0 has no keys. A repetition with the right disk is refused, so ids and keys cannot return, only exports.
- **How often:** 2 of 2 runs. **Control:** with the right disk, the key returns.
- **Cause:** `crates/maintenance/src/retirement/reset.rs:88` checks only the sets that the mounted disks belong to.
- **Script:** `from_disk_of_other_set_empties_set.py`

### 8. Salvage calls a version `too few disks` although it restores it (low: false alarm)

- **Promise:** the runbook's table of states, which tells the operator to find further disks or to give the version up.
- **Trigger:** a key is deleted on set 0 while 3 disks are down, and written again on set 1. Both sets lose 5 disks. Salvage has all 24 old disks.
- **Expected:** `restored: 1` and exit status 0. **Got:** the same version is both `restored` and `too few disks`, and the exit status is 2. It is readable.
- **How often:** 2 of 2 runs. **Control:** with the 3 disks up, exit status 0.
- **Cause:** `process_key` (`crates/maintenance/src/retirement/salvage.rs:282`) also judges the live versions of set 1 by the old disks of set 0.
- **Script:** `moved_key_is_reported_as_too_few_disks.py`

## What held

| Script | Result |
|---|---|
| `random_resets.py` | 3 seeds, 7 losses of one or two sets with 2 to 7 survivors, up to 3 of them outdated, one reset by 0.4.0. Nodes were killed during resets and salvages, and clients wrote during the last salvage. No wrong version list or body, and no missing export. No loss had 0 or 1 survivors |
| `paused_reset.py` | 5 resets were paused while another finished and clients deleted versions. Nothing was revived |
| `export_fidelity.py` | 158 versions, refilled after 0.4.0 wrote them, exported, and exported to a new cluster. Only find 5 |
| `nine_old_disks_return.py` | 9 returned disks neither read nor write, also after a reset by 0.4.0 and an upgrade. A second format is refused |
| `salvage_interrupted_before_holders.py`, `lifecycle_after_import.py` | Pass |
| `reset_trusts_incomplete_fourth_disk.py --case=returned` | A replaced disk that returns to its position is not counted |

With `--export`, the retired data of earlier generations makes deleted versions `too few disks`, and the exit status 2, until it is erased.
`random_resets.py` therefore checks the data and not that status.

## The earlier scripts

17 of 28 pass. None of the other 11 shows a bug: each stops in its set-up, at a refusal that is now intended.

| Refusal | Scripts | Subject |
|---|---|---|
| No set has 4 old disks | `recovery/expiry_of_stale_object_supersedes_newer_one`, `stale_null_version_blocks_salvage`, `salvage_drops_null_version_of_versioned_bucket`; `triage/later_marker_blocks_salvage`, `salvage_revives_forgotten_deletion`, `second_reset_after_failed_merge` | Gone with the guess and the merge |
| The same | `triage/reset_alone_matches_history`, `random_salvage` (default seed) | Remains with a fourth disk or a second set. `salvage_histories.rs` and `random_resets.py` have it |
| The same | `recovery/salvage_refuses_eight_disks_of_earlier_generation` | Remains. `later_generation_does_not_hide_eight_disks_of_an_earlier_one` has it |
| Its reset of 12 replaced disks times out | `known/salvage_omits_versions_between_deletions` | Its variant with 5 disks passes, and the other is gone |
| The cluster id was formatted before | `recovery/salvage_after_format_restores_nothing` | Now an export to a new cluster, which works |

## Review of the removed and replaced tests

This is from the diffs; the tests were not run, and the bodies of `outdated_survivors.rs`, `overlooked_sets.rs` and the scheduled simulations were judged by their names.
Most replacements are as strict, and the simulation and the model are stricter. These are weaker, although their subject remains:

1. `retired_disks_serve_nothing_while_the_informed_nodes_are_down` returns 8 disks instead of 9, so the disks could never accept a write. `--from` allows 9 again. It should also send a PUT.
2. `later_reset_outranks_a_forgotten_generation_with_any_clock` and `disks_of_a_forgotten_higher_generation_do_not_retire_the_set` have no successor for machines that have
   also lost their state files. `promises.md` still has that limit, and no test salvages disks of a higher generation.
3. `hundreds_of_deletions_supersede_exactly_their_versions_across_two_resets` had 540 versions of one key. The keys of `salvage_histories.rs` have a few, so no cluster test imports many pages of archived versions.
4. `salvage_repeats_the_changes_that_the_survivors_have_missed` checked a change of tags that 3 survivors had missed. No replacement changes tags.
5. `salvage_histories.rs` exports from all 12 images of every loss twice before it checks, so it cannot see find 2. It checks no `is_latest`, so it cannot see find 3.

The journal's table omits `salvage_of_disks_that_have_only_a_deletion_preserves_it` by name; its subject is gone. The limits in `promises.md` about 8 old disks and the clock do not mention the state file.

## Suspicions that were not tested

- A cluster that 0.4.0 reset from fewer than 4 survivors and did not salvage keeps its revived versions after the upgrade, and no salvage corrects them. The table of what 0.4.0 can have left omits this.
- `reset-set 0 --from DIRECTORY` that is interrupted, followed by the reset of another set, seems to start set 0 empty.
- A read-only disk that has restarted may count as replaced, because its peers know a later start.
- `erase-retired` drops the errors of its listing (`list_unsalvaged_versions`), so it may name too few versions.
- Not tested: expansions during a reset, damaged state files, an export of over 10 s for one key.

## Review of the relaxed bucket model

A model that did not write the change read it. The exception for an early suspension applied to every scenario with a lost home, and the one such
scenario that had passed without it was gone. That scenario is back, and the exception now covers only the two new ones that need it.
