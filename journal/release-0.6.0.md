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
| [Bounded deferral](bounded-deferral.md) | `moving-slow` fell from 76 to 73%. `healthy` is about 2 points lower, without a known cause |
| Listings wait for a set | During an outage their 503 comes after 25 s |
| The profile of aiobotocore | Its requests get `SlowDown` after 10 s instead of 50 s |
| [Short timeouts](short-timeouts.md) | Beyond 75 s of backlog, the SDK for C++ gets only what other clients leave |
| One blank target per set | Four dead disks reach 12 holders in 10.9 s instead of 7.4 s, in one run of different build profiles |
| Stamps, giving up a disk, delegated deliveries | Cluster version 6 |

## Not done or not measured

- Moves: the time to 12 holders after a node of 60 disks dies. A few hundred seeds of the phases with moves have run, instead of 3,000.
- Replication: the rates of `tools/rig/replication.py`. The model in `crates/delivery` is seeded and not exhaustive, and caught 6 of 9 mutations before it was strengthened.
- Admission: the real SDKs for Rust and C++ and the CRT client at a peak. Only imitations have run. `run.py --profile cpu`, and the sweep.
- Quotas, the dashboard and the contradictions of the manual are untouched.
- The new tests of the write path and of resets were not seen to fail without their fixes.

## Tests that became weaker

The last report has the details. None has been restored.

- `unavailable_objects_cost_few_attempts_...`, which is new, got a tripled bound and a longer deadline after it failed. Its script passes, with 0.26 idle cores. The test was right, and [has its first values again](bugs/lost_objects_keep_idle_nodes_busy.md).
- The model of replication gained five exceptions.
- `repeated_copy_names_wrong_source_version` accepts a retry without a version id.

## Build times on 8 cores

All test programs take about 37 core-minutes, and 14 after a change of `protocol` for the cluster tests alone. With `CARGO_PROFILE_DEV_OPT_LEVEL=0`, the program takes about 3 and is fast enough
for most scripts. Parallel work on one small machine should use that, and leave the optimized build to the full test run.
