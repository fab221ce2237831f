# Review of the changed tests, bd0fb9e to 178b430

A model that wrote none of the changes read them, and ran the tests that are named as run. Paths are relative to
`crates/barrow/tests/cluster/`, or to `testing/simulation/src/` for the simulation.

| Test, check or fault | Verdict | Reason |
|---|---|---|
| `outdated_survivors.rs` (cc5ce5b) | **Cases removed**, now restored in part | Two tests went with an undone fix, and one expected failure replaced them. But one had also required that writes and tags from after the reset survive. `salvage_keeps_later_changes_after_the_survivors_are_erased` does so again. Tags that the erased survivors missed have no test |
| `overlooked_sets.rs` (cc5ce5b) | Justified | The repeated merge was undone, and its test is an expected failure. `unmerged_version_is_not_lost_…` again requires that a kept version keeps its shards |
| `time_after_a_rollback_…` | Justified | Its fix was undone. The same case is an expected failure |
| `exhaust_register_growth` (fb74b1c) | **Weaker**, now repaired | Its deletions freed space, so `set_without_a_reserve_revokes_a_key` passed without its fix. They now free no file, and their author saw that test fail again. The two new tests in `full_disks.rs` were read, but not run |
| `s3_api/dates.rs` | Justified | It has a stock client's 3 attempts after a restart, with the same assertions |
| `record_of_an_earlier_history_…` | Stricter | It tested only a predicate, which is gone. `salvage_of_release_0_2_0.rs` runs the salvage |
| `salvage_of_a_later_generation_removes_a_version_…` | Stricter | It now passes, with more cases. The null version has its own expected failure |
| `status.rs`, `integrity.rs`. Simulation: `operations/get.rs` | Stricter | They are as the last review asked. After an upgrade, the permitted lead of a new write's date falls to 100 ms within 5 s |
| `s3_api/bulk_deletions.rs`, `s3_api/delayed_writes.rs` | Stricter | The deletion and the copy must reach their cases, and an accepted CreateBucket must have taken 2 s |
| `check_ownership`. Simulation: `scheduled/resets.rs` | Stricter | An exemption is gone, or assertions were added |
| `home_without_space_…`, operations tests. Simulation: `scheduled/undecodable_parts.rs` | As strict | Only the set-up changed |
| Golden digests | As strict | The changed one belongs to key record 4, which no release has |

The last review's finding in `crates/admission/src/scheduler/tests.rs` is unchanged.

## Tests that had not been seen to fail

Each fix was disabled, and its test was run.

| Disabled fix | Test | Result |
|---|---|---|
| The backup's listings and `diff` (6f61392) | All three of `test_backup_keys.py` | Fail |
| One copy for each depth of keys (6f61392) | `test_every_key_is_migrated_and_copied_out_or_named` | Fails with rclone 1.60, and passes with 1.73 |
| `confirm-clock`, the salvage's time, the tie (daa00a2) | `jump_of_less_than_five_minutes_…`, `salvage_under_wrong_clocks_…`, `corrected_error_of_all_clocks_…` | Fail |
| Read-only holders (5fc133c) | `read_only_disk_is_no_holder_…` | Fails |
| Either half of 728bafb | `disk_that_cannot_call_its_peers_…` | Fails. Without the half in `suspects.rs`, a request fails instead of an assertion |
| Inline copies in `verify` (5576ea4, df28a11) | `disks_that_missed_an_inline_object_…`, `version_that_moves_between_…`, `verify_command_reads_an_inline_object_…` | Fail |
| The log entry of a replaced null version (cc5ce5b) | `suspended_namesake_supersedes_…` | Fails |
| `compare_histories`, which replaced ad8f0b0 | `disks_of_two_histories_…` | Fails |
| A merge continues after an error (cc5ce5b) | `unreadable_overlooked_version_stops_no_older_one` | **Passes**, because missing shards are no error. The new `overlooked_version_that_does_not_fit_stops_no_older_one` fails |
| A merge takes no absent bucket for a deletion (cc5ce5b) | **None** | The tests of overlooked sets pass. No way to reach the case was found, because the merge first creates the bucket again |
| The revocation check after the wait for a secondary permit (013569e) | **None** | The tests of revocation pass. A test must fill that pool, and keep the node from learning of the revocation, which 193abf2 would act on |

## Known issues

Each of the README's 41 rows names an existing expected failure or its file, and each of the 42 expected failures has a row.

## New tests that depend on chance

48 new or changed cluster tests passed in two concurrent runs, at a load of about 20 on 32 cores.

- `abandoned_complete_replaces_a_write_that_precedes_its_upload` failed if the node repeated its check of the access key while the connection closed.
  An injected delay of 30 ms showed that. It now repeats such a trial.
- In that race, the other two tests of abandoned Completes pass without reaching their case.
