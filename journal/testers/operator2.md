# Finds of `operator2` at 9a80edb

Scripts are in scripts/operator2: `python3 -B SCRIPT BARROW [--control]`. They need `operator_harness.py` beside them and
.; some need `rclone` or `BARROW_0_2_0`. operator1's scripts were lost. "(op1)" marks a lead from its logs;
every script was written anew, and only my runs are counted. Causes are from reading; paths are below crates/ unless they start with docs/.
Each script failed in 3 of 3 runs (K76: 2 of 2; K21: 2 of 3), and passed with `--control` at least once.
 "Outdated survivors" means: 3 nodes are down during a change, then the other 9 disks
are replaced and the set is reset. That exceeds the fault model, but is what O7 and O8 cover.

## Loss of data

1. **A removed lifecycle rule returns, and deletes salvaged and new masters** (op1; next to K5, not in Limits). V1, O8. `reset_revives_removed_lifecycle_rule`
   - Trigger: outdated survivors missed DeleteBucketLifecycle; a client changes only the bucket's tags before the salvage.
   - Expected: both masters stay. Got: salvage of 12 old disks exits 0, the rule stays and deletes both. Control: current survivors.
   - Cause: maintenance/src/retirement/reset.rs:121 activates settings from fewer than 8 disks. protocol/src/records/bucket/mod.rs:182,191: any later change outranks the whole old record.
2. **Salvage deletes a bucket that was created and written after the reset** (new). O8, V3, C7. `salvage_deletes_bucket_with_later_writes`
   - Trigger: outdated survivors missed DeleteBucket. After the reset, CreateBucket with object lock and a COMPLIANCE PutObject get 200.
   - Expected: the bucket stays. Got: `restorable: the deletion of bucket masters`, exit 0. HeadBucket and PutObject get 404, while GET and listing get 200 and status exits 0. After another CreateBucket, object lock is off. The object's bytes were still readable. Control: current survivors.
   - Cause: gateway/src/buckets/creation.rs:29 acknowledges an existing bucket without `supersede_retired_homes`; gateway/src/cluster_records/salvage.rs:54 merges a deletion without a check for objects.
3. **A rule deletes versions under legal hold or GOVERNANCE, and salvage calls them `superseded`** (op1, K5). V1, V3, O8. `rule_deletes_held_version_after_reset`
   - Trigger: `NoncurrentDays`; outdated survivors missed the locks. Expected: restored. Got: 404 after a salvage with exit 0. Control: current survivors.
   - Cause: protocol/src/records/key/restoration.rs:109 excepts only COMPLIANCE; rules run before the salvage.
4. **A reset turns off versioning and default retention, so later overwrites lose versions for good** (K5). V1, V3. `reset_disables_versioning`
   - Trigger: outdated survivors missed both settings; two PutObjects follow the reset. Expected 2 versions, got 1 after salvage. Control: current survivors. Cause: reset.rs:121, as in 1.
5. **One bad block on each of 5 shards, in different stripes, loses an acknowledged part** (op1; next to N12). D3, U4, C1, R7. `open_part_with_bad_blocks_is_called_lost`
   - Trigger: scrub finds them together; every stripe has 11 intact blocks. Expected: repair and 200. Got: 7 `.shard` and 5 `.corrupt`, `at-risk` says lost, Complete `InvalidPart`. Control: 4 shards. Five damaged disks exceed the fault model, but not D3.
   - Cause: protocol/src/versions/mod.rs:59 and gateway/src/completion/holders.rs:123 count no `.corrupt` shard.
6. **A second loss of the label deletes a disk's current registers** (op1). O8, docs/disk-format.md ("renamed to `*.orphaned`"). `second_label_loss_deletes_current_registers`
   - Trigger: each disk lost its label once and recovered; then all lose it. Expected: salvage restores everything. Got: exit 0, a replaced body returns and a later object is 404. Control: no earlier loss. Unlikely in practice.
   - Cause: disk/src/disk/opening/mod.rs:140-143 keeps the first orphan and removes the newer files.
7. **An unanswered write on 3 disks supersedes the acknowledged master** (op1). O8, C2. `failed_write_supersedes_master_in_salvage`
   - Trigger: an inline PutObject reaches only the survivors; the master is then read and tagged with 200. Expected: the master. Got: `superseded`, exit 0, the failed body. Control: no such write.
   - Cause: restoration.rs:100-108,272 compares dates, although the 12 old disks show by ballot that the other value was never chosen.
8. **The documented backup skips one of two keys that differ in Unicode normalization** (op1). O10. `documented_backup_skips_unicode_variant`
   - Plain use: `Amélie.mov` in NFC and NFD. Expected: both copied, or a failure. Got: copy and check exit 0, one is missing. Control: unrelated names. Cause: docs/backup.md:16-17 lacks `--no-unicode-normalization` (fix not tried).
