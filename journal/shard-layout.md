# Shard layout and group commit

## Problem

On `hddsim`, a model of a 20 TB drive under real XFS, ingest reached 70% of the roofline with the
disks 98% busy. Each shard of 8 MiB cost 2 seeks and one flush, and lay in 3.3 extents. A shard
transfers in 42 ms, so a target of 85% leaves 7 ms per shard, and one visit to the journal takes 32.

Unless stated, figures are single runs of `tools/rig/run.py --profile hdd`, on a 32-core machine that
other work kept 60 to 100% busy. They vary by 2 points or more.
The docs have the [current figures](../docs/performance/hard-disks.md).

## Steps

A trace of every media access in the model showed what to change next.

| Change, in order | Ingest | What the trace showed then |
|---|---|---|
| Start | 70% | |
| Whole shards, and fsyncs in groups | 69-71% | 90% in the steady state, but Complete read every footer, which took 7 s of 45 |
| No footer reads for large shards that the disk has just written | 75% | Concurrent directory fsyncs each wrote the journal, a revolution apiece. This run's group rule, twice the queued bytes, formed convoys |
| All renames before the first directory fsync; a group as large as the bytes still in memory; a register log that grows by zeros | 81-84% | 630 ms of data and 35 ms of journal per group, or 95% |

The last row's three changes were not measured apart. From that state, one thing changed at a time:

| Variant | Ingest | Extents per shard |
|---|---|---|
| **As chosen** | 82.5% | 1.1 |
| No waiting: a group is whatever has been written | 74.8% | 1.1 |
| No pause of transfers during the fsyncs | 79.3% | 1.1 |
| Extents of 2 MiB, as before | 82.2% | 3.4 |
| Groups of up to 192 MiB, and 1.4 times the bytes in memory | 82.6% | 1.1 |

So groups give the ingest rate, and whole shards only help reads. The remaining 12 points belong to
the profile's short masters: 1 to 2 s until the first shard is complete, 2 s of Complete, and 0.8 s
in which XFS writes back the new directories, out of 38.5 s.

We did not use `syncfs`. It also writes other programs' files on a shared file system, and FUSE does
not forward it. After the first `fdatasync` of a group the others find nothing to write.

## Files against segments

The second layout appended shards to preallocated files of 256 MiB, kept their names in an index in
memory with a log, and punched a hole to delete one. It used the same group commit. Commit
03aa3a5 has it, and the next one removes it.

| | **A file per shard** | Segments |
|---|---|---|
| Ingest, 64 MiB parts | 83.7% | 80.6% |
| Ingest, 8 MiB parts | 68.8% | 64.6% |
| Cold read, in requests of 1 MiB | 71% | 66% |
| Cold inventory pass of 24,000 shards | 10.2 s, 1,512 reads | 1.0 s, 83 reads |
| Device time to delete a shard of 4 KiB, warm | 0.09 ms | 0.04 ms |
| Format, simulation and audit | Unchanged | A new format, and new readers of it |
| Not built | | Compaction of the log, and recovery of the extents that a crash leaves uncommitted |

Segments win at the pass and at deletion, but both are background work that takes a small share of a
disk. We expected them to win at ingest too, as they had in a throwaway program (189 against 154 to 174 MB/s). But
XFS already places new files of one directory back to back, and a write to a preallocated range still
needs the journal. The index log then adds a third place to visit. Segments would also keep the names
of 2.4 million shards in memory, about 0.8 GB per disk in that prototype by calculation.

## Where groups lose

The first version formed groups on every disk.

| Profile | Before | Groups everywhere | Cause |
|---|---|---|---|
| `cpu`, server CPU s/GB (2 runs) | 3.7-3.8 | 4.7-5.0 | Probably the large buffers: peak RSS rose from 260 to 500 MB |
| `straggle`, MB/s | 360-366 | 247-272 | Its fsync is a latency that leaves the disk free, so a pause is lost time |

A disk now forms groups only while its fsyncs take over 15 ms, which gave 4.1 s/GB and 361 MB/s. The
first figure is from a run of 7 s, which includes the large buffers before the first measurement. With
`--fsync-ms 20` the loss came back, 205 against 360 MB/s. Pausing only if the last fsync took longer
than its group's writes gave 321. The rest is not recovered. We did not use the kernel's `rotational`
flag, which virtual and RAID devices set arbitrarily.

## Groups and disk health

