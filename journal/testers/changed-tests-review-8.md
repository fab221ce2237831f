# Review of the changed tests, 48251576 to 8a011b75

This review is independent of the changes, and is by reading only: no test was run, and none of the steps below was applied by the review.
It also covers one workload of the benchmark, [five slow senders](../admission-rules.md#five-slow-senders-and-bench---link-speeds).

No test of the repository was deleted, ignored or skipped. Two were renamed, and the scheduler's tests were split into two files. No written seed changed.
Four checks of the simulation and the audit changed after a failure. Two of them now excuse more than that failure needed (1 and 2).

## Weaker

The most important is first. None hides a known defect.

| | Test | Was the old test wrong? | What it no longer catches | Smallest step |
|---|---|---|---|---|
| 1 | `pause_and_check_parts`, seed 2000100282. **Check narrowed** | Yes, for that seed: all 12 members had lost state, and the 8 shards were of a replaced attempt | It ignores the shards of an earlier attempt with equal content after any 2 losses, not only outside the fault model. An omitted part whose bytes are still on 8 disks then passes | Pass `min_version` only if `last_excess_loss` is after the upload's start |
| 2 | The audit's `may_have_written_part`. **Check loosened** | Yes: a part can commit before it learns that its bucket is deleted | Every part that got `NoSuchBucket` may now win or explain an `InvalidPart`, also one that was sent after the deletion was acknowledged. `NoSuchUpload` had that gap before | Exclude an attempt that started after a successful DeleteBucket had ended |
| 3 | `admin_commands_report_each_level_of_health_over_tls` | Yes: point 1 of the [previous review](changed-tests-review-7.md) | It is far stricter than the 90 s that it replaces. It sleeps 500 ms, where the product's bound is 250 ms, because node 3 may read the last reply late | None |
| 4 | `unevictable_bodies_leave_an_eighth_...`. **Case removed** | No. First attempts that can be sent again lost the extra eighth by design | `slow_share_grows_for_no_retryable_body_...` asserts the new rule, but for a second attempt of a slow upload. The removed case was the first attempts of PutObjects of unknown speed, and it also showed that they leave permits to others | Restore the case, and expect 24 instead of 28 |
| 5 | `copies_of_queued_markers_wait_for_the_group_...`. **Assertion removed** | Yes: a thread can finish the job before the first poll | Only an immediate error of `store_markers`, whose result is now discarded. The count of directories, which is the test's subject, is still asserted | Assert that the result is not `Some(Err(_))` |

## Changed after a failure, with a valid reason

| Test | Change | Verdict |
|---|---|---|
| Five slow senders, with `bench --link-speeds` | **Workload:** parts, links, disks and the minimum rate are 8 times as large, and `s3.receive_buffer_size` is 64 KiB instead of 256 KiB | The old workload was out of scale: socket buffers took each whole part, so a permit did not control the link. Clients, duration and time per part are the same, so the new one is as demanding of the scheduler. It passed before the changes too, so it is no evidence for them. It was not shown to pass with the default buffer, and it has no assertion. The run with 512 KiB still fails |
| `check_write_versions`, seed 132 | It omits destroyed nodes | The old check was wrong: such a node never runs again. Every other node is checked as before |
| `overtake_interrupted_deletion`, seed 1000000135 | **Fault:** its rule overrides the others | The old set-up was wrong, because an earlier rule could hide the delay that the check assumes. The assertion is unchanged, and ordinary rules keep their order |
| `write_runs_alone_until_it_ends_or_has_had_half_of_its_time` | **Workload:** grouped writes of 4 MiB instead of 8 MiB, and 8 to 11 ms instead of 15 to 21 | The shorter cache would delay the third write for another reason. The range is halved with the size, so it is as strict |
| `tests/seeds.rs` | The test of coverage first waits for the two other tests | The same seeds and assertions. Timing no longer decides which seeds are added, and a failure still fails its own test |

## As strict, or stricter

| Test | Verdict | Reason |
|---|---|---|
| `slow_upload_exceeds_its_share_only_with_a_last_attempt` | As strict | The old test was right for a deleted rule. The new one requires no permit at first, and exactly one 5 s before the deadline |
| `stream_to_a_hanging_disk_outlasts_the_quorum_until_its_timeout` | As strict | The old test was right for the deleted timer of 5 s. The new one has exact times, and the test of a scarce budget is unchanged |
| `repair_gets_its_share_of_a_saturated_disk_...` | As strict | It follows the weight of 15%: 135 to 165 of 1,000 writes, instead of 100 to 150 |
| `frequent_register_changes_wait_for_the_end_of_the_group` | Stricter | It adds 8 turns without an fsync, and checks the kind of the last turn |
| The queueing model | Stricter | Stalled bodies can be evicted in mid-chunk. Three limits of goodput are higher, and third attempts are asserted |
| `objects_with_the_fewest_live_holders_...` | Stricter | It compares the whole order instead of the holder counts |
| The other tests of the scheduler, the write meter, the repair queue and offers | As strict | Moved unchanged, or adapted to a new parameter with the same values |
| The restorations of the previous review's points 3, 5, 6, 7, 8 and 10 | Stricter | Each is in the diff as described |
| The simulated drive's `write_through` | As strict | A manifest stays volatile until a flush or an fsync, as a shard does. It assumes that XFS logs a file's extents before its writeback ends |
| All other changes | Stricter | They are new tests, or comments |

## Still open

- The check of the order of copies is [too strict for seed 6200077](../simulation-0.5.0.md#failing-seeds), and was left unchanged.
- `MIN_TRUSTED_PART_SIZE` fell from 1 MiB to 64 KiB, and no test changed with it. Parts between those sizes get no check of their footer if the disk has written them itself.
- The [adapted scripts of earlier releases](../reset-and-salvage.md#the-testers-scripts) were written again. Their diff follows the rules of that table, and the previous review's verdicts hold, including its point 9.
  The new script `reset_beside_live_set_matches_history` was not read.
