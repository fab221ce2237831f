# Review of the changed tests, a7d4986e to 48251576

This review is independent of the changes, and is by reading only: no test was run, and none of the steps below was applied by the review.
It also covers the scripts from earlier releases that were [adapted to 0.5.0](../reset-and-salvage.md#the-testers-scripts), and those of [replication](../replication.md).

No test of the repository was deleted, ignored or skipped, and two were renamed. No written seed changed.
Two checks were loosened to pass (1 and 2), and two workloads of the simulation were changed after a failing seed.

## Weaker

The most important is first.

| | Test | Was the old test wrong? | What it no longer catches | Smallest step |
|---|---|---|---|---|
| 1 | `admin_commands_report_each_level_of_health_over_tls`. **Timing loosened** | Only by 250 ms, for which a reply now counts | It expected the refusal at once, and now polls for **90 s**. A health check that lags by a minute passes | Replace `wait_until` with a sleep of 250 ms and the old single assertion, as in `peer_that_starts_during_a_probe_counts_as_reachable` |
| 2 | `load_with_deletions.py --deletions`. **Limit loosened** | Yes: a restored version is now copied again | A version may have one more copy for each newer version whose deletion was ever *attempted*, even one that was never current. Its comment says "only directly above other entries", but no position is checked, so two adjacent copies pass. Only the newest copy's bytes are compared. The original script was not available for a diff | Merge the remote's versions and markers, and require a deleted newer version or a marker directly below each further copy. Compare every copy's ETag and MD5. Until then, runs with `--deletions` do not show "nothing duplicated" |
| 3 | The six earlier tests of `crates/disk/src/io/tests/mod.rs`. **Set-up changed** | No | `Model::new` now marks the disk as one that does not seek. They ran on an unmeasured disk, which takes the hard disk's branch of `get_start_time`, and that branch changed in this range. `hard_disk.rs` has no straggling or stalled *write*. The journal's "keep their workloads and limits" is true, but omits this loss | Give `Model::new` a parameter, and run the six in both states |
| 4 | `run_bugs.py`, with `s5cmd_sync_empties_backup_during_outage` as an expected failure | The exemption is right: K1 is s5cmd's defect, is in the known issues, and `test_known_issues.py` has it as a strict expected failure | The exemption also applies with `--control`. If s5cmd emptied the backup of a *healthy* cluster, the run would exit with 0 | Add `and not options.control` |
| 5 | `simultaneous_uploads_spread_evenly_whatever_their_homes`. **Assertion narrowed**, and not in the journal | Yes: a rate now needs 4 s of writing | It required `bytes_per_second` of all four sets, and now of the one that is being written. No other test reads that field, so an idle set may lose its rate | Once the owner has a rate, finish the upload, wait for `active_uploads == 0`, and assert that the rate remains |
| 6 | `test_every_key_is_backed_up_and_restored_or_named`, `test_masters_are_migrated_backed_up_and_restored`. **Workload reduced**, and not among the journal's changed tests | The restore by `version_at` has left the manual, so its assertions rightly went | Both also stopped enabling versioning at the backup, which `docs/backup.md` still advises | Restore the `put_bucket_versioning` line in the first |
| 7 | The simulation's faults that wait for a rare message | No. The product now combines calls | Rules see the calls inside a `CombinedCalls`, but `observe_message` does not. The three rounds of a part's reads share one `method_id`, so a random fault can no longer select one round by its type | In `Message::new`, hash the inner methods into `method_id` |
| 8 | `awaited_upload_goes_first_...`, now `awaited_uploads_go_first_...` | Its order followed a rule that has changed | It compared the grants of `record_offer`, and now only the result of `sort_uploads`. It no longer shows that an awaited upload is granted ahead of the others | Add one `send_offer`, and compare its grant |
| 9 | `stale_null_version_blocks_salvage`, `expiry_of_stale_object_supersedes_newer_one` | Yes: their reset with 3 outdated disks is now refused | They then add a current disk, so the stale object of their trigger is not imported. `reset_beside_live_set_matches_history` runs such a reset, but with neither an expiry nor a salvage | Run both with a second set, as that script does |
| 10 | `click_element` in the dashboard's tests | Partly: two calls raced with a refresh | A script's `click()` replaces the browser's press and release, so a click that a refresh swallows passes. `get_attribute` also returns the true value `"None"` for a missing attribute; no present assertion depends on that | Keep one WebDriver click on a disk's cell. Assert that the attribute is not `None` |

## Changed after a failure, with a valid reason

| Test | Change | Verdict |
|---|---|---|
| `check_write_delay` | **Workload:** three tiny parts 500 ms apart, instead of one | The old premise was wrong: `RateWindow` does keep three intervals of any age. The limit of 2 bodies is unchanged. The failing seed does not repeat on later builds, so the diagnosis is unconfirmed |
| `check_moves`, seed 3100124 | **Workload:** interrupted uploads in old formats are aborted before the moves must settle | Fewer uploads are aborted than before, but unconditionally. It follows the rule in `docs/design/moves.md`. The behavior is real, though: such an upload from 0.2.0 or 0.3.0 keeps a dead disk from its spare until it is aborted. The known issues do not list that |
| `new_keys_leave_a_full_home` | **Setting:** `placement.sample_count = 1` | The home never filled before, and now does. `write_new_keys_of_full_home` keeps the default setting |
| `java_crt_client_gets_error_after_status_200` | **Timing:** the node is paused 8 s before the kill | The same verdict. Neither version asserts that the reply came after the 25 s of `KEEP_ALIVE_DELAY`, without which it passes trivially. Add that assertion |
| `start_slow_delivery`, `put_object_on_home`, `peer_that_starts_during_a_probe_...`, `test_set_whose_disks_are_opening_...` | Set-up | They establish the premise of unchanged assertions |
| `scripts/test` | The models and scheduled simulations run at `nice` 19 | The two filters on `scheduled::` are complementary, so every test still runs. Tests in real time meet less contention, which has exposed defects before |

## As strict, or stricter

| Test | Verdict | Reason |
|---|---|---|
| The simulated remote | Stricter, with one new assumption | Writes arrive up to 40 s late, and a marker's condition is ignored. "Every earlier schedule is still possible" is not exact: an expired write is now refused. The expiry is checked when the write is *applied*, on the sender's clock. The client test covers a late body, but **no test gives the remote another clock**, which is the purpose of `add_deadline` |
| `check_duplicates` | Stricter, with one exception | A deletion must be of a newer or `null` version, and precede the copy. It newly accepts a copy above a newer, remaining version whose write was not yet acknowledged, if another such deletion exists |
| The tests of `set_queue.rs` | As strict | They follow the new rule for probes, with exact times. The grants still expire at 4.5 s. The near deadline's delay went from 7 s to 6 s, and an added waiter supplies the other second |
| The tests of `active_uploads.rs`, the other tests of offers, `uploads_are_listed_in_pages` | As strict | They follow changed rules, with exact values |
| `key_is_not_empty_until_...`, `publication_with_outdated_rules_...` | As strict; stricter | The worker now removes its queue. The second adds an outdated scan |
| `test_outage_keeps_every_version_...`, `test_compare_lists_what_differs_...`, `test_copy_has_the_checksum_...` | Stricter | A bound on HeadObjects, a hidden copy, and an empty part. The second's filter applies only to its new key |
| The simulated drive | As strict | Half of the slow drives confirm a flush instead of an fsync, and their data stays volatile without one |
| The restorations of the [previous review](changed-tests-review-6.md) | Stricter | Each is in the diff as described |
| The golden file, the models of ownership and versions | As strict | Renames, and formats of the unreleased version. `version-4.txt` is unchanged |
| `reset_alone_matches_history`, `salvage_after_format_restores_nothing`, `salvage_drops_null_version_...` | Stricter | They also check the served bodies, or every object after a refusal |
| `salvage_revives_forgotten_deletion`, the other adapted resets | As strict | The original trigger runs beside a second set, or is tried first |
| `second_reset_after_failed_merge`, the three upgrade scripts | As strict where the subject remains | The first no longer reaches a merge, and `null_version_refusal_...` no longer has a node of 0.2.0. Their passes say nothing about those defects |

## Not shown by replication's scripts

`hour_outage.py` failed, and was not repeated after the fix. `hot_catch_up.py` stands in for it with one key and no long outage. It only prints its result, and exits with 0 in any case.
