# Reports without an index scan

## Problem

Each report counted its set's objects by reading the whole index. Beyond the database's cache of 2 MiB, that made
the reporting disk [slow](false-exclusions.md), and a cluster without faults `degraded`.

## Options

| Option | Result |
|---|---|
| A cache of 64 MiB | Costs 744 MiB per node, and only moves the limit |
| Reuse a count for a while | Was done above 50,000 objects. The count was minutes old, and unused while an object was at risk |
| Totals in a table | Not built. A rolled-back program would not update them |
| Totals in memory | Chosen. An opening reads every register for the digests anyway, and no format changes |

A report now reads only the registers that it names and those with unflushed versions. Health never depends on the
totals. The reads are not one snapshot, so a count can be off by the objects that change during the report.

Bytes that an idle set read per status, as the median of 9:

| Objects | With the scan | With totals |
|---|---|---|
| 1,000 | 0 | 0 |
| 10,000 | 1,519,616 | 0 |
| 40,000 | 9,289,728 | 0 |

Masters of one part of 512 KiB on 12 disks of 2 MB/s. The three runs were concurrent, on 32 cores with a load of up to 91:

| Build | Seconds | Objects at the end | Unhealthy samples: status, dashboard, metrics | First one |
|---|---|---|---|---|
| Scan | 330 | 6,158 | 6 of 48, 5 of 91, 27 of 162 | 231 s |
| Totals | 330 | 6,360 | 1 of 60, 0 of 132, 0 of 162 | 317 s |
| Totals | 600 | 8,993 | 44 of 95, 62 of 204, 78 of 296 | 365 s |

## Periodic scans

With totals, the test of 10 minutes still failed with such masters. The periodic inventory pass must visit every object, and ran 4
checks at a time without a pause for its first 15 s. One run of 600 s each, beside builds:

| Passes | Unhealthy samples: status, dashboard, metrics | Skipped shards |
|---|---|---|
| Unpaced | 34 of 91, 45 of 200, 89 of 297 | 632 |
| An hour apart | 1 of 92, 0 of 243, 0 of 297 | 31 |
| 3% of the disk while its write delay is 0.5 s or more | 14 of 89, 20 of 248, 25 of 297 | 25 |

So passes are the main cause, but not the only one. Passes and sweeps now take 3% each whenever clients write.
With that (ea86777), two runs of 600 s had no unhealthy sample among 1,207, and skipped 3 and 4 shards. Disks were still
briefly excluded 12 and 5 times.
