# Review of the changed tests

## 9a80edb to 620b083

The reviewer, a model, wrote none of the changes, and read them without running them.

| Test or check | Verdict | Reason, and the correction if weaker |
|---|---|---|
| `part_attempts.rs`, overlapping attempts | **Weaker** | The new order is deliberate. But `finish_part` accepts 500 without a fault, and the attempt that ends first may be refused. Require 503, and 200 for the first |
| `unreadable_part_of_a_dead_gateway_…`, removed | **Weaker** | Its replacement kills all nodes, so no disk outlives the gateway. Add a case that kills only the gateway. Version 3's refusals keep only their model and the simulation |
| `downloads_from_a_stalled_set_…` | **Weaker** | 5 stalled disks, the trigger of its bug, became 4 failed disks and 1 stalled. No reason is recorded. Run both |
| Mutation `expansion_omits_revocations` | **Weaker** | It acts only on generation 0, which an added set no longer has. Compare with the format's generation, also in `reset_omits_revocations` |
| Models of part versions | **Weaker** | `overlaps.rs` lost the invariant against needless refusals. No model has version 4's first attempt. Restore the invariant, and also start from `get_first_counter(4)` |
| Simulation, `upgrade_nodes` | **Weaker** | Since seed 788 failed, any node of a version 3 cluster may write version 2 during the upgrade. Exempt only nodes that have read no label |
| `first_release_refuses_newer_peers_…` | **Weaker** | An equality became `wait_until`, which retries after a wrong answer. Retry only after errors |
| `promises.md` | **Weaker** | The introduction exempts all known issues. A listed part "has had 9 shards" instead of having 8. New limits: a client that gives up within 5 s, a format before 0.4.0, and the bucket settings of rolled-back survivors |
| Dates, identical PutObject, copies, invocation ids, `stragglers.rs`, `replaced_parts.rs`, queued parts | Deliberate | They follow documented fixes. A paused attempt of the same second has its own test |
| Early count of a restarted disk | Deliberate | The feature is removed. At 100 ms of latency, the pass still exceeds the former 15 s |
| Order of second attempts, versioning after a reset, repeats of voided commits | Deliberate | They follow fixes. The overload model keeps its limits, and the repeats stay bounded |
| P2 and P5 of `promises.md` | Deliberate | Overlapping attempts lose their guaranteed 200 so that the last acknowledged body wins. P5 repeats an existing exception |
| Simulation, crashed client | Wrong test, replaced | 1 s was a sampling time, not a promise. It now waits up to 10 s for the streams, and requires the same shard count |
| Simulation: P8, clock tolerance, date lead, `can-stop`, overlaps, unacknowledged parts. Upgrades from two releases, procedures, HAProxy, expansion model | Stricter | Fewer exemptions, or more cases |
| Fixtures, set-up for markers and generations, `integrity.rs`, `holder_counts.rs`, audit log, re-anchored mutations, adapted upgrade script | As strict | The assertions are equivalent. Every mutation's anchor matches once |

### Outcome of those objections

A second reviewer, also a model, wrote this and the following sections. It wrote none of the reviewed changes.

| Objection | At e76d598 | Afterwards |
|---|---|---|
| Overlapping attempts | Partly met. Signatures 1 s apart moved to a test that passed even if the earlier one was always refused | That test requires one 200 |
| Dead gateway, models, `upgrade_nodes`, first release | Met. Version 3's refusals still have no cluster test | |
| Downloads from a stalled set | Not met, and d7ba2ce also dropped the assertion of a timeout | Both faults run, and 5 stalled disks must give a timeout |
| Mutations of revocations | Not met | They ask whether the set is pending. The simulation caught them at seeds 20 and 4 |
| `promises.md` | The introduction and the listed part are restored. The three limits remain | |

## 620b083 to e76d598

