# The state of release 0.5.0

This file lists what the release has, what it lacks, and where each piece continues. The linked files have the decisions and numbers.

| Piece | State | Continue at |
|---|---|---|
| Cluster version 5 | Built. `protocol` no longer depends on `disk` | [cluster-version-5.md](cluster-version-5.md) |
| Reset, salvage, order of requests, client profiles | Built and tested independently. 118 of the testers' 119 scripts pass, and the other shows a defect of s5cmd. The product has not become shorter | [reset-and-salvage.md](reset-and-salvage.md), [request-order.md](request-order.md) |
| Clocks, access keys, quotas, audit log | Built. The last two fixes have had no independent test | [clocks.md](clocks.md), [quotas.md](quotas.md) |
| Spares, drains, nodes and `create-sets` | The targets are met in three runs on one machine, and it was [tested independently](testers/write-path-and-moves.md). At the saturated dense site, spares refill at only 11% | [moves.md](moves.md) |
| Hints, lagging disks and deferral | The dense site meets its holders under transient faults. One set with a moving fault does not, and the sweep, brief stalls and the count of rules miss. The long absence was not run again | [deferred-shards.md](deferred-shards.md) |
| Disk scheduler | Most targets are met. Aged disks, cold reads and SAS miss by 1 to 7 points. Ceph is ahead with small parts, and in the latency of Create and Complete | [disk-scheduler.md](disk-scheduler.md), [io-window.md](io-window.md) |
| Admission queue | Most targets are met, mostly in single runs. Calls per part beside faults, and two overload cases, miss narrowly | [set-queue.md](set-queue.md), [calls-per-part.md](calls-per-part.md) |
| Dense nodes | Threads, memory and idle cost are met, and repair is linear up to 560,000 objects. Frames and the scaling of one gateway miss | [dense-nodes.md](dense-nodes.md), [many-objects.md](many-objects.md), [frames.md](frames.md) |
| CPU cost | 1.5 times MinIO, against a goal of 2. The kernel, hashes and codec alone exceed that budget | [cpu-0.5.0.md](cpu-0.5.0.md) |
| Events and replication | Copies keep up with the peak. One master reaches 66% of the disks. The outage of an hour failed, and was not repeated after its fix | [replication.md](replication.md) |
| The dense site | All three runs exist, once each. 91.8% beside lasting and moving faults | [time-at-the-dense-site.md](time-at-the-dense-site.md) |
| Manual | Rewritten, but with 41,000 words instead of 22,000. The pages on the degraded peak, scenarios and scaling have figures of earlier releases | [manual.md](manual.md) |

## Beside 0.4.0

Three alternating runs of 330f5a2e and a5ad20e3, on an otherwise idle machine with four cases at a time on 8 cores each. The last column is from [later runs](../docs/performance/hard-disks.md), which did not alternate with 0.4.0.

| Ingest, % of the roofline | 0.4.0 | a5ad20e3 | Later | Target |
|---|---|---|---|---|
| `long` | 85.1, 75.0, 80.9 | 92.4, 93.4, 93.4 | 95 to 96 | 94 |
| `degraded` | 64.8, 60.9, 65.9 | 75.9, 75.0, 75.5 | 77 to 79 | 77 |
| Its readers | 13.2, 20.1, 14.3 | 11.8, 12.0, 11.9 | 12.6 to 13.5 | 13 |
| `moving-slow` | 62.9, 62.6, 67.9 | 88.2, 83.8, 83.8 | 85 to 88 | 82 |
| `run.py --profile degraded-peak --permits 0` | 88.2, 94.6, 92.8 | 90.0, 85.5, 94.0 | 93 to 96 | 95 |

## What comes first

| Case | Measurement | Lead |
|---|---|---|
| `moving-slow` | Most masters have 10 holders, and since deferral the slowest Complete takes 12 to 17 s instead of 7 to 12 | [deferred-shards.md](deferred-shards.md) |
| A saturated site with a repair backlog | It stays at 70%, the backlog does not shrink, and spares refill at 11% instead of 39% | Not diagnosed |
| A rolling restart at saturation | `can-stop` waits up to 160 s for each node | It needs all 58 sets of a node to agree at one moment |
| Ingest on fast disks | 4 to 8% below 0.4.0, and a new cluster's first 2.4 GB take a quarter longer | Complete is slower. Shards may be skipped on saturated CPUs |
| Frames | The rate fell in the last third of two runs | Not diagnosed |
| Sweep seed 5095 | 50%, and one master failed | [lagging-disks.md](lagging-disks.md#why-masters-failed-in-seed-5095) |

## Not yet checked independently

- The [tests that failed once](failed-tests-0.5.0.md) and are marked as open.
- A Complete that is refused leaves its early manifest, which salvage may take for a publication.
- The changed estimate of a disk's delay, 6e6724ca, is later than every measurement.
- The last fixes of clocks, quotas, replication and moves, and omissions in the bounded repair queue.
- The [latest review](testers/changed-tests-review-7.md) names ten tests that have become weaker. Its points 1 and 4 are applied, and the simulation's and audit's checks have changed since.
- Many new unit tests of admission and dense nodes were not seen failing without their change.
- [The simulation's journal](simulation-0.5.0.md#failing-seeds) counts the seeds of each build, and has the failing ones.

## Size

| | 0.4.0 | Now |
|---|---|---|
| Lines of product source, with inline tests | 80,740 | About 103,000 |
| Time of all tests, after the build | | 8 minutes |
| Duration constants | 377 | About 510 |
| Words in `docs/` | 33,064 | 41,300 |
| Words in the README | 2,280 | 760 |

The reset, the removal of old programs and admission deleted mechanisms. Everything else added more than it removed.

- **Failures of 1 in 20 decide whether CI passes.** Only repeated full runs found them, and several were defects of the product.
