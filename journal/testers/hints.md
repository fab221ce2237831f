# Test of hinted handoff, commit 5082b4a6

Each script takes the program as its first argument and accepts `--control`. They import `hint_cluster.py` and `harness.py`.

## 1. Hints that a slow disk never accepts block the repair of a master with 9 holders (high: redundancy does not return)

- **Promise.** `docs/repair.md`: "While clients are active, a slow disk repairs only objects with 9 or fewer live holders", so it does repair those.
  The design: "A hint is only a cached rebuild", and a shard is rebuilt "if that is sooner".
- **Trigger.** Two disks are dead, and a third stalls during an upload, so the master is published with 9 holders. The third disk
  then works at 30% of its peers' rate, while clients saturate the set.
- **Expected.** Repair gives the master a tenth holder.
- **Got.** 0 of 20 shards in 3 of 3 runs, after 80, 80 and 50 s: no hint is delivered, and no shard is rebuilt. By the code this lasts until the load ends or the hints
  expire after 30 minutes. A disk failure in that time leaves the master without redundancy.
- **Control.** If the gateway restarts and so loses its hints, all 20 shards are rebuilt within 16 s (2 of 2 runs). Release 0.4.0 also takes 16 s.
  A restart of the gateway at the end of a failing run gives 19 shards within 25 s, while the disk is still slow.
- **Cause.** `crates/replica/src/hints/offers.rs:73` gives a slow disk a share of 0, and its write delay leaves no spare bytes (line 90), so every grant
  is 0. The offer is recorded all the same (line 69), and `expects_hint` (line 118) makes `ClaimShard` answer `Busy`
  (`crates/replica/src/rebuild.rs:28`). The timeout in `is_stalled` (line 124) applies only to uploads for which a Complete has waited.
- **Script.** `hints_block_repair_of_slow_disk.py`

## 2. One gateway's slow link holds up Complete and repair, although healthy nodes could rebuild at once (medium)

- **Promise.** Point 3 of the design: backfill, repair and Complete choose between a hint and a rebuild by which is sooner. The manual describes
  the rule of 10 s as it is built, so this breaks the requirement and not the manual.
- **Trigger.** A gateway has 200 hints of 64 KiB for a disk that returns. Its link to that node carries 100 kB/s, and small messages pass at once. All other links and all disks are fast.
- **Expected.** A Complete through another gateway, which needs that disk as its ninth, takes about as long as the rebuild. So does the repair of a master with 9 holders (`--repair`).
- **Got.** After 45 s, Complete has not answered and the disk has 36 to 50 of 200 shards. Repair has 54 of 200. Backfill of the open upload has 102 after 61 s.
  Only the hints that fail 3 times are rebuilt. 4 of 4 runs.
- **Control.** With the same link, but a gateway that has lost its hints, Complete answers within 2 s, and repair ends within 5 s.
- **Cause.** `offers.rs:111-127`: any one stored hint in 10 s counts as progress, however many remain, and without a Complete there is no timeout at all.
  Nothing compares the remaining delivery time with that of a rebuild. `crates/gateway/src/completion/holders.rs:75` repeats the wait without a deadline.
- **Script.** `slow_gateway_link_blocks_rebuilds.py`

## 3. `can-stop` does not wait for deliverable hints (low to medium: costs rebuilds, loses no data)

- **Promise.** Point 5 of the design: "`can-stop` waits for those that can be delivered. Otherwise a rolling restart would lose them." Issue 41: under 2% of missed shards are rebuilt.
- **Trigger.** A healthy disk needs longer than `cluster.drain_timeout` for a gateway's hints. The script scales that to 3 s, with 9 s of hints.
  At full size, one gateway's 4 GiB take more than the default of 60 s once they get under about 70 MB/s.
- **Expected.** The runbook's `can-stop NODE --after PREVIOUS --wait` waits.
- **Got.** It exits with 0 within 0.1 s, and 87 and 85 of 160 shards are undelivered after SIGTERM. 2 of 2 runs.
- **Control.** None is lost if the stop follows the delivery, or if `drain_timeout` suffices (`--default-timeout`).
- **Cause.** Not built. `has_deliverable_hints` (`crates/set_client/src/hints/store/mod.rs`) is used only by the drain, and no report has hints.
- **Script.** `can_stop_ignores_hints.py`

