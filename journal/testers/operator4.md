# Finds of `operator4` (a model) on b9f9a767

Scripts are in scripts/operator4: `python3 -B SCRIPT BARROW [--control]`. They need the harness files beside them.
Those that import `device_harness` need root, and mount their own images in a private mount namespace.
Causes are from reading; paths are below crates/. The first runs used 748627b9, which has the same code.

## 1. Salvage ignores the original or a snapshot of a disk that serves, and `delete-lost` then deletes the master (medium-high)
- **Promise:** O8; docs/runbook.md, "Salvage every old disk first. That also works on a set that was never reset"; docs/capacity.md, "Keep the old disk until scrub has verified the copy".
- **Trigger:** a disk is exchanged for its `cp -a` copy. A shard of the copy is damaged, and 4 other disks are replaced, so the master is `lost`. Salvage gets the intact original.
- **Expected:** `restored`. **Got:** "Set 0 has 0 old disks", and exit 2 with "too few old disks of set 0 have readable records". No line says that the disk was dropped. The runbook's next step deletes the master. Snapshots of all 12 disks are ignored in the same way.
- **How often:** 2 of 2, and 2 of 2 with snapshots. **Control** (the successor was rebuilt, not copied): restored.
- **Cause:** `remove_open_disks` (maintenance/src/retirement/salvage.rs:382) recognizes an open disk by its incarnation, which every copy shares.
- **Script:** `salvage_ignores_original_of_copied_disk.py`

## 2. Clocks that NTP slews toward a wrong time end a COMPLIANCE retention 7.5% early (medium)
- **Promise:** docs/clocks.md, "Wrong wall clocks cost time, but delete nothing, even if most are wrong", 5 s plus 0.1%; K1, V1.
- **Trigger:** the common NTP source is ahead, and the nodes slew instead of stepping. The script uses 83,333 ppm, which I recall as chrony's default `maxslewrate`. Linux slews `CLOCK_MONOTONIC` too. An LD_PRELOAD shim emulates that for the nodes; no real chrony ran.
- **Expected:** a retention of 240 s ends at most 5.3 s early. **Got:** the version is deleted 18 s early, and status exits 0. The error is proportional to the slew's duration, so it would pass K1's 5 minutes after one hour.
- **How often:** 3 of 3. **Control** (a step of 20 s): deleted 1.8 s after the date.
- **Cause:** set_client/src/counted_time.rs:39 counts with `Instant`, which is `CLOCK_MONOTONIC`. `CLOCK_MONOTONIC_RAW` is not slewed, and the shim leaves it unchanged.
- **Script:** `slewed_clocks_end_retention_early.py` (4 minutes)

## 3. `verify` and `inspect` count disks that lack an inline object (low-medium)
- **Promise:** docs/commands.md, `verify` "checks every shard" and `inspect` shows the holders.
- **Trigger:** 3 ext4 disks become read-only while open. A small object is then acknowledged on the other 9.
- **Expected:** exit 1 and 9 holders. **Got:** 40 s later, exit 0, "The object is healthy: every part has at least 12 intact shards", and "Holders 12 of 12". Only 9 disks have its bytes.
- **How often:** 3 of 3. **Control** (those nodes are stopped): 9.
- **Cause:** `VerifyRegister` (replica/src/checks.rs:175) discards the register that it has read. `exclude_outdated_disks` (maintenance/src/administration/inspection.rs) tests only the state `Serving`.
- **Script:** `verify_counts_disks_without_inline_object.py`

## 4. `verify` misses bad sectors in manifests (low)
- **Promise:** R4; docs/repair.md, a bad sector is found "by scrub, `verify` or a read".
- **Trigger:** the manifest of a master gets a bad sector on 3 XFS disks.
- **Expected:** found or repaired. **Got:** exit 0 and `intact` for all 12. After a remount, the 3 manifests give EIO.
- **How often:** 4 of 4, one on ext4. **Control** (`scrub --wait`): repaired.
- **Cause:** `VerifyManifest` (replica/src/checks.rs:168) calls `read_manifest`, which uses the page cache. `scrub_manifest` reads the device.
- **Script:** `verify_reads_manifest_from_page_cache.py`

