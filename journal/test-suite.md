# The duration of the test suite

## Problem

`scripts/test` ran its steps one after another, and took 19 minutes before release 0.3.0 added tests. The target is 15.
All figures are single runs on 32 cores that other work kept busy, and exclude the simulation's random seeds.

## Options

| Option | Result |
|---|---|
| 32 clusters on the machine's disk, beside the other jobs | 600 threads waited for I/O. About 120 of 270 tests finished in 3 minutes, and 2 failed, as did the audit and a Python test |
| **Clusters on tmpfs** | All cluster tests take 108 to 219 s, the audit 131 to 165 s instead of 366, and pytest 140 to 180 s instead of 417. Unit and upgrade tests stay on the disk |
| **Concurrent linters and builds** | 253 s from a fresh clone for the tests, 275 s for the linters and 166 s for the previous release, all at once |
| 4 threads for each model of the protocol | No gain: the largest took 87 s, and only 119 s of CPU time |
| **Model checks as their own job** | They use about one core, and had delayed the later test binaries by 214 s |

## Flaky tests

| Test | Cause |
|---|---|
| Bodies in flight with a slow quorum disk | Under load, 8 MiB took over 1 s to arrive, after which a disk stops counting a body |
| An upload that a rollback reopens | The guesses were a disk without the Create, and an old record with a higher ballot. The upload numbers on the disks refuted both. The rollback took under 1 s, so the gateway continued its last round from the later value |
| The oldest idle connection is replaced | The client can read a response before the node has marked its connection as idle |
| Resetting a lost set | The other set was still catching up after the restart |
