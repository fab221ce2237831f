# Tests of the recovery tester's leads, and of five outdated scripts

Tests without a path are in `crates/barrow/tests/cluster/`.

| Lead | Result |
|---|---|
| Salvage does not locate a wrong shard, and a bad sector drops a whole window | Fixed: `spare_disks_locate_shards_that_match_their_checksums_but_not_their_part`, `any_damage_that_leaves_eight_blocks_of_each_stripe_loses_no_object` |
| A failed write supersedes the acknowledged object | [Fixed](bugs/failed_write_supersedes_master_in_salvage.md) |
| A rule deletes a version whose hold the survivors missed | [Fixed](bugs/rule_deletes_held_version_after_reset.md) |
| A bucket is lost with its home | [Fixed with object lock](bugs/reset_of_home_loses_bucket.md), and otherwise a known issue |
| A second reset revives deleted versions | [Fixed](bugs/second_reset_revives_deleted_object.md) |
| A full successor refuses the upload that a salvage needs | By reading, it accepts that while it has 3/4 of its reserve |
| An unlabelled survivor is retired as generation 0 | It takes the generation from its database: `second_loss_of_the_labels_keeps_the_later_registers` |
| The fault `--capacity` counts a hard link twice | [Fixed](bugs/capacity_fault_counts_hard_link_twice.md) |

Later testers left these leads.

| Lead | Result |
|---|---|
| Suspended versioning drops an overlooked null version | [Fixed](bugs/suspended_namesake_drops_null_version.md) |
| Crashes during a merge | [Fixed](bugs/interrupted_merge_is_never_repeated.md). Afterwards, all 96 versions of 24 keys were right in one run that killed 1, 3 or 8 nodes about every second key |
| A merge drops the open uploads of a contested key | It does. ListParts had answered `NoSuchUpload` since the reset, and Complete does afterwards, so no client is misled |
| An expiry under the overlooked bucket's rule succeeds after the merge | Not reproduced in one run with a sweep every 100 ms and 20 pauses of the home. All 80 versions stayed |
| Without survivors, 8 disks of any older generation close a gap | [Fixed](bugs/earlier_generation_closes_gap.md) where a later disk shows that |
| Removing the reset's signer during a gap locks out every key | It does. Adding its id again, with a new secret, lets `confirm-records` succeed |
| `too few disks` for versions of an earlier generation | Not reproduced in two histories with two losses each. Deleted versions on the first survivors were `superseded`, the exit status was 0, and all keys were right |
| A reset asks for that of a set that never joined | It does, in one run. After both resets, a revoked key got 403, salvage restored the master, and the expansion finished |
| The reset of a lost overlooked set opens a gap | Not reproduced in three runs with 3 or 6 survivors. Salvage restored the masters and the bucket's object lock. Without versioning, the earlier object of a key that was written meanwhile is `superseded`, whereas a merge keeps it |

These scripts for 0.2.0 stop in their set-up, because they depend on its reset.

| Script | Test |
|---|---|
| `old_disk_makes_second_owner` | `old_disk_at_its_position_is_refused_until_it_is_erased`, and with several sets `return_old_drives` in `testing/simulation/src/lost_sets/` |
| `old_disks_destroy_later_masters` | `old_disks_that_return_in_turn_change_no_later_object` |
| `refused_request_discards_old_master` | `requests_that_change_no_object_supersede_no_old_one` |
| `reset_database_lost_twice` | `disks_that_restart_during_a_reset_do_not_serve_without_the_forwards`, and `crates/protocol/tests/model/retirement.rs` |
| `reset_late_survivor_reply` | That model, and the delayed calls of concurrent resets in `testing/simulation/src/lost_sets/` |
