# What a healthy status proves

## The problem

An audit of 0.2.0 found status wrong in both directions. It exited with 0 for 25 s after a partition, with 11 shards
per part, and after a restart, before a disk had missed its vanished files. Four more losses then destroyed
data. Without any fault, it said `degraded` in 6 to 21% of the samples of a busy cluster.

Both came from one function that served two questions. "May I lose 4 disks now?" needs evidence. "Is anything
wrong?" needs tolerance for work in progress. A grace period of 25 s answered neither.

## Options

| Option | Outcome |
|---|---|
| Keep the grace period, and list uploads from 4 indexes | Rejected. It fixes one script, and exit status 0 still ignores 25 s of acknowledged parts |
| Count a running writer as a holder | Rejected. `can-stop` kept it at first, and a seed then found it naming 9 holders for a part with 8 |
| Wait until nothing lacks a shard | Rejected. A busy cluster never gets there |
| **A barrier: wait for what precedes the command** | Chosen. The dashboard and the gauges make the same report without a barrier, and count what is 30 s late |

The barrier is an age in each call, so no clocks are compared. Three kinds of evidence meet it:

- **Records.** Each member merges 3 serving peers after the barrier, and then finishes its checks. Any 4 members include
  one with each acknowledged change. That covers inline objects and deletions, and gives the reporter a complete index.
- **Parts.** The tracker knows when each part was last absent. One that was absent after the barrier is ignored.
- **Objects.** They are awaited by upload id, not by age. An upload that completes during the wait becomes a *new* object
  with *old* parts, so a rule by age would lose it.

A disk then counted as a holder before its first pass had ended, which was [a defect](bugs/can_stop_counts_files_lost_while_down.md).

For the coordinator, an age of its last successful round would have needed a threshold per worker, from 5 s to 10
minutes. Instead it reports whom it can reach and whether the worker fails or hangs. It keeps trying beside its
successor, so it needs no rule for recovery.

## Mistakes

- The first sample counted new objects as if a command were waiting for them: 3 of 45 dashboard samples were `degraded`.
- Of two overlapping examinations, the later one can have the older inventory of a member. That looks like a lost
  shard, and is the likely cause of one `at risk` in 34 commands.
- The first pass compared the sizes of objects' shards only. Random seeds found truncated shards of open uploads.

## What 21,900 seeds found

12 of 21,900 seeds of a81ea16, and one earlier seed, failed on a verdict or on convergence. They had six causes.

| Seeds | Fault of | Cause | Change |
|---|---|---|---|
| 3 | Product | `can-stop` ignored a part with under 8 *live* holders as unreadable. With 7 live and one restarting, it approved the stop, and so the replacement, of one of the 7 | Only a proven loss is ignored. A member that is down counts as a possible holder |
| 1 | Product | If all calls for a summary were lost, status asked for that of 0.2.0, which has no barrier. `can-stop` likewise fell back to 8 holders | The nodes' programs select the report, and failures do not |
| 1 | Product | A disk discarded truncated shards after the barrier, and then reported itself as checked. The tracker ignores changes after the barrier | A set's barrier is the time at which its 12 disks were reported as checked |
| 3 | Product | A disk committed a shard that another file's failed fsync had dropped from the write cache. Status and backfill believed the disk | Belongs to the disk's tracking of failed fsyncs |
| 3 | Check | A part had 12 shards. During the command its client repeated it, and Complete deleted the first attempt | Shards that were deleted during the command count for such a part |
| 2 | Check | It required holders for the intact parts of a lost object | An object with a lost part is skipped |

Objects had the first defect too: 5 lacking members and any repair error made one "unreadable", although each member may
lack another part. `can-stop` now uses the proof of `at-risk`. Each of the first three causes has a written schedule that failed before its fix.

For the repeated part, Complete could prefer the attempt with the most shards. That was rejected: Complete does not wait for
slow members, so it cannot know which attempt that is, and repair restores the shards either way.

The tracker also never forgot that it had seen an upload end. An Abort that got 500 can be read and then disappear, and
the dashboard would have omitted that upload from then on. Each examination now decides it again.

## Figures

12 nodes of one disk at 0.7 MB/s, 12 clients, parts of 512 KiB, no injected fault. The build was unoptimized, and shared 32
cores with other work, so these runs do not show how a real cluster behaves. Each cell counts the unhealthy samples.

| Load | Duration | Load average | Skipped shards | Status | Dashboard | Metrics |
|---|---|---|---|---|---|---|
| Masters | 180 s | About 30 | 27 | 1 of 34 (the overlap above) | 0 of 56 | 0 of 87 |
| Masters, and 60 trickling uploads | 180 s | About 30 | 0 | 0 of 33 | 0 of 61 | 0 of 87 |
| Masters | 600 s | Up to 83 | 325 | 54 of 93 | 96 of 179 | 154 of 291 |
| Masters, and 60 trickling uploads | 600 s | Up to 104 | 262 | 63 of 95 | 100 of 177 | 149 of 292 |
| One part per master | 360 s | Up to 104 | 39 | 6 of 36 | 8 of 96 | 20 of 175 |

The command took a median of 3 to 7 s. In the last three, uploads skipped disks that were judged slow, and their
shards really were late. Most were on the node that also made the reports.

That can feed itself. Repair takes 12.5% of a saturated disk, and a disk is slow below 87% of its peers' rate, so repair
can make uploads skip it again. Crediting a disk with that share gave 2 of 37, 3 of 95 and 4 of 175 beside the last row, but
93 skipped shards. One noisy pair proves nothing, and the credit makes a set wait longer for such a disk, so it was not adopted.

## A repair that a crash interrupts

1 of about 26,500 later seeds still had a healthy status with 11 durable holders. A rolled-back disk, which its objects still
record as a holder, had renamed a manifest and crashed before the directory's fsync. After the restart, the check saw every file.

| Option | Verdict |
|---|---|
| `syncfs` at each opening | Not built. It waits for all other writers of a shared file system |
| Fsync every object's directory in the first pass | Not built. Two flushes per object after every start |
| Fsync while the object has a repair task, or the previous opening's checks were unfinished | The seed still failed: a restored damage record creates no task |
| **The same, and for the objects in that record** | Chosen |

A crash in the moment between the start of a repair and the storing of the damage record was [covered later](bugs/crash_at_start_of_repair_hides_unsynced_file.md).
