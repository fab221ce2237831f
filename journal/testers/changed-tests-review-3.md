# Review of the changed tests, 5de8981 to bd0fb9e

A model that wrote none of the changes read them, and ran no test. Paths are relative to
`crates/barrow/tests/cluster/`, or to `testing/simulation/src/` for the simulation.

| Test, check or fault | Verdict | Reason, and what would be as strict |
|---|---|---|
| `versions/unflushed.rs:14` | **Weaker without proof** | It no longer deletes 48 small objects on a full set, because those requests now get 507. That is the recorded cost of a fix, and no assertion changed. But `docs/promises.md:58` still says that a full set deletes. Keep those requests as an expected failure, with a README entry |
| `crates/admission/src/scheduler/tests.rs:257` | **Weaker without proof** | Beside 32 last attempts, another client now gets 0 permits instead of 8. Evicting them failed masters, so that exemption is justified. But the test's bodies have 1 byte, and so bypass the share that replaced the eviction. Use 20 MiB, and require permits for the other client |
| Simulation, `operations/get.rs:111` (6a90398) | **Weaker than needed** | Dates may lead by 5 s only below write version 4. The check permits that for the whole run, also for objects written after the upgrade. Keep 100 ms for those. Runs without an upgrade are unchanged |
| `status.rs:58` | **Weaker without proof** | After a failure under load, a part that exactly 9 disks can take is retried for 90 s instead of sent once. Neither the commit nor the journal gives the cause. Record it, and permit only a stock client's 3 attempts |
| `integrity.rs:153` | **Cases removed** | 8 triples of wrong shards replace 10 others, and none has both shards 0 and 1. Nothing shows that the old ones were wrong. Run all 18 |
| Simulation, `check_write_versions` (c0ab237) | Justified | A node with only blank disks and no peer cannot know the version. A new test requires it to learn the version once its peers return |
| `completion_rebuilds.rs`, `placement.rs`, `part_attempts.rs` (39ea05f) | Justified | The first two repeat only after a measured delay of the set-up. The third has 5 minutes instead of 20 trials, and checks the body in each |
| `disks/xfs.rs`, `delayed_writes.rs`, `scrub_control.rs` (39ea05f) | Stricter | They no longer pass in the three ways that the last review named |
| `test_request_forms.py` | Justified | It required an empty version id to delete the current object. A new test requires the refusal |
| `spare_is_awaited_…` | Justified | All spares are now read at once. The plan must still wait for the last |
| `status_reports_a_part_that_cannot_be_decoded` | Justified | Its part has 128 KiB instead of 12 MiB, with the same fault and scrub assertion. It now passes, and also checks a restart |
| `key_whose_merge_has_failed_…` | Justified | It removes the shards of 2 nodes instead of 4, to check that the others stay. The version is still unreadable |
| `overlooked_sets.rs`, `open_uploads.rs`, `clocks.rs`, `outdated_survivors.rs`, operations tests, disk and protocol unit tests. Simulation: `holder_counts.rs`, `resets.rs` | As strict | Only the set-up or a signature changed, or a case was added |
| Mutations, golden digests | As strict | Each anchor matches once. The three changed digests belong to formats that 9a80edb does not have |
| Adapted script `streams_take_every_permit.py` | As strict | Its set-up waited for 32 permits in use, which was the bug. The load and the verdict are the same. The four files beside it equal their originals |
| Simulation: `check_retentions`, clock jumps, `read_errors_on_five_disks_…`, `failed_change_leaves_a_key_readable_…` | Stricter | More rounds, a second size of jump, or more assertions |

## The three weak checks of the last review

| Check | Now |
|---|---|
| `lost_sets/operator.rs` | Strict. An omission needs a drive of that set that was full since the loss, and exempts only that set from the reported key on |
| `checks/open_uploads.rs` | Strict. The error must name parts with a bad sector in a stripe of under 8 blocks. Those are sent again, and the listing is checked |
| `model/buckets.rs` | Strict. It permits 5 s for dates and 10 s for durations, plus the two additions that `docs/clocks.md` states |

## Known issues

Each of the README's 27 rows names an existing expected failure or its file. Each of the 28 expected failures has a row;
the two in `scheduled/read_only_disks.rs` share one.

Not listed: below 5/16 of the reserve, DeleteObject in a versioned bucket gets 507 for small objects. On disks of 20 TB,
those are all objects under 1.2 GB.

## New tests that depend on chance

These races were found by reading some of the new cluster tests. None was seen to fail.

- `s3_api/dates.rs:154` and `:164` send requests without retries soon after a restart. Only the first PutObject of each round is retried.
- `s3_api/delayed_writes.rs:246` closes its connection after 1 s. If the node has not started the request by then,
  the two tests that use it do not reach their case.
- `s3_api/bulk_deletions.rs:115` passes without reaching its case if DeleteObjects ends before the PutObject.
- `s3_api/delayed_writes.rs:214` repeats for 5 minutes until one CreateBucket is refused, without measuring the time window.
  It passes even if most are wrongly accepted.
