# Test of the changes to moves, resets and replication, commit f5ae469a

A report by a model. The scripts of its finds are in `tests/cases`.

No find loses data by itself. Finds 1 and 2 need an operator's command with `--accept-data-loss`, whose documented guard fails.
By reading, main at 26be94aa still has the code of all six. Paths are under `crates/`.

## Finds

### 1. MEDIUM, O8 and O6: `delete-lost` and `erase-retired` ignore a silent copy of a drain
`delete_lost_ignores_silent_drain_copy.py [--erase] [--stall]`
- **Trigger.** A reset has interrupted a drain, so 7 survivors and its target have 8 shards. The target returns EIO or hangs during the command.
- **Expected** a refusal. **Got** 6 of 6 restorable objects deleted, or the 7 survivors' shards erased, with exit 0. With `--stall --erase`, the command erases them and then hangs (killed after 180 s).
- 4 of 4 runs. Both controls refuse, and salvage restores 6 of 6. Not run on 0.5.0, which is known to erase that copy in the reset.
- **Cause.** `set_client/src/old_disks.rs:200-206`: the reset has ended the drain, so its target is a spare without a member, and line 147 drops it when silent. It also gets 2 s instead of `COMMAND_TIMEOUT`.

### 2. MEDIUM, O8 and M4: a given-up disk that is back, but slow, counts as empty
`delete_lost_ignores_slow_returned_disk.py`
- **Trigger.** A failed disk is drained, 4 others are replaced before the refill ends, and the disk works again with 600 ms per operation.
- **Expected** "its files still count whenever it answers". **Got** `at-risk` says lost, and `delete-lost` deletes 12 of 12, exit 0.
- 2 of 2. With 0 or 300 ms all are kept. Giving up is new; not run on 0.5.0. The latency is injected: a real disk may have its label in the page cache, so this needs a cold or failing disk, or a slow node.
- **Cause.** `set_client/src/old_disks.rs:132` applies `GIVEN_UP_TIMEOUT` (500 ms, meant for a GET's error) to commands too, and to the member's own search.

### 3. MEDIUM, new, no fault, P4 and V1: a retention returns to its origin with another mode
`retention_echo_changes_mode.py [--case=bypass]`
- **Trigger.** Two-way. The second bucket has a default COMPLIANCE retention of 1 day. A client of the first sets GOVERNANCE for 10 years.
- **Got** with the documented rights: the replica is `PENDING` and the remote `failing` (AccessDenied; watched for 15 s, and no retry can succeed). With `bypass_governance`: **the original becomes COMPLIANCE for 10 years**.
- 2 of 2 each. The control passes, and 0.5.0 passes both. (The copy becomes COMPLIANCE for 10 years as well, by `plan_retention`.)
- **Cause.** `protocol/src/records/key/stamps.rs:148` queues a received retention for every destination, including its sender.

### 4. LOW to MEDIUM, new, V1: the same echo undoes a bypass
`retention_echo_undoes_bypass.py`
- A GOVERNANCE retention is set and removed while the return link is down. Nobody acts at the second site. The origin gets it back. 2 of 2; the control and 0.5.0 pass. Same cause.

### 5. MEDIUM, V1: a change of tags still releases a hold, after an upgrade
`tag_releases_hold_after_upgrade.py`
- **Trigger.** The upgraded source releases a hold that came with the version, and that is verified. A client of the 0.5.0 remote then sets its own. After that site's upgrade, the source tags the version.
- **Got** the hold is OFF. Before the tag, `compare` lists a `legal hold` difference, not the note `further hold`. 2 of 2; the control passes. 0.5.0 has the wider known bug. The manual's sentence about 0.5.0 names a release, not a later tag.
- **Cause.** Both holds are `UNKNOWN: (1, _)`, and `delivery/src/replication/attributes.rs:113` merges the old release even without `sends_hold`.

### 6. LOW to MEDIUM, new, P4: an expired version returns from the second site
`restore_returns_expired_version.py`
- **Trigger.** Two-way. The origin deletes its newest version, and its lifecycle rule expires the restored one, while the return link is down.
- **Got** the second site sends it back as a new current version. 2 of 2; the control and 0.5.0 pass.
- **Cause.** `protocol/src/records/key/copies.rs:345` gives a raised replica `restores`, also toward its origin, and `delivery/src/replication/decisions.rs:166` then replaces the unstamped marker.

## Changed tests (by reading, up to 26be94aa on main)

**Weaker**

| Commit | Test | Change |
|---|---|---|
| fe26cb5a, 2e349ba5 | `unavailable_objects_cost_few_attempts_...` (added in this round) | From under 1 attempt per object (1,000 objects) to under 3 (300), where no limit gives 4. The repair's deadline went from 1 minute to 20. The second commit's journal change does not mention it |
| 88ad9d52 | `test_two_clusters_replicate_to_each_other_without_an_echo` | Exactly 2 versions after racing writes became 2 or 3 in a new test, which writes with broken links and so has no race. It also checks the current version. The duplicate is documented, but weakens P3 |
| 26be94aa | The model's properties (added in this round) | Five new exceptions: MinIO's markers; findings on an older replica; a difference that only the other site's `compare` lists after an upgrade; `--requeue` in more failbacks; an earlier failback in `must_agree`. The journal states the first and fourth. It also gained broken links, scenarios and one stricter case. The split upgrade scenario loses no operation |
| 57e8e978 | `returned_disk_restores_masters_...` | No longer requires copies instead of rebuilds; still 12 shards and the bytes. In the journal |
| 57e8e978 | `had_synced_before_loss` | Accepts a predecessor's losses too. Slight; in the journal |
| ce5ea84c | `reset_set`, `reset_set_from`, `reset_lost_set` | They add `--omit-keys` after any "its keys need 4", even a transient one. Equal to 0.5.0's behavior, but they cannot show a wrong refusal |
| 88ad9d52 | `copy_of_an_older_version_queues_the_current_one_again` | Checks only that it is pending, not why. Follows the design |

**Changed expectation, as strict otherwise.** fe26cb5a: `disks_that_an_open_upload_needs_keep_their_members` now requires the opposite (2 moves), and still that no part is omitted; M2 changes with it. b2a28ad3 removes the mutation `export_omits_lock`, which the fix makes harmless; no mutation replaces it for the export.

**As strict or stricter.** `full_reset.rs`, `expansion.rs`, `placement.rs`, `reset_sources.rs`, `revocation.rs`, `salvage_histories.rs`, `salvage.rs`, `drains.rs`, the simulator's operator, `check_moves` and targets, the planner's tests, the other outbox and import tests, `test_second_site.py`, the other mutations, and the golden sampler. 32d4c0d0, cb16f081 and 5c4dc8bc only add tests or adapt a call.

## the adapted copies against the originals

| Script | Verdict |
|---|---|
| `open/replication/any_key_skips_...`, `write_key_keeps_...` | As strict for the outcome. A 403 is accepted, so they no longer reach the code behind it; a key with the four rights is not tried |
| `open/members/erase_retired_deletes_old_data_of_other_set` | Same final check. With the fix it skips the reuse of the spare, so it no longer tests erasure by set. The new `upgrade_finishes_salvage_and_drain` has only one set |
| `open/clients/repeated_copy_names_wrong_source_version` | **Weaker:** a retry may omit the version id. A wrong id still fails |
| `bugs/recovery/reset_of_full_set_never_finishes` | As strict, for `--omit-keys` |
| `safety/multi_set.py`, `open/lib/recovery_harness.py` | As strict as against 0.5.0. The automatic `--omit-keys` would hide a wrong refusal unless the script checks its keys |
| `open/lib/sites.py` | Follows main's runbook. `--clear` does not exist at f5ae469a. It now clears lifecycle, quota and default retention, so failback scripts test the new procedure only |
| `open/variants.txt` | Has 1 line, where the original has 14 others. **If it replaces the original, those 14 variants are not run** |
| `upgrade_sends_nothing_twice`, `upgrade_finishes_salvage_and_drain` | New, no original |

## What passed
- `random_replication.py` (50 keys, about 1,000 operations, link outages): two-way; to 0.5.0; to MinIO; both sites upgraded with a backlog; MinIO with deleted rules and an upgrade; 0.5.0 with deleted rules and kills. Two runs failed; see the first two leads.
- `concurrent_writers.py`: clients at both sites, and a tag filter with deletions.
- `moves_with_open_upload.py`: 11 successive takeovers with slow refills and replaced parts.
- `slow_former_disk.py` (prints figures only): a stalled or paused former disk delays no GET of 1 MiB.
- `recorded_history_with_moves.py`: 0 violations. Plain resets with 7 survivors, and the refusals of `delete-lost` and `erase-retired` while all disks answer.
- Only read, not run: `--omit-keys`, `remove-node`, and the limit of one blank target.

## Leads
- Two-way with a 0.5.0 site, one run: 10 of 50 keys got deleted versions back at the upgraded site, also with the links up, and `compare` listed one as not current. Probably 0.5.0's known bug, but `replication.md` does not warn of it.
- Once in 50 keys (`--case=two-way --rules --kill`), later tags and a retention went to the first copy of a repeated version, not the second. Both were noncurrent. Cause not established.
- **On main, fe26cb5a drops the guard for open parts,** but `resolve_with_former_shards` knows only attempts that a member lists. If all holders of a part move before any backfill, ListParts may omit it. Run `moves_with_open_upload.py` there, with slower spares.
- `plan_drains` gives up a vacated disk that the surveying node cannot reach, without `confirm_silence`, and for good. So does a repeated `drain --wait` while that node restarts.
- A former disk that needs over 2 s for the search is never found, so it is neither read nor copied.
- Restorable objects with under 8 holders share the limit on futile attempts with the lost ones.
