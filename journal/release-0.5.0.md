# The state of release 0.5.0

This file lists what the release has, what it lacks, and where each piece continues. The linked files have the decisions and numbers.

| Piece | State | Continue at |
|---|---|---|
| Cluster version 5 | Built. `protocol` still depends on `disk` | [cluster-version-5.md](cluster-version-5.md) |
| Reset, salvage, order of requests, client profiles | Built and tested independently, the reset twice. `--abandon-import` can report no keys although it has imported some | [reset-and-salvage.md](reset-and-salvage.md), [request-order.md](request-order.md), [testers/reset-and-clock-fixes.md](testers/reset-and-clock-fixes.md) |
| Clocks, access keys, quotas, audit log, CRC64NVME | Built and tested independently twice. Two rare cases are in `docs/known-issues.md` | [clocks.md](clocks.md), [quotas.md](quotas.md) |
| Spares, drains, nodes and `create-sets` | Built, and the targets are met in single runs. `create-sets` has had no independent test | [moves.md](moves.md) |
| Hints and lagging disks | `moving-slow` meets its goodput. Holders, the sweep and most other targets are missed | [lagging-disks.md](lagging-disks.md) |
| Disk scheduler | Within 1 to 3 points of most targets. No comparison with Ceph yet | [disk-scheduler.md](disk-scheduler.md), [read-pipelines.md](read-pipelines.md) |
| Admission queue | Built. Calls per part, Complete on hot keys and a set that degrades while idle are missed | [set-queue.md](set-queue.md), [permit-time.md](permit-time.md) |
| Dense nodes | Threads, memory and idle cost are met. Frames miss, and 560,000 objects were not run. No independent test | [dense-nodes.md](dense-nodes.md), [frames.md](frames.md), [watches-and-findings.md](watches-and-findings.md) |
| CPU cost | 1.2 and 1.7 times MinIO, against a goal of 2. The kernel, hashes and codec alone exceed that budget | [cpu-0.5.0.md](cpu-0.5.0.md) |
| Events and replication | Built and tested independently. Copies reach 54% of the disks, and fall behind at peak | [replication.md](replication.md), [outbox.md](outbox.md) |
| The dense site | Two builds measured. Rolling restarts, spares and power loss have not run there | [time-at-the-dense-site.md](time-at-the-dense-site.md) |
| Manual | Twice its intended length. Several performance pages still have figures of 0.2.0 | |

## Beside 0.4.0

Three alternating runs of 330f5a2e and a5ad20e3 on an otherwise idle machine, with four cases at a time on 8 cores each. The first three are `steady.py --window 50 --verify-timeout 5`,
which left 5 to 8 masters of a run unverified. No master failed. The shares are of acknowledged bytes, and 1 to 2 points below those of the disks' time.

| Ingest, % of the roofline | 0.4.0 | Now | Target |
|---|---|---|---|
| `long` | 85.1, 75.0, 80.9 | 92.4, 93.4, 93.4 | 94 |
| `degraded` | 64.8, 60.9, 65.9 | 75.9, 75.0, 75.5 | 77 |
| Its readers | 13.2, 20.1, 14.3 | 11.8, 12.0, 11.9 | 13 |
| `moving-slow` | 62.9, 62.6, 67.9 | 88.2, 83.8, 83.8 | 82 |
| Its masters with 9, 10 and 11 holders | 9, 12, 3 | 6, 16, 7 | 11 or 12 |
| `run.py --profile degraded-peak --permits 0` | 88.2, 94.6, 92.8 | 90.0, 85.5, 94.0 | 95 |

## Regressions, which come first

| Case | Before | Now | Lead |
|---|---|---|---|
| `run.py --profile degraded-peak` | 88 to 95%; Complete's p99 1.2 to 2.6 s | 86 to 94%, and once 66% with an earlier build; 2.2 to 6.9 s. Two of three read phases fell from 116 to 99% | [The shorter rate window](lagging-disks.md) may make disks with stragglers lag |
| Masters per set in a common start | 11 to 13 | 9 to 21 | Two unmeasured changes |
| Ingest of a new cluster on fast disks | 3,033 MB/s | 2,604 MB/s | The queue learns the disks' rate late. One unmeasured change |
| One `aws s3 cp` of a master on hard disks | 158 MB/s | 132 to 138 MB/s | Not bisected |

## Not yet checked independently

- Two tests have [failed once](failed-tests-0.5.0.md) without a confirmed cause.
- The fixes of the testers' finds in replication, admission and clocks.
- That a rebuild checks the CRC64 and cross-checksums instead of the MD5, and that publishing reuses its committed ballot. Both are in the [scheduler's](disk-scheduler.md) and [pipelines'](read-pipelines.md) files.
- The changed fault tests in [moves.md](moves.md), [dense-nodes.md](dense-nodes.md), [disk-scheduler.md](disk-scheduler.md), [permit-time.md](permit-time.md) and [failed-tests-0.5.0.md](failed-tests-0.5.0.md).
  Two reviews also name tests that have become weaker: [one](testers/changed-tests-review-5.md), [two](testers/reset-and-clock-fixes.md).
- Most new tests of the scheduler, lagging disks, dense nodes, CPU cost and moves were not seen failing without their change.
- The merged protocols have had about 1,100 seeds, not 3,000. [One failure](simulation-0.5.0.md#failing-seeds) in replication is undiagnosed.

## Size

| | 0.4.0 | With the pieces above |
|---|---|---|
| Lines of product source, with inline tests | 80,740 | 100,400 |
| Time of all tests, after the build | | 8 minutes |
| Duration constants | 377 | 488 |
| Words in `docs/` | 33,064 | 47,300 |
| Words in the README | 2,280 | 800 |

The reset, the removal of old programs and admission deleted mechanisms. Everything else added more than it removed.

## What parallel work has taught

- **Building was the limit, not writing.** One build of all tests takes 60 CPU-minutes and 5 GB. Eight checkouts on 24 cores made that 5 to 10
  minutes each, and any change of `types`, `protocol` or `disk` repeats it for all. Separating `protocol` from `disk`, and splitting the single
  binary of cluster tests, would repay themselves.
- **Each author ran the simulation and broad tests on a different base**, which saturated the machine and proved little about the merged code.
  Running only one's own tests, with one shared run of everything after each merge, unblocked the work within minutes.
- **The price was that the merged code failed 21 tests.** 13 had set-ups that withheld shards, which hints now deliver. Three did not expect the
  state files, one parsed shard names, and one showed a race in the product.
- **Every independent test found bugs within 20 minutes**, and three of the five found a loss of data. None of those had shown in the simulation
  or a model, because they lay in TCP's states, in operators' commands and in damaged logs.
- **A full test run beside eight builders takes 35 minutes**. It found the merged code's failures only when little time was left.
- **The dense site showed in 6 minutes what no single set had**: hints that a lost node evicts, and uneven placement.
