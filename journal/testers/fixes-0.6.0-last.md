# Test of the last fixes, commit 90f5ce14

A report by a model. The scripts of its finds are in `tests/cases`.

## Changes to existing tests after 26be94aa: as strict as before (by reading)
- `crates/rpc/.../authentication.rs`: each version is the old one plus 1 (`OLDEST_VERSION` = 5). The 2 refused ranges, the 4 accepted ranges, the error texts and the write version have the same relations as before.
- `test_dashboard_problems.py`: one PutObject of set-up, after the assertions on ingest and the chart. No assertion or timeout has changed. It no longer exercises an empty disk of 2 MB, which was not its subject.
- `test_several_sites.py`, `test_faulty_targets.py`: only new tests, and one more bucket name.

## 1. With only two sites, a removed retention returns after a concurrent write (medium, new since 0.5.0)
- **Script:** `retention_returns_after_concurrent_writes.py`
- **Promise:** C2, V1 (an acknowledged removal is undone without a client), P4. The known issue needs a third site; this does not.
- **Trigger:** two-way replication. Both sites write one key during a link outage, so the first site gets the documented duplicate of its own version. Later its client sets a GOVERNANCE retention on the current version, and removes it with the bypass header while the return link is down.
- **Expected** no retention. **Got** the retention of 10 years again. 2 of 2 runs. The control (sequential writes) passes. 0.5.0 passes.
- **Cause:** `crates/delivery/src/replication/attributes.rs:99`. `is_between_replicas` tests `copy.object.source_id.is_some()`, which also holds for the duplicate at the origin. Adding `&& !has_origin_at(remote)` would cover this; the mirror case (set at the replica, echoed by the origin's duplicate) needs the sender's id.

## 2. The origin passes no received retention to its other remotes, and says COMPLETED (medium, also in 0.5.0)
- **Script:** `origin_drops_retention_for_third_site.py`
- **Promise:** P1, P2, and replication.md's "Each passes on the versions, markers, tags and locks that it receives". The journal admits it as a cost of b6de81ee, and replication.md has one clause on it; known-issues.md and the README do not list it.
- **Trigger:** A and B replicate to each other, and A to C. B's client sets COMPLIANCE on the replica of A's version. No fault.
- **Expected** the lock at C, or PENDING. **Got** A with COMPLIANCE and COMPLETED, and C without a lock; C's copy can be deleted. `compare` lists it. 2 of 2 runs. The control (set at A) passes.
- **Cause:** the same line: `self.version.has_arrived()` is false for the original.

## 3. The first Abort of a client whose clock is behind gets 503 (low, new since 0.5.0)
- **Script:** `abort_of_client_with_late_clock.py`
- **Promise:** C4 and design/uploads.md: an Abort is stale only after a later change or part. The error text names a later request that does not exist.
- **Trigger:** one client, 60 s behind, sends Create, UploadPart and Abort. No other client, no fault.
- **Expected** 204. **Got** 503, and 204 for the retry, so only clients without retries leave the upload open. 3 of 3 uploads. The control and 0.5.0 pass.
- **Cause:** `crates/gateway/src/uploads.rs:249` folds from `settings.created`, which is the cluster's time, and compares it with the client's signature.

## Additions to finds 1 and 3
- Find 1 needs no concurrent write. With `--case=restore`, the second site writes a newer version and deletes it, which also duplicates the version at its origin. That fails 2 of 2 runs. 0.5.0 makes the same duplicate and passes, so this is a regression. The README's "two replicas that replicate to each other" does not tell a user with two sites that it applies.
- Related, and not counted as a find: if the second site has a default COMPLIANCE retention, the duplicate brings it to the origin's current version, where no client has set one (`retention_becomes_compliance_after_concurrent_writes.py`, 2 of 2 runs, the control passes). With 0.5.0 the current version has COMPLIANCE too, though there it is the other site's version.
- Find 3 has failed in 2 of 2 runs (6 of 6 uploads).

## What passed
| Script | Runs | Checked |
|---|---|---|
| `delegation_under_faults.py` | 2 | 275 confirmed versions, with random 500s and delays at the remote, 503s at the webhook, 3 kills and 2 pauses of 14 s in each run. No missing, duplicate or reordered copy; all events first arrived in order |
| `blank_target_under_load.py` | 4, in 3 cases | 4 emptied disks just after a drain's commit, beside writers; also with a restart of all nodes, and a crash after the merge. The source was merged each time. No stale read, and replaced parts kept their last body |
| `events_and_abort_after_reset.py` | 1 | 3 resets of 2 sets with waiting events of versions, markers and deletions: all arrived in order. No repeated Abort of a published upload got 204 |
| `takeover_beside_open_upload.py` | 1 | A part with 9 holders, 2 of them replaced by spares: ListParts got 503, the old body was refused, and Complete succeeded after the disks' return |

## Leads
- ListParts in that last state says "a concurrent request on the same key interfered", although there is none and the part needs a vacated disk.
- With a target whose sync takes 300 ms and 4 emptied disks, the first write succeeded after 53 s (measured once). I did not find out where the time goes.
- By reading, one failure of a lone body sets a node's window to 1 (`window.rs`, `record_failure`). A key that always gets 500 may thus throttle all other copies. The window was not tested on a narrow link.
- By reading, a delegate that lacks the webhook in its file drops the events of a deleted bucket (`events.rs`, `is_webhook_unused`).
- Repeated Creates were only read. A late Abort during the first running part was not tried.