## 5. With corrupt labels, salvage omits a master and exits 0 (low; the fix of N57 is incomplete)
- **Promise:** O8; docs/retirement.md, "No intact label: The same", which is exit 2 if fewer than 4 databases remain.
- **Trigger:** a master is written while 3 nodes are down. Its 9 disks are replaced, the set is reset, and their labels are corrupt. Their databases and shards are intact.
- **Expected:** restored, or exit 2. **Got:** 9 `skipped:` lines and exit 0, with the master absent.
- **How often:** 2 of 2. **Control** (corrupt databases instead): exit 2.
- **Cause:** `may_omit_keys` (maintenance/src/retirement/old_set.rs:90) requires only as many databases as the generation has labelled members, here 3.
- **Script:** `salvage_omits_keys_of_unlabelled_disks.py`

## 6. Salvage deletes the outdated body of a 0.1.0 master, calls the acknowledged one `superseded`, and exits 0 (high; a regression since 0.3.0)
- **Promise:** O8, O6, D1; the changelog's "`superseded` only if a request has replaced or deleted that very version".
- **Trigger:** under 0.1.0, a master is replaced while 1 to 3 nodes are down. The other disks are lost. The operator upgrades (0.1.0 has no salvage), resets, and salvages all 12 intact old disks. No client runs in between.
- **Expected:** the printed plan, `restorable: 1, outdated: 1`. **Got:** `superseded: 1, removed: 1`, exit 0, an empty `at-risk`, and GET 404. A repetition says `superseded` again, so salvage never restores it.
- **How often:** 2 of 2, and 3 or 4 keys in each of 5 random histories. **Control** (written by 0.2.0): restored. 9a80edb restores it with the trigger.
- **Cause:** every object of 0.1.0 has sequence 0 (protocol/src/records/version/mod.rs:39). `remove_outdated_version` (maintenance/src/retirement/outdated.rs) logs a deletion of sequence 0, and `has_change` (protocol/src/records/key/restoration/presence.rs:17) matches by sequence alone. By reading, a rule or `delete-lost` that removes the outdated body has the same effect.
- **Script:** `salvage_deletes_replaced_master_of_0_1_0.py`

## 7. `at-risk` exits 0 and status exits 1 while an inline object has 8 holders (medium-low)
- **Promise:** R7, R2.
- **Trigger:** one ext4 disk becomes read-only while open, as after `errors=remount-ro`. A small object is acknowledged on the other 11, of which 3 stop.
- **Expected:** both exit 2, and the object is listed. **Got:** 45 s later, status counts 9 live holders, and `at-risk` lists nothing. Only 8 live disks have its bytes. With 3 read-only disks and one node down, status counts 11 instead of 8.
- **How often:** 2 of 2; 3 further runs omitted it from the list. **Control** (a sharded object): both exit 2.
- **Cause:** `select_holders` (maintenance/src/set_scan.rs:66) counts members that are `unconfirmed` or `behind`. No member reports missing holders of an inline object.
- **Script:** `at_risk_omits_inline_object.py`

## 8. A node that was upgraded and rolled back to 0.2.0 leaves a stale counted time (low)
- **Promise:** docs/clocks.md, "the upgrade to 0.4.0 loses up to a minute"; O6.
- **Trigger:** one node is upgraded and rolled back. The rolling upgrade follows 150 s later. All clocks are right, and the set is never down.
- **Expected:** a retention ends at most 60 s late. **Got:** the deletion is refused for 155 s after its date, which is the whole interval between the two upgrades.
- **How often:** 3 of 3. **Control** (no rollback): 0 s.
- **Cause:** the first upgraded node stores a counted time (gateway/src/cluster_records/counted_time.rs:37), which 0.2.0 never advances. Line 30 then prefers it to the clock of the set, although most members still run 0.2.0.
- **Script:** `rolled_back_node_leaves_stale_counted_time.py` (6 minutes)