| Test or check | Verdict | Reason, and the correction if weaker |
|---|---|---|
| Simulation, `check_interrupted_parts` (509af7b) | Wrong check, replaced | Its wait for repair was satisfied by the first body, so it could empty 2 of the second body's 9 holders. The fault model has always tolerated only 1. The exemption requires an acknowledgement and exactly that loss. The check now also rejects the replaced body of every other acknowledged part |
| Simulation, `lost_sets/keys.rs` (cf1608a) | **Weaker** | It accepts any extra version at any position, also before a salvage and in sets that were never lost, and does not read it. The key's log does record the replacement. The developer of resets restored the equality, and fixed [the product](../bugs/gap_versions_are_lost_after_salvage.md) |
| `put_rules/tests.rs`, comparison (61d5956) | **Weaker** | An outdated comparison no longer had to fail. The restored assertion showed [a bug](../bugs/concurrent_identical_puts_fail.md), which is fixed |
| `bulk_deletions.rs`, stale key | Deliberate | A 503 without any deletion replaces a 500, and the new test counts the delete markers |
| `replaced_disk.rs` | Deliberate | The disk rejoins blank instead of staying out. The test requires that only its registers are set aside |
| `full_reset.rs`, `outdated_survivors.rs`, `idle_uploads.rs`, `full_disks.rs`, `hot_keys.rs` | Stricter | Fewer old disks, more assertions, or a trigger that now works |
| `create_upload_on`, `put_three_versions`, `write_new_keys_of_full_home`, golden digests | As strict | Shared set-up. Only digests of the unreleased version 4 changed |

## Tests of 9a80edb that are gone

| Test | Successor | Verdict |
|---|---|---|
| `commits_that_a_start_has_voided_…` | `…_a_bounded_number_of_times` | As strict, for the new bound |
| `date_in_the_future_is_not_inherited` | `…_and_stays_ambiguous` | As strict for objects. A delete marker takes the same path |
| `replacement_is_later_than_every_visible_date_…`, `rapid_replacements_are_all_noticed_…` | `dates_rise_and_never_lead_the_clock_…`, `rapid_replacements_have_rising_dates_…`, `date_of_a_replaced_object_validates_nothing` | The old ones required future dates, a bug. The new ones check three conditions instead of one |
| `disk_counts_during_a_long_pass_…`, `disk_may_count_early_…`, `disk_that_counts_before_…` | `disk_counts_only_after_its_first_pass_…`, `notification_that_is_missed_…`, `disk_before_the_end_of_its_first_pass_…` | The early count was a bug. The other assertions remain |
| `identical_object_is_accepted_only_while_it_is_current` | `object_is_replaced_as_identical_…` | It required a 200 that stored nothing, a bug. As strict after the correction above |
| `overlapping_attempts_are_acknowledged_…`, `overlapping_attempts_succeed_…`, `queued_part_is_refused_only_if_…`, `request_signed_before_one_in_progress_…` | `last_acknowledged_…` (model and cluster), `queued_part_is_refused_if_…`, `request_that_may_have_timed_out_…` | They required a 200 for a body that loses, a bug. The new ones assert the winner and limit the refusals |
| `retry_of_an_older_upload_has_a_higher_delay_limit` | `…_in_overload` | The same assertion. Outside overload, that order was a bug |
| `test_a_name_with_both_address_families_…`, `test_survivors_are_copied_out_…` | Renamed | Stricter |

## Tests that had never been seen to fail

Each passed with its fix, and failed with only that fix disabled.

| Test | Without its fix |
|---|---|
| `part_that_has_failed_with_eight_shards_is_not_listed` | ListParts shows the part |
| `part_that_a_power_failure_has_interrupted_…` | Status keeps exiting with 2 |
| `first_release_refuses_newer_peers_…` | The node does not exit. `scripts/test` does not run this test, which needs the program of 0.1.0 |
| `expiry_of_an_outdated_version_…` | The replacement is `Superseded`, or stays below the delete marker. The fix's part for `delete-lost` had no test, and now has one that fails without it |

## Races in the new cluster tests

Only the last was seen to fail a run. Another intermittent failure was [a bug](../bugs/label_update_blocks_replacement_of_hung_disk.md).

| Race | Correction |
|---|---|
| Tests of markers and other features of version 4 began before a new cluster had reached it | Starting a cluster and `reset_set` wait for it |
| `fs::write` truncates, so a running node could notice a file that was meant to be silently corrupt | `corruption.rs` writes in place |
| A 503 after a restart or reset failed a test, or decided an expected failure | `wait_for_answer` repeats only after retryable errors |
| DeleteObjects could end within the drain that was meant to interrupt it | It has 1,000 keys instead of 200 |
| Assertions directly followed a released permit, a cleared fault, the dashboard's start or a 5 s `can-stop` | They wait for their condition |
| An expected failure killed a holder while Complete still ran | It waits for the response |
| The expected failures of status and s5cmd would also have occurred after a repair, or for any missing file | They check the shard, and raise their own exception |
| `set_disk_capacity` returned once 2 disks had the capacity, so an expected failure could pass | It waits for all 12 |
