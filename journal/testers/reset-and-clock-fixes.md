# Test of the fixes to resets, `confirm-clock`, expiring keys and quotas

An independent test of the release build of e024111f. Nodes ran as separate processes, and a preloaded library shifted their wall clocks.

## Promises

| Promise | Result |
|---|---|
| No retention or lifecycle period ends early, and an error in the clocks or in the confirmed time ends none | Broken: find 1 |
| An expired key works on no node, and wrong clocks do not extend it | Broken: finds 1 and 2 |
| A key that is created after an outage of one set expires early on no node | Held, in 1 run |
| While a set cannot report, nodes use its last quota figure, unless all have restarted | Broken: find 3 |
| A reset does not count a disk with a damaged log | Held, also after an interruption |
| After an interrupted `--from`, no reset starts the set without its keys | Held in 5 of 5 runs that killed all 24 nodes 0 to 1 s into step 2. A repetition imported 400 of 400 current keys |
| `--abandon-import` starts the set | Held, with a wrong message: find 4 |

## Finds

### 1. A confirmation under clocks that are behind erases the outage (high)

`confirm-clock` accepts the true time while the clocks are up to 5 minutes behind. It continues from the clocks, so the counted time
still lags, but it removes the record of the outage. The next confirmation removes that lag without a correction.

| Trigger, after an outage of 40 s | Expected | Got | Without the confirmation under wrong clocks |
|---|---|---|---|
| The clocks return 40 s behind. Write an object that expires after 70 s, confirm, correct the clocks, and confirm again | Deleted after at least 70 s | After 31 s, in 2 of 2 runs | After 70 s |
| A key of 35 s has expired in the outage. Set the clocks back by 60 s, and confirm | 403 or 503 | 200 from 1 of 4 nodes, in 5 of 5 runs | 503 |

The error is at most 5 minutes for each such confirmation. By the code, a retention has the same defect; that was not run. In the two runs that
looked again a minute later, the counted time had expired the key.

Cause: `outages.take()` in `crates/protocol/src/records/clock.rs:84` is unconditional, although `crates/set_client/src/counted_time.rs:235` may
have advanced only to the earlier time. A fix could keep the outage, or refuse, if the clocks are over a few seconds behind the given time.

Script: `confirmation_forgets_outage.py`, with `--mode=period` or `--mode=key`.

### 2. An expired key works again on a set whose counted time lags (medium)

One of two sets is down for 80 s under right clocks, and nobody confirms. A key of 15 s is then created, expires, and gets 403 on all
24 nodes. All clocks are then set back by 75 s. Expected: 403 or 503. Got: 200 on that set's 12 nodes, in 2 of 2 runs. Without the outage, all answer 403.

Cause: `crates/gateway/src/created_keys/creation.rs:103` stores the latest counted time of all sets, but `find_counted_time` in `mod.rs` there
evaluates it by the local set's. The key's counted age is thus too small by the outage, and `mod.rs:213` exempts a key whose creation is over a minute after
the outage's counted time. By the code, the extension is the smaller of the outage and the step.

Script: `expired_key_works_on_lagging_set.py`.

### 3. A restarted node omits the usage of a set that is down (low to medium)

A bucket has 4 MiB on set 1 and a quota of 1 MB. All nodes of set 1 stop. A node of set 0 restarts, and gets no write for 25 s.
Expected: 403, as from its peers. Got: 200 for 5 of 5 PutObjects, 35 s after its first write, in 2 of 2 runs. If its first write comes at once, it answers 403.

Cause: only a write asks the peers (`crates/gateway/src/quotas.rs:153`), and `has_all_reports` (line 86) becomes true 10 s after the first report,
whether or not the node has asked.

Script: `restarted_node_forgets_down_set_usage.py`.

### 4. Two inexact messages (low)

- After an interruption in step 3, `--abandon-import` prints "Set 0 did not get its keys", but 64 and 192 of 400 keys exist, in 2 of 2 runs.
  Their bodies are current. `open_predecessor` in `crates/maintenance/src/retirement/reset.rs` reports the set as empty without looking.
- A disk with a damaged log is skipped with "some were lost with an earlier database".

Script: `interrupted_reset_keeps_keys.py --delay=0.3 --abandon` prints both. It checks only the keys, and so passes.

## Review of adapted scripts

Only `lose_and_reset_set` in their harness differs: it names just enough old disks with `--from` to make 4. Five scripts call it, and all pass.

| Script | As strict? |
|---|---|
| `random_salvage`, also with two other seeds and options | Yes. It compares every version list with the model |
| `new_key_makes_salvage_wait_for_hung_listing` | Yes. It has 7 survivors, so it runs unchanged |
| `later_marker_blocks_salvage` | Yes, in what the client must see. The reset now imports the version, and salvage only refills it |
| `reset_alone_matches_history` | Same assertion, weaker trigger. With a current fourth disk it should require `wrong_count == 0`, which held. It never tries 3 outdated disks alone, so a reset that trusts them would pass |
| `salvage_revives_forgotten_deletion` | No. The second reset gets 4 disks that know the deletion, so it is no longer forgotten. The journal names `disks_of_an_earlier_generation_undo_no_deletion_that_was_lost_with_a_later_one` for that case |

## Review of changed tests, by reading

| Test | As strict? |
|---|---|
| The set-up of `clocks` confirms the clocks | Yes. No assertion is removed, and one is added |
| The two paused resets pass `--abandon-import` | Yes. They also require that the set starts empty |
| `calls_that_share_an_id_and_a_second_are_all_applied` and its three replacements | Yes, for the new rule. None of the three has the C++ SDK's calls with attempt numbers 2 and 3 in one second; the unit test's table has them |
| `equal_id_is_a_new_call_only_if_a_forking_sdk_has_signed_its_number_again` | Yes, for the new rule. The rows `(1, 5), (2, 4)` and `(0, 5), (1, 5)` are gone and should return |
| The simulation's forked call | Narrower, as its journal entry says. Cluster tests cover the same second |
| `documents_have_whole_seconds_except_for_clients_that_compare_milliseconds` | Yes. It adds clients and copies |
| `repeated_complete_finds_a_version_whose_completion_is_forgotten` | Yes. The count and assertions are the same |
| `check_duplicates` | Looser than the new rule needs: see below |

`check_duplicates` must now allow a second copy after the deletion of a newer version, and `check_key` gains a check of the current copy. But `has_deletions`
is true after any version deletion of the key, whatever its target and time. Any delete marker between two copies then excuses the duplicate, even one that still exists.
`is_deleted` also accepts a deletion that came after the duplicate. It should require a deletion of that marker or version which began before the second copy.

## Leads without time

- Wrong clocks together with the reset of one of several sets, or with an expansion.
- A register log that is truncated, or whose last frame reads as zeros.
- Quotas after a restart of all nodes, and a recorded history under load.
- A node may learn of a confirmation only at its next periodic read: in find 1, three nodes still answered 503.