A disk that commits in bursts looks slow between them. With the disks' write estimate assuming a
commit every second, ingest fell to 76%: healthy disks were excluded and their shards rebuilt. The
estimate now allows the time of one full group, up to 4 s, and the next run had no rebuild and 79.5%.
That is below the 83.7% from before admission used the estimate, with the CPUs fully busy in this
run. We did not find out which of the two causes the difference. A second run, at a load average of
400, rebuilt shards again and reached 67%, so false exclusions are rarer but not gone.

## ext4

It rounded each shard up to 16 MiB and freed the rest later, so consecutive shards were 8 MiB apart.
An exact `fallocate` before the write lowered the seeks per shard from 3.8 to 2.5.

## A full disk

Checking 2.4 million shards before counting a disk cannot fit in 60 s. Even listing the directories
of 8,000 masters takes 3 or more seeks each. The options were:

| Option | Result |
|---|---|
| An index of all shards, as segments have | Fast, but it says nothing about the data behind it, so it checks no more than the registers do |
| Names only | Still minutes |
| **Count on the registers, a stored list of known damage and a sample of 15 s; compare names afterwards** | 15.8 s at 240,000 shards, and only the reading of registers grows with the disk |

Without the stored list, a restart would have made a disk count for an object that it knew to be
damaged. The whole pass then took 6,792 device reads, of which 1,784 were in the first 15 s.

## The rules in 0.2.0

While most recent fsyncs of shards take over 15 ms, as on a hard disk, a disk takes both steps for a
*group* of shards, so that the file system writes its journal twice
per group and not twice per shard. Files under 64 KiB join no group.

| Phase of a group | Ends when | Timeout, in units of the last group's fsync time |
|---|---|---|
| Collect written files | They total 128 MiB (24 MiB while clients read), or as much as the disk's writers hold in memory | 4, and at most 1 s |
| Pause transfers, unless the last group's writes took longer than its fsync | The running writes have joined | 1 |
| Fsync all files | | 4 |
| Rename those that commit at once, and fsync their directories | | 1 |

After a timeout of the last two phases, transfers and the next group proceed beside them.
If one fsync of a step fails, every shard in that step fails, because the device may have dropped
any of their data.

A failed fsync is never repeated. After a failed file fsync the file is removed. After a failed
directory fsync the new entries are removed, or hidden if that fails too. A process fsyncs a
directory before it first reports entries that an earlier process created.

A manifest is stored only if a fresh listing of the directory has every shard that it names.

## Further figures on hard disks

Values are medians and ranges, and bold ones miss their target. Reads were timed for up to 25 s. The
systems did not run alternately, and most runs shared the machine with another.

These single runs are of builds from before admission used the disks' write delay, and before reads of
whole shards:

| Case | Ingest | Cold read |
|---|---|---|
| Default | 84% | 71% |
| `--file-system ext4` | 75% | 55% |

A run lasts 10 s of a real drive and includes Complete and the start, at which admission knows no rate. In between, a disk transfers
about 95% of the time: a group of 15 shards takes 630 ms, and its
two journal writes 35 ms. Such a flush keeps reads waiting, so groups are smaller while clients read.

Parts of 8 MiB ran with 78% of the CPUs idle, and `--maintenance` with 16 parts per master and none idle.

### A cold start

```sh
tools/rig/cold_start.py
```

One disk with 240,000 shards of 160 objects, a tenth of a full disk, is mounted again and its node is
started. Each seek takes at least 8 ms, and the disk runs in real time. One run, on XFS:

| The disk | After | Device reads | At ten times the shards |
|---|---|---|---|
| Serves | 0.5 s | 43 | Only the register database grows, and it is read sequentially |
| Counts in status | 15.8 s | 1,784 | The same 15 s, and a read of each register |
| Has finished its inventory pass | 102 s | 6,792 | About 15 minutes and 55,000 reads, extrapolated |

A pass stops loading the inodes of shards after 100,000, which is an estimated 130 MB of kernel memory.

### Power loss

```sh
tools/rig/power_loss.py --file-system xfs --cuts 50
```

The script drops the write caches of all 12 disks during uploads, mounts them again, counts the shard
files of each acknowledged part, and reads back every acknowledged part and object.

| Case | Cuts | Acknowledged parts; objects | Result |
|---|---|---|---|
| XFS | 50 | 449; 554 | All intact |
| ext4 | 50 | 445; 407 | All intact |
| XFS, `--ignore-flushes` | 1 | 11; 15 | Caught: a part had no shard files |
| XFS, a build without the directory fsync of a commit | 1 | 11; 11 | Caught: a part had 1 shard file |