## Missing parts, found by reading

- Issue 41 requires hints in status, but no status report has them. `testing/simulation` does not mention hints, so it has no fault or check that is specific to them.
- The changelog mentions neither hints nor the new meaning of `write.straggler_budget`. A configuration with the former default of `256MiB` now leaves
  lagging streams 32 MiB, and retries 224 MiB instead of a separate 1 GiB.

## What passed

| Check | Result |
|---|---|
| `late_hints_under_faults.py`: 24 clients replace parts, abort, complete and delete, through kills, SIGTERM, pauses, held links, and wiped, stalled, failing, full and slow disks | 2 seeds, no violation. ListParts and GET are right, also with 4 nodes down. No hint or file remains, and no node panics |
| The same, starting on release 0.4.0 and upgrading 3 nodes at a time | 1 seed, no violation. The three runs had 8,644 parts and 6,840 hints |
| `recorded_history_under_faults.py --seed 41` | 37 faults, no violation |
| `hint_memory.py`: 3 dead nodes, and 5 times a budget of 128 MiB | Peak memory grows by 137 MiB, and the hints stay within the budget |
| A stop by the runbook right after a node's return, with a small backlog | All 200 hints were delivered, and nothing was rebuilt |

## Review of the tests that 92c66536 changed

It removes no test, and changes no assertion or limit.

- `completion_rebuilds::prepare_rebuilds` restarts the gateway. That is as strict, and keeps its three tests on the rebuild path.
- The mutation `client_crash_cancels_commit` follows the new signatures, and has the same effect.
- One unchanged fixture has become weaker, by reading and without a run:
  `create_uploads_with_seven_holders` leaves node 0 with hints for nodes 9 to 11. Those disks then get the part on their return, so it has 10 holders and not 7.
  Its callers no longer test a part with under 8 reachable shards. Restart node 0 there too, and assert the number of holders.

## Leads without a test

- Moved members and resets while hints exist.
- Copies for dead disks may take the whole budget (`retention.rs`, fraction 1.0), and leave retries none for their frames.
- One gateway's `sending_bytes` count against the grant of all others (`offers.rs:88`), so a slow link may block their hints too.
- A healthy disk gets the oldest upload first, and not the one with the fewest holders, while all offered shards are closed to repair.
- If `AwaitHints` times out after 1 s, Complete's claims get `Busy`, and the manifest may fail on that disk.

## Outcomes

| Find | Outcome | Test |
|---|---|---|
| 1. Hints block the repair of a slow disk | Fixed: an offer to a slow disk blocks a rebuild only while a Complete waits for it, and then gets half of the disk | `hints::hints_that_a_slow_disk_has_no_capacity_for_do_not_block_its_repair` |
| 2. A slow link blocks rebuilds | Fixed: after one late delivery, the gateway offers nothing to that disk for 30 s | The simulation's `gateway_with_a_slow_link_does_not_keep_repair_from_rebuilding_its_hints` |
| 3. `can-stop` ignores hints | Fixed: it refuses while they need over half of the drain timeout | `hints::can_stop_waits_for_hints_that_would_outlast_the_drain` |
| Status and simulation | Both forms of status show the offered hints. A disk that is down shows none | The simulation's `late_hint_of_a_replaced_part_does_not_bring_that_part_back`. No test reads status |
| `create_uploads_with_seven_holders` | It restarts the gateway | |
| Lead: copies for dead disks leave retries no memory | They are evicted as hints, and a retry with few healthy disks displaces those | Unit tests of the store |
| Lead: a slow link's hints count against other gateways | Still true, until that delivery times out after about 3 s | None |
| Lead: the oldest upload goes first | The upload of which the disk lacks the least goes first. The number of holders is still not considered | A unit test of `offers.rs` |
| Lead: `AwaitHints` times out | Complete keeps waiting unless the disk has failed, and asks again before it stores the manifest | None |
| Lead: moves and resets while hints exist | Not tested beyond the simulation's random seeds | |