## 9. After a reset by 0.2.0, salvage calls acknowledged masters `superseded`, and exits 0 (medium)
- **Promise:** O8; the changelog's "`admin salvage` reads it at another path" and "`superseded` only if a request has replaced or deleted that very version".
- **Trigger:** while 3 nodes are down, two objects are replaced and an earlier upload of a new key completes. The other 9 disks are lost, and 0.2.0 resets the set. The operator upgrades and salvages those 9 intact disks. No client writes in between.
- **Expected:** 3 restored, or exit 2. **Got:** `superseded: 3` and exit 0. The new master is 404, the replaced one is lost, and the small object has its earlier body. In a versioned random history, 12 versions were `uncertain`.
- **How often:** 4 of 4, of which 2 had the new key. **Control** (upgrade before the reset): all restored.
- **Cause:** 0.2.0 kept the survivors' records and the generation. `detect_earlier_format` (protocol/src/records/key/restoration/presence.rs:57) logs the survivors' outdated version as a later write. If the survivors know the upload's number, it detects no reset, and line 92 returns `Superseded`.
- **Script:** `salvage_after_0_2_0_reset_drops_replacement.py`

## 10. Salvage under wrong clocks drops a COMPLIANCE retention, and the master can be deleted (medium)
- **Promise:** K1, O8, V3; docs/clocks.md, "Wrong wall clocks cost time, but delete nothing".
- **Trigger:** 3 nodes miss a PutObjectRetention of 30 days. The other 9 disks are lost; reset. All clocks are a year ahead during the salvage, and are then corrected.
- **Expected:** the retention returns, and DELETE gets 403. **Got:** `restored`, exit 0, no retention, and DELETE of that version gets 204.
- **How often:** 2 of 2. **Control** (right clocks): 403.
- **Cause:** gateway/src/restoration.rs:155, 170 and 234 use `read_clock()`, not `read_time_bounds().earliest`. presence.rs:157 then takes the retention for expired. By reading, `has_compliance_retention` has the same error.
- **Script:** `salvage_under_wrong_clocks_drops_retention.py`

## 11. Naming one more old disk makes salvage keep a deleted version, and exit 0 (low-medium)
- **Promise:** O8; docs/retirement.md, "removes the versions whose deletion the survivors had missed".
- **Trigger:** a disk was replaced earlier and kept. 3 nodes miss the deletion of a version, and the other 9 disks are lost; reset. Salvage gets those 9 and the earlier disk.
- **Expected:** `removed`. **Got:** "no version that the cluster lacks", and the deleted version is current.
- **How often:** 2 of 2. **Control** (without the earlier disk): removed.
- **Cause:** maintenance/src/retirement/outdated.rs:67 counts a member as a holder if any of its disks has the version, although its later disk has the deletion. That makes 4 holders.
- **Script:** `earlier_disk_makes_salvage_keep_deleted_version.py`

## 12. `confirm-clock` with the true time ends a COMPLIANCE retention 277 s early (low)
- **Promise:** docs/clocks.md and docs/promises.md, at most 5 s early; the changelog's "A jump of most clocks by less than 5 minutes no longer ends a retention". The command's tolerance is documented, but this effect is not. K1's older bound holds.
- **Trigger:** all clocks jump 290 s ahead. The operator runs `confirm-clock` with the true time.
- **Expected:** a refusal, or counting from the confirmed time. **Got:** exit 0, and a version with 277 s of retention left is deleted.
- **How often:** 3 of 3. **Control** (no command): 403.
- **Cause:** set_client/src/counted_time.rs:160 accepts a difference of 5 minutes, and then stores the wall clocks' time instead of the earlier of the two.
- **Script:** `confirm_clock_adopts_wrong_clocks.py`

