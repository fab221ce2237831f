# The state of release 0.5.0

This file lists what the release has, what it lacks, and where each piece continues. The linked files have the decisions, and a table of every target with its runs.

| Piece | State | Continue at |
|---|---|---|
| Cluster version 5 | Built. Upgrades from 0.4.0 roll under load | [cluster-version-5.md](cluster-version-5.md) |
| Reset, salvage, order of requests, client profiles | Built and tested independently. They removed about 2,200 lines instead of 3,000 | [reset-and-salvage.md](reset-and-salvage.md), [request-order.md](request-order.md) |
| Clocks, access keys, quotas, audit log | Built and tested independently | [clocks.md](clocks.md), [quotas.md](quotas.md) |
| Spares, drains, nodes and `create-sets` | The targets are met at the brief's peak. At saturation a refill gets 16 to 25% of its disk instead of 40%. Three kinds of broken link stall moves | [moves.md](moves.md), [repair-at-saturation.md](repair-at-saturation.md) |
| Hints, lagging disks and deferral | **Most targets are missed.** No master fails and few have 9 holders, but goodput under moving faults is 2 to 19 points short | [awaited-hints.md](awaited-hints.md) |
| Disk scheduler | The ingest targets are met by the medians. Cold reads miss by 4 points. With its journal in memory, Ceph is ahead with small parts and in Create | [small-requests-on-hard-disks.md](small-requests-on-hard-disks.md) |
| Admission queue | The rows of overload are met. Calls and new connections miss beside faults and on large sites | [set-queue.md](set-queue.md), [admission-rules.md](admission-rules.md) |
| Dense nodes | Threads and memory are met. Frames, one gateway and the calls from 4 to 174 sets miss | [dense-nodes.md](dense-nodes.md) |
| CPU cost | Nearly twice MinIO with TLS, and 1.0 to 1.7 times without | [cpu-0.5.0.md](cpu-0.5.0.md) |
| Events and replication | No version was lost in an hour's outage or 83 power cuts. One master gets 56 to 66% of the disks. Three orders of deletions leave another version current at the remote | [replication.md](replication.md) |
| The dense site | 93 to 94% under lasting faults, where its scale allows 94.2%. 480 nodes keep 96% of the goodput per node | [time-at-the-dense-site.md](time-at-the-dense-site.md), [scaling.md](scaling.md) |
| Independent check | No acknowledged data was lost | [testers/release-0.5.0.md](testers/release-0.5.0.md) |
| Manual | Rewritten and checked, but with 35,000 words instead of 22,000 | [manual.md](manual.md) |

## What comes first

| Case | Measurement | Lead |
|---|---|---|
| The rig's `straggle`: 3% of writes are late on all 12 disks | **A regression:** 50 to 88% in four runs on a busy machine, against 93 to 95% for 0.4.0. The profile had not run since hints were built, and we found this after the last change | The slow runs wrote 1,300 to 3,900 shards in groups, and the quick ones under 200. So we suspect that disks are mistaken for ones that seek, and a late write then delays its whole group |
| Another version is current at a remote | Three cases in the [known issues](../docs/known-issues.md). The fix of a fourth caused one of them | `queue_restored_version` infers from the deleted version whether to act. It should compare with the remote after every change of the current version, and spare a client's own object there |
| `moving-slow` | 75% in a window of 110 s. **The 85 to 88% that we reported earlier came from windows that ended before the hints were delivered** | [awaited-hints.md](awaited-hints.md) |
| The sweep | A median of 88%, after 91% on other seeds before Complete's wait was lengthened | The two builds have not run the same seeds |
| Ingest on fast disks without TLS | Slower than 0.4.0 in 3 of 4 noisy pairs | [cpu-0.5.0.md](cpu-0.5.0.md) |
| A broken link of the mover | Three cases stall a drain or a takeover | A mover decides from its own view, and only takeovers ask a witness |
| The last runs at the dense site | More failed attempts and more masters with 9 holders than before | The machines were busier, and the builds did not alternate |
| Machines that lack CPU time | Masters failed in 6 of 26 seeds of the sweep, and 5 of 8 in one overload case, at load averages of 400 to 1,500 | None failed in their repeats with enough CPU time |

## Size

Product source is every Rust file under `crates/*/src`, without `crates/bench` and without files of tests. Inline tests count.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Lines of product source | 82,400 | 105,500 |
| Duration constants in it | 379 | 515 |
| Time of CI on a fresh machine with 32 cores | 12 minutes | 11 minutes, at 8899e1fd |
| Words in `docs/` | 33,064 | 35,300 |
| Words in the README | 2,280 | 760 |

The reset, the removal of old programs and admission deleted mechanisms. Everything else added more than it removed.

## What we would do differently

- **Run every existing benchmark after each new mechanism**, and not only those with a target. That would have shown `straggle` at once.
- **Measure a backlog until it is repaid.** A short window credits a design with work that it has only postponed.
- **Account for the disks' bytes before blaming the design.** Two apparent losses at the dense site were footers, readers and repair's share.
- **Failures of 1 in 20 decide whether CI passes.** Only [repeated full runs](failed-tests-0.5.0.md) found them, and several were defects of the product.
