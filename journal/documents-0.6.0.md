# The contradictions of the manual of 0.5.0

A review by a model listed 25. Correcting a sentence fixes no bug, so the table says which kind each was. The sentences were compared by reading.

| | Contradiction | Outcome |
|---|---|---|
| 1 | A locked version is never deleted, but a reset can drop keys | The reset now refuses without `--omit-keys`. The promise and the runbook name that case |
| 2 | No delay causes a duplicate, but a late write can | Open, and [not fixable](late-writes-at-a-remote.md#what-remains) |
| 3, 4 | `compare` missed a wrong current version, which a rule could then expire | Fixed in the product. A client or a rule at the remote can still delete a copy, as the promise now says |
| 5 | A GET is whole, but can end early | P5 says how that shows. The limit of 45 s is in the promise, and stays a known issue |
| 6 | P2 was unconditional | It names its limits, which no store can avoid |
| 7 | Any 8 holders serve, except beside a full disk | Open. P4 links to the known issue |
| 8 | Status covers every file | Only those from before its start |
| 9, 10 | No period ends early, and no operator is needed after a power failure | The promises name the confirmation, and a wrong one |
| 11, 25 | Every node refuses a revoked key | Only one that can read a set. The changelog's heading was already corrected |
| 12 | Every change has an event | A reset now keeps events. A legal hold has none, as on Amazon S3 |
| 13 | The memory has one bound | It is a sum, and the page names each omitted item |
| 14 | Complete waits 10, 20 or 30 s | No contradiction in today's pages: the first two are one of its waits, and the last its whole time |
| 15 | The secondary pools and the timeout of 6 hours were not stated | They are in limits.md |
| 16 | No master fails, but some did on starved machines | The README's limits and the known issues have those cases. The results' page describes only its own runs |
| 17 | Two sets of targets for the sweep | benchmark.md has the command's thresholds, and names the others |
| 18 | Repair at saturation | The known issue separates the calculation from the measurement |
| 19 | A full set deletes and completes | Whatever frees space, and what fits into the reserve |
| 20, 21 | The meaning of `SlowDown`, and "applied once" | Reworded |
| 22 | A rolling restart can wait without a limit | The runbook says for what |
| 23 | The clients work at their defaults | The README points to their defects |
| 24 | 30 GB/s is only calculated | capacity.md already says so |
