# Tests that failed once during the work on 0.5.0

Each test that fails has a cause. This file has those outside the [simulation](simulation-0.5.0.md).

| Test | Cause | Change |
|---|---|---|
| `change_that_a_paused_gateway_resumes_undoes_no_later_one` | A Complete was published after its gateway's pause of 2 s, over a later write, in about 1 of 4 runs on two busy cores. A keepalive answer after the pause had excused the interruption, if the Complete was slow enough to see one. Our first guess, that `pause_node` returns before the node has stopped, was true but not the cause: the response had a version id, so the request ran after the pause | Product: [nothing excuses an interruption](request-order.md#an-interruption-is-final). The test is unchanged. `pause_node` now waits for every thread too, since three tests copy the disk of a paused node |
| `wiped_rolled_back_and_failed_disks_get_each_shard_once` | A disk counted 4 written shards instead of 3. Hints count as repair's bytes, and one presumably raced with a rebuild | The test is about rebuilds, so its second master goes through the gateway that it kills later. Its counts are unchanged |
| `version_whose_flush_fails_is_counted_listed_repaired_and_expired` | The node that has formatted the cluster records the end of that in its labels up to a second later. The disk was full by then, and each failed update left `tmp/label` | Product: a failed update removes its temporary file |
| `test_set_whose_disks_are_opening_is_not_reported_as_lost` | The reports of a set and of its disks are taken at different times. Status had a set that did not answer yet beside disks that already worked, and pointed to "Lost set" | Product: with 8 working disks, the advice is to check the network |
| The same, again | That fix covered only one case. Recorded reports, from 2 of 6 runs, showed 12 disks that were catching up, most with the error of an earlier try for which peers had been missing | Product: those disks count towards the 8 too |
| Both tests of `salvage_histories` | They assume that all their keys are on the set that they destroy. PutObject now avoids a degraded set, so a key that was written while 3 of its disks were down went to the other set, and rightly survived. This is by reading | Their cluster has `placement.sample_count = 1`. The seeds, operations and checks are unchanged |
| `renewal_fails_no_request_and_reaches_clients_and_peers` | **Not confirmed.** One PutObject with a single attempt got "8 usable disks" at a load average of 240, and 18 runs on two busy cores passed. By reading, a gateway skips the disks of a node that answers late, and without a backlog it retains no shards. If another node then restarts in mid-body, that attempt has 8 streams | Product: a PutObject [replaces a holder](deferred-shards.md#smaller-causes) that fails before its manifest. The skipped shards were retained, so that window is the likelier cause |
| `retry_is_stored_although_every_disk_fails_in_turn_during_its_body` | The change that let a retry with 10 healthy disks displace hints also stopped retaining the shards of all other retries | Product: every retry retains them again. The test is unchanged |
| `small_disk_that_is_full_gives_its_member_to_a_larger_spare` | A defect, in 8 of 28 runs: once the write probe of the full disk had failed, the disk reported an error, and automatic drains start only from disks without one. The test passed if the drain began first | Product: a disk that lacks only space can be drained. The test is unchanged |
| `slow_copy_and_completion_publish_nothing_after_the_revocation` | In one full run, `revoke-key` refused with "8 usable disks". A disk had ended its catch-up after the copy began, and the next write of every register log was padded to 32 KiB and waited 10 s behind the copy's reads | Product: [the log is padded only when it grows, and the window is a time](io-window.md). The test is unchanged |
| `test_failed_requests_are_shown_and_are_not_ingest` | It found an element and read it in two calls. The chart reuses its elements by index, and replaces them when a time label scrolls in or out | Every dashboard test finds and reads or clicks an element in one script. The assertions are unchanged. A click is now a script's, after the same check that nothing covers the element |
| `new_keys_leave_a_full_home` | It failed 2 of 6 runs on an empty tmpfs, and none on one that was 14% full. PutObject leaves a set that has 5% less free space than another, so the home never filled. The last key then stayed whenever the other set had a late disk | Its cluster has `placement.sample_count = 1`, so the home does fill. Three other set-ups that need a key on its home first store it inline, which pins it. The assertions are unchanged |
| `test_set_whose_disks_are_opening_is_not_reported_as_lost`, a third time | `admin status --json` ran before any node listened. The test expected no output then, but the command prints a report without nodes | It skips that report |
| `stopping_gateway_delivers_its_hints_first` | The gateway stopped 15 ms after the disk's errors had ended, while that disk was still out of service. The set-up had waited for any delivered hint, and one had presumably gone to a late disk during the upload | The set-up waits for a delivery to that disk. The assertion is unchanged |
| `admin_commands_report_each_level_of_health_over_tls` | It failed in 5 of 5 runs after the health check began to count the replies of the last 250 ms instead of probing. It expected the refusal at once after a kill | It sends its one request 500 ms after the kill. A first version polled for the refusal, which a review found too loose. `peer_that_starts_during_a_probe_counts_as_reachable` waits for those 250 ms, or it could pass without a probe |
| `slow_quorum_disk_limits_the_bodies_in_flight`, and its twin for copies | 9 to 11 bodies instead of 8. The first cause was that a set's queue took the last of several reports that arrived out of order. We blamed the rest on a lack of CPU, which was wrong: a trace of the permits had 6 to 9 at a light load, and the excess always followed the second commit. An idle disk starts the two shards whose bytes arrive first. Its meter then took all earlier ones for stragglers, and omitted them from the delay | Product: the queue keeps the longest delay, and a shard is overtaken only by one that began to wait after it. The peak is 6 in 48 of 48 runs, against 7 of 16. The tests are unchanged. The effect on goodput is unmeasured |
| `cluster_keeps_every_promise_under_faults` | The check was wrong. A Complete, a second body of its part and DeleteBucket overlapped. That body committed, Complete got `InvalidPart`, and the body then got `NoSuchBucket`, which the check took for proof that it had no effect | The check treats that answer like `NoSuchUpload`, for which it had this rule. The recorded history then passes |
| `rotation_fails_no_request_and_ends_the_old_secret` | It failed once like `renewal_fails_no_request_...` above, and 184 further runs passed. If 2 manifests are late for over 1 s and a restart voids 2 other receipts meanwhile, the publication found 8 holders and gave up. A scheduled simulation of that gave the same message under 9 of 9 schedules. The failed runs left no trace that proves it was their cause | Product: the PutObject sends its manifest again and waits for 9 new receipts. It also does so if the reply of a restarted disk voids so many earlier ones that fewer than 8 remain. The test is unchanged |
| `test_each_bad_disk_is_listed_with_its_path_cause_and_next_step` | A defect. Polling status for 30 s showed a stalled disk alternate between `stalled` and `failing` every 5 s, in 3 of 3 clusters. Any job that ended restarted the age of a stall, and reads of cached registers end without I/O. Gateways use the same age to avoid a disk | Product: a job ends a stall only if a file operation has finished during it. The same 3 runs then stay `stalled`. The test is unchanged. Lookups that the kernel answers from memory still count, so by reading a real device that hangs may be reported only by its probes, after 7 to 11 s, as `failing`. Not counting them would make two stragglers on an idle disk a stall |
| `bucket_survives_the_reset_of_its_home_and_can_be_deleted` | A node found its reserved port in use. The harness had probed the port by listening on it. A process that another test spawns at that moment inherits the socket until its `exec`. This is by elimination: it cannot happen with one process for each test, where we never saw it | Harness: the probe binds without listening, which does not keep a node from binding |
| `downloads_from_a_stalled_set_time_out_and_use_no_credit_of_their_home` | It failed in 5 of 24 runs after the fix of the stall's age above, and in 0 of 36 before. Five of its six GETs have read credit, and the sixth sometimes gets it when they time out at 25 s. A disk that has been stalled for 10 s refuses new reads, so that GET now ends at 25.5 s with "7 usable disks". Before, the defect let the disks accept it, and it timed out at 40 s in 14 of 36 runs | **The test is changed**, since it required the defect. At most one GET may have exactly that refusal, and the others must still time out. New: all must end within 50 s, the timeout of a shard read, for which the original defect waited |
| `seed_repeats_exactly` | Its [seed 1016](simulation-0.5.0.md#failing-seeds) failed | See there |
| `near_miss_fails_the_check_but_a_node_still_starts` | It read the log at once after a start, but another thread writes the log | It waits for the same line. No other test expects a line so soon |
| All 7 tests with relays, and 6 others | **Not confirmed.** They failed in one run with 32 tests at a time at a load average of 550, whose output was lost. Each has since passed at least 4 times at load averages of 100 to 700. One thread relays all traffic of such a cluster | None |

## Checks that were restored

These are the points of the [seventh review](testers/changed-tests-review-7.md). Each adds to a check, and none removes one.
Points 2 and 9 concern scripts outside the repository.

| Point | Change |
|---|---|
| 3 | The five tests of the I/O queue that use `Model` run on a measured and on an unmeasured disk. The sixth always had an unmeasured one |
| 5 | `simultaneous_uploads_spread_evenly_whatever_their_homes` ends with an idle set, which must still have its rate |
| 6 | The backup of `test_every_key_is_backed_up_and_restored_or_named` has versioning again |
| 7 | The type of a combined message in the simulation includes its inner methods, so a random fault can select one round |
| 8 | `awaited_uploads_go_first_...` also compares a grant |
| 10 | A new dashboard test presses on a disk's cell, waits until a report changes the cell, and releases. `get_attribute` fails for a missing attribute |

Two points of the [eighth review](testers/changed-tests-review-8.md) are applied too. Both make a check stricter.

| Point | Change |
|---|---|
| 1 | `pause_and_check_parts` ignores the shards of a replaced attempt only after losses beyond the fault model |
| 2 | The audit excuses no part that was sent after the deletion of its bucket had been acknowledged |
| 4, in 0.6.0 | `unevictable_bodies_leave_an_eighth_...` has its fourth case again |
| 5, in 0.6.0 | `copies_of_queued_markers_...` fails for an immediate error |

## How they were found

Repeating found more than reading. Reading about half of the cluster tests and most of the Python tests found only further set-ups that depended on PutObject's placement.
Each cluster test ran in its own process, in random order, and kept its nodes' logs if it failed. It used an empty tmpfs, because placement depends on the free space of the
file system, and a fresh machine differs in that from one that is in use.

`scripts/test` now repeats the output of failed Rust tests at its end, and runs the model checks and the scheduled simulations at the lowest priority.