## 13. Salvage of disks that were replaced earlier closes a gap, and a removed rule deletes new masters (medium)
- **Promise:** V1, D1; "A rule deletes nothing once its removal has been acknowledged"; the changelog's "A reset no longer revives a removed lifecycle rule". The known issue covers 4 rolled-back survivors; here no disk is rolled back, and the reset is correct.
- **Trigger:** 5 disks are replaced one at a time, as in a hardware refresh, and kept. Later 3 other nodes miss a DeleteBucketLifecycle, and 9 disks are lost. The reset opens a gap. As the runbook says, the operator salvages every old disk, which are those 5.
- **Expected:** the gap stays open. **Got:** exit 0, the rule is enabled and versioning is off. A master that is written afterwards is deleted for good. By reading, revoked keys regain access too.
- **How often:** 2 of 2. **Control** (without those disks): the master stays.
- **Cause:** `list_complete_generations` (maintenance/src/retirement/records.rs) and `count_readable_members` count a replaced disk among the 4 that have every acknowledged record. The survivors' start numbers show that other disks have served at those positions since.
- **Script:** `earlier_disks_close_record_gap.py`

## 14. `can-stop` approves a stop that leaves an inline object 8 holders (medium-low; the cause of 7, without a disk fault)
- **Promise:** R6.
- **Trigger:** node 11 cannot call its peers, and node 5 cannot call it. A small object is written through node 5. 45 s later, `can-stop node0 node1 node2`.
- **Expected:** exit 1. **Got:** exit 0, "Each readable object and part keeps at least 9 live holders". Only 8 of the remaining disks have its bytes.
- **How often:** 2 of 2. **Control** (a sharded object): exit 1, "as few as 8".
- **Cause:** `AssessStop` (maintenance/src/set_summary/stop_impact.rs) uses `scan.audited`, which includes members that are `unconfirmed` or `behind`.
- **Script:** `can_stop_counts_disk_without_inline_object.py`

## What held
The load scripts are in `exploration/`, and need the harness directory in `PYTHONPATH`. Their model has one writer per key, and drops a key after a 500 or a lost reply.
- 8 upgrade histories with rollbacks, kills, pauses and emptied disks, under versions, locks, rules and open uploads. 2 began on 0.1.0 and went through 0.2.0. A ninth, directly from 0.1.0, is void: it had lost parts while 0.1.0 still ran, after my script emptied 6 disks.
- 8 histories on 12 XFS or ext4 images, with power failures, shutdowns, freezes, exhausted blocks or inodes, and the replacement of frozen disks.
- The upgrade of a full XFS and ext4 set from each release. With 3 read-only disks and 4 nodes down, only ListParts failed, which is a known issue.
- 8 salvages from 12 disks with 5 random bad sectors each. Reads and salvage with bad sectors in adjacent stripes. Salvage of 1,104 versions with unusual keys.
- 50 random histories of upgrades, resets and salvages: 4 showed find 6, 2 showed find 9, and 3 ended on an error of my script.
- The printed disk replacement as an unprivileged user. boto3 writes across clock jumps of +400 days and -1 day.

## Leads
- One old disk whose reads hang delays a salvage of 60 MB from 3 s to 182 s, although 8 others are intact (2 of 2). By reading, each 32 MiB window waits for it (set_client/src/rebuild/salvage.rs:90); a large master was not run.
- On ext4, a bad sector in `tmp/` makes the disk `failed` after a restart, with all shards intact. One in `uploads/xx` keeps its scrub at 0%. Status names both (1 run each).
- Before `chown`, status advises replacing the new disk for "Permission denied" (2 of 2).
- After the clocks are corrected from a forward jump, objects that were written meanwhile keep a `LastModified` in the future (1 run).
- By reading: disks from before and after a 0.2.0 reset share a generation, so a later salvage of both merges their ballots. A slew of one node's clock raises the set's counted time for good.
- Not run: upgrades of several sets under load or with partitions, salvage on a full XFS, and the inotify limits (a machine setting).
