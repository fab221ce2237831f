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

## Left

The test of 10 minutes still fails with such masters. The first disks to fall behind were then not the reporting one.
The suspect is the periodic inventory pass. It must visit every object to find lost files, and for its first 15 s it
runs 4 checks at a time without a pause. With passes an hour apart, two runs of 110 s that went from over 7,000 to
about 9,700 objects had no unhealthy sample. The concurrent run with default passes printed none either, but hit its
time limit, so neither this cause nor the machine's load is proven. Pausing from the start of a periodic pass is untried.
