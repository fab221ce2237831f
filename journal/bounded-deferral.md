# Deferral that repays the backlog

This continues [awaited-hints.md](awaited-hints.md). [The write path](../docs/design/write-path.md#awaited-hints) has the resulting rules.

## The problem

After [one outage](bugs/deferral_never_ends_after_outage.md), a saturated set deferred shards for good. A disk repays its backlog only while the set
writes less than the disk does. The share of hints does that by taking a part of the disk's queue, but a disk that defers every new shard has no
queue. So deferral, which was meant to change the order of the work, also set the rate of repayment to 0.

## Options

| Option | Outcome |
|---|---|
| Stop deferring when the backlog has not fallen for some seconds | Rejected on paper. It adds a timer, and under a moving fault the backlog rightly stays level |
| Never defer for a hint that was itself deferred | Rejected on paper. The disk would have to remember each one, and the set would pause for every second generation |
| Report the awaited hints in the write delay, so that admission slows the set | Rejected on paper. That is the pause which deferral exists to avoid, and which cost 15 points |
| **An awaited hint permits the deferral of its size less the share of hints** | One counter. The backlog falls at the same share with and without deferral, whatever the length of masters and faults |

Repair also awaited hints, for each object with 9 holders. Deferring for it trades one such object for the next, and its waits were ahead of every Complete,
which then found a backlog of over 10 s and did not wait. Its hints now follow those of Completes, and get half of the disk's queue without passing it.
New shards then wait no longer than Complete waits for a queued one.

## Recovery from one outage

`deferral_never_ends_after_outage.py` stalls disks of a saturated set for 30 s. These are single runs of the development profile.

| Time after the outage | 3 disks: new masters with 9 and 12 holders | Masters with under 12 | 1 disk: new masters with 11 and 12 | Masters with under 12 |
|---|---|---|---|---|
| 0 s | | 34 | | 36 |
| 30 s | 2, 28 | 31 | 3, 29 | 33 |
| 60 s | 0, 20 | 28 | 0, 22 | 20 |
| 90 s | 0, 23 | 0 | 0, 20 | 0 |
| 120 s | 0, 34 | 0 | 0, 35 | 0 |

## Short faults

Does any other short fault start a state that feeds itself, also with 48 gateways? `barrow bench scenario short-faults` asks that on one machine with 32 vCPUs.

It found none, in one run of each size with the development profile. No master failed. The table has the seconds from the end of each fault to the
first window of 20 s with 90% of the earlier goodput, no retry, only masters with 12 holders, and a healthy status.

| Fault of 15 s | 12 nodes | 48 nodes |
|---|---|---|
| 1 disk of each set stalls; 3 stall; 3 fail | 63; 87; 89 | 113; 63; 84 |
| 5 disks are slow; 2 have latency | 0; 26 | 23; 46 |
| All fsyncs are slow; 30% of writes are late | 0; 24 | 0; 0 |
| 3 nodes pause; are killed; are cut off | 67; 84; 63 | 31; 110; not run |

Most of that time is the repayment of the backlog, at a share that starts at a twelfth. One master with a late twelfth holder postpones the result by a window.

The scenario's first version seemed to find two, and both were its own. `--sync-time 0s` left every fsync waiting behind the capped transfers, which cost a
fifth of the goodput. And the relays of 48 nodes used up the descriptors of the benchmark's process, so that nodes could not connect.

## Measurements

Three alternating runs of f655f211 and this change on a quiet machine with 32 AMD EPYC vCPUs, three workloads at a time on 10 to 12 of them each. The
change includes the [new measurement of seeks](bugs/late_writes_make_disks_seem_to_seek.md). No master failed.

| Workload, % of the roofline | f655f211 | With the change |
|---|---|---|
| `run.py --profile straggle`, seeds 1 to 12 | 57, 63, 63, not run, 67, 95, 62, 61, 63, 64, 95, 92 | 95, 95, 96, 94, 95, 95, 95, 95, 89, 94, 96, 95 |
| Its shards in groups, of 14,500 | 1,158 to 2,591 in the slow runs | 12 to 164 |
| `steady.py --variant straggle --warm-up 15 --window 50` | 88.4, 90.2, 89.1 | 91.8, 86.7, 89.8 |
| The same with `small-parts` | 77.8, 77.0, 77.7 | 77.6, 77.0, 78.0 |
| `moving-slow`, with `--warm-up 30 --window 110` | 76.1, 74.7, 77.2 | 73.6, 71.6, 72.7 |
| Its masters with 9, 10 and 11 holders | 7, 20, 29 | 7, 18, 30 |
| Its deferred shards | 1,080, 1,171, 1,067 | 850, 667, 560 |

**The fix costs 3.4 points under a moving fault.** The runs do not separate its two parts, and do not count the backlog that each build left at the end
of the window, which the old one could postpone without limit.

The same method then compared f655f211 with c9df0695, which also has the changes of admission and of the writers' memory. `steady.py` had windows of 45 s.

| Workload, % of the roofline | f655f211 | c9df0695 |
|---|---|---|
| `straggle` | 54, 65, 95, 61, 64, 91 | 93.6 to 95.7 in all 12 runs |
| `degraded-peak` | 94.7, 93.1, 93.8 | 94.6, 94.5, 94.7 |
| `degraded`; its readers | 76.6, 77.5, 75.6; 12.4 to 13.0 | 77.9, 75.3, 76.0; 11.9 to 13.0 |
| `healthy` | 92.8, 88.9, 91.1 | 91.1, 87.4, 88.1 |

`healthy` is lower in each pair, by 2 points on average, which is less than its range. That is not explained. Two runs of c9df0695 waited 36 and 147 s for
their host's CPUs, and none of f655f211 over 10 s. `cpu` was not run.

**The rare slow run of `straggle` is not diagnosed.** The run with 89% had 24 shards in groups and 26 hints, so it was neither the detector nor deferral.
These runs last 25 s, so each second costs 4 points, and nearly every run has one Complete of 2 to 5 s. We suspect that this Complete was the last one.
We then recorded timelines, but had no run below 91%. That one lost 1.0 s after its last part, against 0.1 to 0.4 s in the good runs.
