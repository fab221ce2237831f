# Review of the changed tests, e76d598 to 5de8981

A model that wrote none of the changes read them, and ran no test. Paths are relative to
`crates/barrow/tests/cluster/`, or to `testing/simulation/src/` for the simulation.

| Test, check or fault | Verdict | Reason, and what would be as strict |
|---|---|---|
| Simulation, `lost_sets/operator.rs:87` | **Weaker without proof** | A full set may omit keys. But the check trusts the report even if no drive was full, and then exempts every key of every lost set. Require a full drive in the reported set, and exempt only that set, from the reported key on. After a crash (line 57), exempt only the sets with a full drive |
| Simulation, `checks/open_uploads.rs:39` | **Weaker without proof** | P9 justifies the 503. But any attempt with a bad sector and under 8 intact shards triggers it, even a replaced one or one whose stripes all have 8 blocks. All parts of the upload then go unchecked. Require a stripe with under 8 blocks, send that part again, and check the listing |
| `bodies_above_the_minimum_rate_…`, last attempts | Justified | Slow clients can now exceed their share with last attempts. The counts stay exact, and a new test checks the order of evictions |
| `part_with_bad_sectors_…`, replaced | Justified | It required an omission that breaks P9 after transient errors. Its successor requires two transient errors and a recovery |
| `shard_commit_of_a_disk_wiped_since_…` | Justified | The shard is now sent again. A 200 without it still fails |
| `outage_beside_two_full_disks_…` | Justified | It accepts only the right bytes or 503. A 507 still fails |
| `full_disk_serves_after_it_is_reopened` | Justified | Reads from 8 disks replace a state name. The remaining case is an expected failure |
| `no_report_counts_a_file_that_was_truncated_…` | Justified | It skips only a sample near which the pass ends |
| Fault `roll_back_during_publication` | Justified | Without the dropped proposals, it no longer reaches its target state |
| Load script `repair_at_peak.py`, 120 s to 440 s | Justified | At the 12% share that 9a80edb documents, 40 s of missed writes take about 330 s. A build that rebuilds nothing still fails. But 440 s is fitted to one run of 433 s, with `part_kib=128 kb_s=400`. The original limit is not met |
| `upgrade.rs`, `slow_bodies.rs`, `stop_check.rs`, `open_uploads.rs`, `test_dashboard.py` | As strict | They wait for the same result. A risen version, an excess permit, an approved stop or a final error still fails |
| `flow_control.rs`, `limit_capacity`, `placement.rs`, `replacement.rs`, `salvage_damage.rs`, `audit_log.rs`, `replaced_disk.rs`, corruption in place, disk fixture | As strict | Only the set-up changed, or a case was added |
| Start in cluster version 4 | Justified | It removes a race. The first second of a cluster was covered only by chance |
| Simulation, `RetentionUncertain` | As strict | It passes the same checks as `Locked` |
| Mutations, golden digests, `hot_keys.rs`, `expansion.rs` | As strict | Each mutation's anchor matches once. The only changed digest belongs to the unreleased version 4 |
| Expected failures for clocks, `can-stop` and overlooked sets | Stricter | They became passing tests. The remaining ones accept no more causes than before |
| `part_attempts.rs`, `versions/tests.rs`, `put_rules/tests.rs`, revoked admin key. Simulation: version lists, replaced bodies, date tolerance, read-only drives | Stricter | More assertions, more faults or lower limits |

## New tests that depend on chance

These races were found by reading. None was seen to fail.

- `overlooked_sets.rs:41` returns directly after `reset-set`. Eight tests then create a bucket without retries, so one 503 fails them.
  Wait until all disks serve, as `reset_set` does.
- `completion_rebuilds.rs:128` starts a node after 24 s, and fails unless it serves by about 40 s.
- `s3_api/part_attempts.rs:165` needs one of 20 overlaps to end within 1 s, so sustained load can fail it.
- `placement.rs:437` requires "timeout" in every error. It can fail if the stalled disks leave service before the GETs start.
- `repair_at_peak.py` has a margin of 7 s in 440 s.

These can pass although the product is wrong:

- `disks/xfs.rs:88` also retries after wrong bytes or a 404. Use `wait_for_answer`.
- `s3_api/delayed_writes.rs:134` asserts nothing if the revocation ends after 2 s. Repeat until one is in time.
- `scrub_control.rs:97` truncates the label, which the node can notice without a scrub. Use `overwrite_file`.

## Promises since 9a80edb

Weaker, or new limits, in `docs/promises.md`:

- **P2:** an overlapping attempt can get a retryable error. Before, all were acknowledged.
- **P5:** under faults, a GET can fail or end early.
- A reset can omit a bucket that only lost sets had. Before, every set had to be lost.
- A reset trusts the settings and revocations of 4 or more rolled-back survivors.
- Only the clock orders generations between two formats, not just two resets.
- A delayed part can also win through a second delayed copy, any wrong client clock, or signatures "about a second apart".
  Before, the limit named a clock that is ahead, and the same second.

Not stated there, or not checked:

- "A slow client … cannot take every permit" (line 53) does not hold for streams above the minimum rate.
  `crates/admission/src/scheduler/tests.rs:285` requires that they keep 32 of 32 permits while another client waits.
  That is an open bug without an expected failure or a README entry.
- "A client can resume an upload from ListParts" (line 43) does not hold with lasting bad sectors, which give 503 for the whole upload.
  Neither the limits nor the README say so.
- A duration now ends at most 10 s early (line 126), but the simulation still tolerates 11 minutes (`model/buckets.rs:20`).