9. **The documented restore leaves a locked lost master lost** (op1, K25). O9, O10. `documented_restore_skips_locked_lost_master`
   - Trigger: default COMPLIANCE retention. `delete-lost` keeps it (exit 2); `rclone copy` and `check` exit 0. Expected GET 200, got 503. Control: no retention.
   - Cause: docs/runbook.md:166 and docs/backup.md:36 have no step that forces a new version.
10. **Old disks serve stale content and acknowledge writes that are then lost** (op1, K16). O7, D1, C2. `old_disks_accept_writes_after_reset`
    - Trigger: 9 old disks return, and the 3 informed nodes start later. Expected 503. Got: the old body, and PUT 200 whose key is later 404. Control: those nodes are up. Cause: node/src/retirement.rs:46. No running node can know better in this variant.

## Wrong answers and outages from operator tools

11. **A refused `reset-set 17` (no such set) irreversibly ends an upgrade** (op1). O6. `refused_reset_ends_upgrade`
    - Trigger: the last 0.2.0 node is restarting. Expected: version 2, 12 disks. Got: version 3, that node is refused. Control: no command. Cause: reset.rs:46-47 raises the version with a zero timeout before any validation.
12. **A power failure during an upgrade stops writes until an operator acts** (op1; N42's relative). D4, O6. `power_failure_during_upgrade_stops_writes`
    - Trigger: 8 of 12 are upgraded; the other 4 start 60 s later. Expected 200, got 503 with all 12 running. Control: 5 s later. Cause: set_client/src/cluster/upgrade.rs:77,152 permits the rise with 8 disks.
13. **`renew-authority --remove-old` succeeds too early with `tls.s3 = false`** (new). S4. `remove_old_ignores_rpc_certificates`
    - Trigger: no node has reloaded its new certificate. Expected exit 2. Got exit 0; a node with the new files then answers 503. Control: `tls.s3 = true`.
    - Cause: `check_nodes` of barrow/src/cluster/renewal.rs:128-137 calls only the plaintext S3 port. By reading, it also accepts a file from before an expansion, unlike `rotate-secret --finish`.
14. **A join succeeds although old nodes cannot call the added ones** (op1). O5. `join_ignores_unreachable_added_nodes`
    - Trigger: one-way connectivity. Expected: the join waits. Got: `expand` exits 0 and listings get 503; the expansion cannot be undone. Control: the relays listen. Cause: node/src/expansion.rs:86-97 tests only outgoing calls.
15. **A repeated expansion keeps an abandoned one's addresses** (op1). O3, O5. `repeated_expansion_keeps_abandoned_addresses`
    - Trigger: old nodes reload a file with the added nodes, then one without. Expected 200. Got: `expand` exits 0, listings 503. Control: no first reload. Cause: barrow/src/server/reload.rs:110 removes no peer; rpc/src/tcp/directory.rs:45 keeps a known name's address.
16. **A second reset revives an object that the first knew as deleted** (op1, next to K17). O7, O8. `second_reset_revives_deleted_object`
    - Trigger: the only disk that survives both losses missed the deletion. Expected 404, got 200, also after salvage of all disks. Control: that disk was current. Cause: maintenance/src/retirement/old_set.rs:186 and reset.rs:246 read a minority of the first generation again.
17. **Salvage keeps a revived delete marker, wrong upload and tag** (op1, K17). O8, O10. `salvage_keeps_revived_delete_marker`
    - Trigger: outdated survivors missed their removal. Expected the masters; got 404, the wrong upload and the old tag after exit 0. Control: current survivors. Cause: restoration.rs:83-85; salvage only adds.
18. **The loss of one set of two loses a bucket with object lock** (op1, K5; Limits say "if every set was lost"). `reset_of_home_loses_bucket`
    - Trigger: the other set has 4 nodes down from CreateBucket until the loss. Expected 200, got 404 before salvage. Control: they are up. Cause: gateway/src/buckets/creation.rs:41 ignores the failed copy.
19. **The rolling restart continues after a node returns without disks** (op1). Minor; `--after`: "is up and has caught up". `can_stop_after_accepts_node_without_disks`
    - Trigger: disks are absent after each restart. Expected a stop at 1 node, got 3 out of service. Control: disks present. Cause: barrow/src/admin/stop_check.rs:84, status.rs:101 (`has_settled`).
20. **`can-stop --min-holders 11` exits 0 with 10 holders against 0.2.0 nodes** (op1). R6. `can_stop_ignores_min_holders_during_upgrade`
    - Expected a refusal; the text only notes "Nodes of 0.2 check no more". Control: new nodes. Cause: stop_check.rs:90-92,110.
21. **`inspect` shows 12 of 12 holders with 3 blank disks** (op1). Minor; expected 9. `inspect_counts_blank_disks_as_holders`. Trigger: an inline object; control: a sharded one. Cause: maintenance/src/administration/inspection.rs:35.
22. **The documented migration keeps keys deleted between its steps** (op1). O10, minor. `documented_migration_revives_deleted_key`. Expected equal stores; all commands exit 0. Control: no deletion. Cause: docs/backup.md:85-86 (`copy`, `--one-way`).
23. **An expansion that was abandoned as the runbook allows blocks later, different ones** (op1's unfinished lead). O5, O1. `abandoned_expansion_blocks_later_ones`
    - Trigger: the proposal reaches one node's 3 disks, and that node crashes. Status shows no added node, so the operator removes them, and later adds nodes with other names.
    - Expected: they join. Got: the first exits with 2 ("the stored map has node4"), again after its disks are emptied, while status is healthy with 4 nodes. Control: the proposal reaches no disk.
    - Cause: protocol/src/records/expansion.rs:22,57: `Decided` binds every later proposer, but status does not show it.

## The K numbers

The scripts for K16, K66 to K68 and K71 show limits that have impossibility arguments, so they may never pass. Each docstring has the trigger and control.

| K | Result |
|---|---|
| K2 | Reproduced: after a step of 280 s, a COMPLIANCE version is deleted over 3 minutes early, within the stated bound. `clock_step_ends_retention_early`; set_client/src/counted_time.rs:17. NTP slew not tried |
| K5 | Reproduced, and worse than admitted: finds 1 to 4 and 18 |
| K14 | Reproduced: the new command exits 0 with 9 shards against 0.2.0 nodes. `status_exits_zero_during_upgrade`; `find_reporting_node` accepts an older program |
| K16 | Reproduced: find 10 |
| K17 | Reproduced: finds 16 and 17 |
| K21 | Reproduced: the 0.2.0 node lists a part, and Complete gets `InvalidPart`. `old_node_lists_unreadable_part`; the cause is in 0.2.0 |
| K22 | Not reproduced in about 500 overlaps (stragglers; 30 with delayed replies and an earlier signature). Gateway failure not tried |
| K23 | Reproduced: `NoSuchUpload` while the version exists. `repeated_complete_gets_no_such_upload`; protocol/src/records/key/completions.rs:38. The other two variants not tried |
| K24 | Not tried: needs a memory error |
| K25 | Reproduced: find 9 |
| K30 | Neither a loss nor a wrong answer |
| K31 | Neither |
| K32 | Neither |
| K33 | Neither |
| K34 | Reproduced: the revoked key gets GET 200. `reset_revives_revoked_key`; reset.rs:121. `has_lost_records` (reset.rs:134) is false with any survivor |
| K35 | Reproduced: a revoked admin key resets a lost set. `revoked_admin_key_resets_set`; only the disks that answer are read |
| K36 | Reproduced for `write`: it aborts another key's upload. `write_key_aborts_upload_of_other_key`; s3/src/operation.rs:132. The rest not tried |
| K37 | Not tried: needs a real power failure; no object data |
| K38 | Neither |
| K45 | Neither |
| K46 | Neither |
| K47 | Neither |
| K48 | Neither |
| K53 | Neither (a performance matter; its false `degraded` not tried) |
| K58 | Reproduced: "valid" with two swapped disks, which the node then refuses. `cluster_check_accepts_swapped_disks`; barrow/src/cluster/check.rs:116 drops the disk index. The rest not tried |
| K59 | Neither |
| K60 | Not reproduced: 269 `usage` reports during overwrites were exact |
| K66 | Reproduced: GET 404, then 200. `read_change_disappears_after_rollback`; reads from any 8 |
| K67 | Reproduced: Complete 200 with 8 shards. `complete_counts_disk_emptied_during_publication` |
| K68 | Reproduced: `object_with_nine_holders_is_lost_with_two_disks`; the brief's quorum |
| K71 | Reproduced, with a client that reads no reply: `unanswered_part_replaces_acknowledged_body` |
| K72 | Neither (one 503) |
| K73 | Neither (503) |
| K74 | Neither (503) |
| K75 | Not tried: needs a memory error |
| K76 | Reproduced: one returned disk of a forgotten generation makes all current disks `retired`, and GET gets 503. Removing it and restarting all nodes recovered (1 run). `clock_orders_generations_wrongly`; types/src/generation.rs:31 |

## What held
- `operations_under_load`: 5 checked clients with TLS, during 3 rotations of the secret and the authority, an expansion, and kills, pauses and emptied nodes. No violation in 4 runs. The last, which is the saved script, added partitions of up to 5 s and listings: 3,122 acknowledged changes, 3,273 reads and 3,271 listings.
- Reload of a key's secret on an open connection, and of a node's address.
- Scripts in `not_reproduced/`, which pass: K22, K60, a removal of a rule after the reset, and client requests after the abandoned expansion of find 23.

## Leads not pursued
- operator1/x/f1.log: a rollback to 0.2.0 with frozen databases on full disks fails those disks. Not repeated.
- Status exited 0 two seconds after a reload with an empty key file; the manual promises only a metric and a log line.
- SIGHUP 2 ms after the start ends the process; from 10 ms it does not.
