# The state of release 0.5.0

This file lists what the release has, what it lacks, and where each piece continues. The linked files have the decisions and numbers.

| Piece | State | Continue at |
|---|---|---|
| Cluster version 5 | Built. `protocol` still depends on `disk` | [cluster-version-5.md](cluster-version-5.md) |
| Reset, salvage and export | Built and tested independently. Five defects remain in `docs/known-issues.md` | [reset-and-salvage.md](reset-and-salvage.md), [state-file.md](state-file.md), [testers/salvage.md](testers/salvage.md) |
| Order of requests, client profiles | Built and tested independently | [request-order.md](request-order.md), [client-profiles.md](client-profiles.md), [testers/order.md](testers/order.md) |
| Access keys, quotas, audit log, CRC64NVME | Built and tested independently. Three finds remain | [testers/keys.md](testers/keys.md) |
| Spares, drains, adding and removing nodes | Built. Both rates miss their targets, and `create-sets` is missing | [moves.md](moves.md), [testers/moves.md](testers/moves.md) |
| Hinted handoff | A first version. It misses most targets, and has deleted no rule yet | [handoff.md](handoff.md), [testers/hints.md](testers/hints.md) |
| Disk scheduler | Measured, but only a patch in `patches/`. It has not run beside hints | [disk-scheduler.md](disk-scheduler.md) |
| Admission queue, dense nodes, replication and events | Not begun | |
| Manual | The known issues have their own page. The README's figures are still those of 0.2.0 | |

No fix of a tester's find has had a second independent test.

## Size

| | 0.4.0 | With the pieces above |
|---|---|---|
| Lines of product source, with inline tests | 80,740 | 88,490 |
| Duration constants | 377 | 424 |
| Words in `docs/` | 33,064 | 42,606 |
| Words in the README | 2,280 | 735 |

Only the reset's change and the removal of old programs deleted mechanisms. The new order of requests is longer than the exceptions that it replaced.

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
