# Review of the changed tests, 330f5a2e to 4a27717b

A model that wrote none of the changes read them, and ran none of these tests. Paths are relative to `crates/barrow/tests/cluster/`, or to `testing/simulation/src/` for the simulation.

## Weaker

| Test | What it no longer catches | Remedy |
|---|---|---|
| `long_rebuilds_for_complete_do_not_make_their_target_slow`, `backfill_restores_common_holders_before_complete` | **Their subjects.** Neither was edited, but the gateway's hints can now supply the missing shards. The first can pass without any rebuild, and the second without backfill | Restart the gateway, and assert the counter of rebuilt shards |
| `idle_disks_hedge_writes_that_straggle` | Not edited, but hard disks now take another branch, which [is broken](disk-scheduler.md) | A case whose disks seek |
| `disk_uses_groups_only_while_it_seeks` | It feeds the detector by hand. The old test showed that the write path's own fsyncs bring a disk back to groups. A plain `sync_data` in that branch of `ShardWriter::stage` would now pass it | Change the verdict through `commit_part` |
| The cluster tests with `--sync-time` of 100 ms or more | Their disks now count as latency, so any large shards in them leave group commit after the first groups. No injected fault makes a disk count as seeking | A fault whose repeated fsync is quick |
| `change_that_has_waited_for_a_client_timeout_undoes_no_later_one`, for `contended_change_…` | A bucket's change that waits for 3 to 25 s and undoes a later one, which is now intended. Also a wait that comes from contention: the new test sleeps before the change, so a check that is missing from the retries of a proposal passes it | Let a contended proposal cross 25 s |
| `late_sets_do_not_multiply_the_reads_of_a_bucket` | Slightly. Its first reads finish a leftover proposal, so the reads of that case, 1 seed in 24, are no longer bounded. The limits are unchanged, and the new assertion keeps the premise | A separate limit for that case |
| `salvage_exports_the_disks_from_before_concurrent_formats` | It checks only the count of exported versions. Its predecessor read the bytes back | Verify the two exports |
| `any_damage_that_leaves_eight_blocks_of_each_stripe_loses_no_object` | It restarts all nodes before the salvage. Damage to a database that a node still has open from the reset is untested, although an operator would not restart | A case without the restart |
| `only_a_restart_of_all_members_makes_the_time_uncertain` (d7dc08e6) | An uncertainty under 1 s after one node's restart, and bounds that are narrow but offset from the wall clock. It required equality | Also require that the bounds contain the wall clock |
| `disks_that_an_open_upload_needs_keep_their_members` | It asserts its premise now, but the mover always meets the dead disks after a restart of all nodes, never in a running cluster | Restart only the gateway, before the disks fail |
| `is_final` in `client/calls.rs` | A success after `RetentionUncertain`. That is justified, because the error is a 503 | None |
| The simulation's forked call | A call with a reused id in the same second, or after a call with retries. That follows the new rule, and the cluster tests cover it | None |
| `choose_survivors` | An uneven spread of a set without any move. The survivors are still 8 | Keep the assertion while no member has moved |
| `node_with_only_a_blank_disk_learns_the_version_once_its_peers_return` | It expects the newest version, so a node that assumes its own version instead of learning that of its peers passes the last step | Keep an old program in the cluster |

## As strict, or stricter

| Test | Verdict | Reason |
|---|---|---|
| `stuck_fsync_delays_only_its_own_group` | As strict | The same assertions. No test has a repeated fsync that fails or is stuck |
| The simulation's quick second fsync | As strict | It still injects errors and syncs the data, and a write restores the delay |
| The test of `ReadLimits` | As strict for hard disks | `large_reads_run_one_at_a_time_…` has the rule. Other devices no longer have it |
| `completion_rebuilds.rs`, `wiped_rolled_back_and_failed_disks_get_each_shard_once` | As strict | The gateway's restart restores the premise, with the same limits and counts. Nothing bounds the duplicates when a hint races with a rebuild, which was the presumed cause of the failure |
| The simulation's `drop_hints` and `checks/reports.rs` | As strict | The checks are unchanged. `drop_hints` lasts for the whole test, so later recovery is by rebuilds, as before |
| `stopping_gateway_delivers_its_hints_first` | Stricter | Its hints exceed the first grant |
| `search_seeds`, in two tests of status | Stricter | The same 60 seeds and checks, and it still fails if no seed has the state |
| `pause_node`, and the audit's snapshots | Stricter | The node has stopped when it returns. Its loop has no timeout, so a thread in uninterruptible I/O would hang the test |
| `delayed_stream_is_refused_although_its_connection_stays_open` | Stricter | It requires the refusal. It does not count permits, but the wait that kept them is gone |
| `delayed_change_of_a_bucket_…`, `delayed_creation_revives_no_bucket_…`, `concurrent_changes_of_a_bucket_are_not_stale` | Stricter | A refusal at the first trial, a refusal that names its cause, and an expected failure that now passes |
| `retired_disks_serve_nothing_while_the_informed_nodes_are_down` | Stricter | It passes, and requires the status and both errors. It returns 9 old disks, not 8 as `journal/state-file.md` says |
| `check_wrong_shards`, `model/buckets.rs`, `operations/get.rs`, `operations/upload/mod.rs`, `checks/isolated_set.rs` | Stricter | More reads, smaller tolerances, and no allowances for old programs |
| `full_reset.rs` | Stricter | It reads all 300 objects back, and only counted them before |
| `s3_api/dates.rs`, `integrity.rs`, `clocks.rs`, `credentials/check.rs`, the paths of old drives | As strict | Only the set-up changed, or cases were added |
| `catch_up_lists_the_open_uploads_in_pages` | As strict | The message that it dropped no longer exists |

## Removed with their features

The tests of gaps, of merged histories, of overlooked sets and of clusters with 0.2.0 went with their code. `salvage_histories.rs` is stronger than they were for a key's versions:
it compares every list with a model, for 0 to 7 survivors. Its changes include no locks, tags, settings or bucket deletions, which only single cases in `reset_sources.rs` and `salvage.rs` cover.
`placement.rs` now loses two sets with 4 survivors instead of 2.

Not read: `reset_sources.rs` beyond its names, `import/tests.rs`, the ownership and bucket models, `scheduled/resets.rs`, `lost_sets/` and `s3_api/repeats.rs`.
