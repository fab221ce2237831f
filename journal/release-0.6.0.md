# The state of 0.6.0

This release only fixes bugs. The README lists the open ones, `tests/cases/open` has their scripts, and the reports in
`testers/*0.6.0*.md` have the causes of the new ones and the untried leads.

## What the testers found

| Tester | Tested | Finds | Fixed |
|---|---|---|---|
| [Core](testers/core-0.6.0.md) | 0.5.0 | 7 | 4 |
| [Clients](testers/clients-0.6.0.md) | 0.5.0 | 7 | 4 |
| [Operator's tools](testers/operator-0.6.0.md) | 0.5.0 | 10 | 1 |
| [Fixes of admission, hints and access](testers/fixes-0.6.0-admission.md) | The fixes | 2, both caused by a fix | 2 |
| [Fixes of moves, resets and replication](testers/fixes-0.6.0-moves.md) | The fixes | 6, of which 4 were caused by a fix | 5 |
| [The last fixes](testers/fixes-0.6.0-last.md) | The fixes | 3, of which 2 were caused by a fix | 0 |

A rerun of a script found one more that a fix had caused: [the stamps of versions from 0.4.0](bugs/versions_of_0_4_0_have_implausible_stamps.md).
Its first failure had been put down to the script. The known bugs' scripts mostly ran once, on the commit of their fix, and not on the final one.

## What the fixes cost

| Fix | Cost |
|---|---|
| [Hints by credit](hint-credit.md) | Under a moving fault, short masters have 10 holders instead of 11 more often, and a long one can wait a minute in Complete |
| `expand --as-spares` keeps the spares of existing nodes | Forming sets of them needs `--keep-spares` |
| Copies with many metadata entries | Every request may have 700 headers |
| Listings wait for a set | During an outage their 503 comes after 25 s |
| The profile of aiobotocore | Its requests get `SlowDown` after 10 s instead of 50 s |
| [Short timeouts](short-timeouts.md) | Beyond 75 s of backlog, the SDK for C++ gets only what other clients leave |
| One blank target per set | Four dead disks reach 12 holders in 10.9 s instead of 7.4 s, in one run of different build profiles |
| Stamps, giving up a disk, delegated deliveries | Cluster version 6 |

## Not done or not measured

- Moves: the time to 12 holders after a node of 60 disks dies. A few hundred seeds of the phases with moves have run, instead of 3,000.
- Replication: the rates of `tools/rig/replication.py`. The model in `crates/delivery` is seeded and not exhaustive, and caught 6 of 9 mutations before it was strengthened.
- Admission: the real SDKs for Rust and C++ and the CRT client at a peak. Only imitations have run.
- No tester has tried the second wave of fixes: hints by credit, retention stamps, relayed surveys, silent spares, delegated rebuilds, the estimate of repair, clocks across sets, quotas and the dashboard's token.
- `salvage --export` overflows a worker's stack without optimization. Its margin in a release build is unknown.
- `listings_wait_for_a_short_outage...` has failed once for lack of CPU time.
- The new tests of the write path and of resets were not seen to fail without their fixes.

## Changed tests

The four checks that the first fixes had weakened are restored, except for [four narrowed or kept exceptions](replication-stamps.md) of the replication model. Nobody but their authors has checked these changes:

- The replication model has two new exceptions, for a shorter retention that overtakes a longer one.
- The simulation's check of the order of copies accepts falling version ids if real time proves the order. Seed 6200077 was not run again.
- `dead_node_keeps_members_with_recommended_spares` has 5 spares for each node, as the runbook now does. The scripts of backups and of the retirement follow the new procedures.
- `members_move_after_the_upgrade` passes `--keep-spares=0`.
- [The tests of hints](hint-credit.md#changed-tests).

## Build times on 8 cores

All test programs take about 37 core-minutes, and 14 after a change of `protocol` for the cluster tests alone. With `CARGO_PROFILE_DEV_OPT_LEVEL=0`, the program takes about 3 and is fast enough
for most scripts. Parallel work on one small machine should use that, and leave the optimized build to the full test run.
