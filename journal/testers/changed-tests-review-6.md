# Review of the changed tests, 4a27717b to a7d4986e

The reviewer wrote none of these changes, read their diffs, and ran the tests that it changed.
Paths are relative to `crates/barrow/tests/cluster/`, or to `testing/simulation/src/` for the simulation.

## Weaker, and now restored

Most are from the [previous review](changed-tests-review-5.md) and from [that of the reset](reset-and-clock-fixes.md). All pass with the product unchanged.

| Test | What it no longer caught | Now |
|---|---|---|
| `salvage_exports_the_disks_from_before_concurrent_formats` | Wrong bytes in an export | It reads both exports back |
| `any_damage_that_leaves_eight_blocks_of_each_stripe_loses_no_object` | Damage to a database that a node has opened for the reset | `damage_to_databases_that_the_reset_has_read_loses_no_object` has the same damage without the restart |
| `only_a_restart_of_all_members_makes_the_time_uncertain` | Narrow bounds around a wrong time | The bounds must contain the wall clock, which must be within 1 s of the true time |
| `disks_that_an_open_upload_needs_keep_their_members` | A mover that sees the disks die | It runs with the failure before and after the gateways' restart |
| `choose_survivors` | An uneven spread of a set | The assertion is back for clusters without spares |
| `node_with_only_a_blank_disk_learns_the_version_once_its_peers_return` | A node that assumes its own version | It also runs with old peers, and then expects their version |
| `equal_id_is_a_new_call_only_if_a_forking_sdk_has_signed_its_number_again` | Two combinations of attempts | Both rows are back |
| `wait_until_settled` in `moves.rs` | Any open upload that kept a vacated disk: the operator aborted them all once a set was at risk | Only uploads with an unacknowledged part in an old format are aborted |
| `check_duplicates` | A duplicate copy of a key that ever had a deletion | Tightened together with [replication](../replication.md) |

## Weaker, and left so

| Test | Why |
|---|---|
| `change_that_has_waited_for_a_client_timeout_undoes_no_later_one` | It has no wait that comes from contention. By reading, the rule is evaluated inside the change of the record, which each round of a proposal runs again |
| `late_sets_do_not_multiply_the_reads_of_a_bucket` | The reads beside a leftover proposal are unbounded. That costs one round, and no answer |
| `pacing_follows_a_disk_that_recovers_from_a_long_slowdown` | Its slowdown lasts 120 s instead of 90. The recovery has the same 8 s and the same limit, so only the set-up follows the larger groups |
| `salvage_histories.rs` | With `placement.sample_count = 1` no key is forwarded. It never meant to have any, and `placement.rs` resets sets with forwards |
| The tests of shares in [permit-time.md](../permit-time.md#changed-tests) | They follow a changed rule. Only that file's account was read |

## As strict, or stricter

| Test | Verdict | Reason |
|---|---|---|
| `disk_uses_groups_only_while_it_seeks` | Stricter | The write path measures its fsyncs again |
| `backfill_restores_common_holders_before_complete`, `long_rebuilds_for_complete_do_not_make_their_target_slow` | Stricter | They assert that no hint was delivered, and the second that shards were rebuilt |
| `hints_of_an_aborted_upload_are_discarded` | As strict | At least the same 20 hints, all obsolete, and none delivered |
| `large_reads_run_one_at_a_time_...` | As strict | The range of repair's share is as narrow, around the new weight. Groups must be larger |
| `shards_of_a_light_load_share_commits_...` | Stricter | A second case |
| `unreadable_progress_records_...`, `faults/damage.rs` | Stricter | One more file |
| The bucket model | Stricter | It has lost the exception for an early copy, and gained a check of the home's answer |
| `clocks_that_are_set_back_after_an_outage_revive_no_key` | Stricter | It repeats its check after two kinds of restart |
| `stored_formats/state.rs` | Stricter | Every CRC64NVME header is compared with the body |
| `choose_node`, `check_membership` | As strict | They omit only nodes that the simulation has destroyed |
| The creation of a bucket, and the wait for dead members, in `moves.rs` | As strict | They establish the premise of unchanged checks |
| `wiped_rolled_back_and_failed_disks_get_each_shard_once`, `bounds.rs`, the paused resets | As strict | Only the set-up or the interface changed |
