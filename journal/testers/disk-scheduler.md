# Independent test of the disk scheduler

The unchanged program of 237fafb3 ran as 12 processes on `hddsim` SATA disks, beside that of 330f5a2e. Other work shared the CPUs, so rates are rough.
No acknowledged data was lost, no answer was wrong, no request used up its 3 attempts while 9 disks had no fault, and nothing hung.

## Promises

- P1, P3, P4 and P9, also after a power loss. Requests proceed without slow disks while a quorum remains.
- [The scheduler](../../docs/design/disk-scheduling.md): no class starves, transfers pause for at most 3 s, and a small read waits for at most 32 MiB of writes.
- "A disk with spare capacity hedges a straggling write of up to 2 MiB", in [the write path](../../docs/design/write-path.md).
- A node stops on SIGTERM, and `cluster check` warns if XFS lacks `logbsize=256k`.

## Finds

### 1. An idle hard disk does not hedge a straggler in time (medium, a regression)

One client uploads 16 masters of one 8 MiB part to idle disks, with `--straggle-rate 0.03 --straggle-delay 3s`.

| Program and disks | Completes over 1 s | Masters published with 10 or 11 holders |
|---|---|---|
| 237fafb3, hard disks | 4, 8, 8 | 4, 8, 8 |
| 237fafb3, tmpfs (the control) | 0, 0 | 0, 0 |
| 330f5a2e, hard disks | 0, 0 | 0, 0 |

The first two runs on hard disks and the first control used a development build. `is_disk_idle` in `crates/replica/src/write/hedge.rs:147` returns false for every disk that forms
groups, and the other trigger needs a later write. So a straggler among the last parts of a master is hedged only when another upload arrives.
`idle_disks_hedge_writes_that_straggle` misses this, because its disks do not seek. The script is `idle_hard_disk_never_hedges.py`.

### 2. Small writes delay reads for longer than before (low)

One upload with 4 parts of 8 MiB in flight runs beside writers of 200 kB objects, and 3 readers of 100 kB ranges. Each figure is one run, the second row's with a development build.

| Writers | Reads in s, median and maximum | The same with 330f5a2e | Upload in MB/s, and with 330f5a2e |
|---|---|---|---|
| 0 (the control) | 0.06, 0.14 | | 171 |
| 64 | 0.50, 1.01 | 0.23, 0.71 | 19, 29 |
| 200 | 1.09, 3.11 | 0.69, 2.36 | 7, 10 |

The cause is from reading only. `crates/disk/src/io/slices.rs:124` counts a write that fsyncs itself by its 25 kB, without its seek. So a slice
never reaches 32 MiB, and reads wait until no write is queued or the group is 3 s old. The script is `small_writes_delay_reads.py`.

### 3. A device whose fsyncs are slow and serial loses its groups (low, by design)

With `--sync-time 30ms` on tmpfs, parts of 5 MiB and 4 writers of 1 kB objects, ingest was 55 and 56 MB/s against 80 and 81 with 330f5a2e. The small objects took 1.5 s
instead of 0.6 s. The detector calls this latency, so every shard is fsynced alone. No real device was shown to behave so, but `--sync-time` no longer models a hard disk.
The script is `latency_counts_as_seeks.py`, whose exit status checks only that classification.

### 4. The warning misses a disk that is a subdirectory of its mount (low)

`crates/barrow/src/cluster/mount_options.rs:26` looks only for an equal mount point. Such a disk needs `storage.require_mount_point = false`. The script is `mount_option_warning.py`.

On real mount points the warning is right for the default, `64k`, `256k`, `262144` and ext4. `mount -o remount,logbsize=256k` succeeds but changes nothing,
so the warning and the guide should say that the disk must be unmounted first.

## What held

| Test | Result |
|---|---|
| Mixed load, with up to two faulty disks at a time, then a power cut of all. Two runs on XFS, one on ext4 | 36 faults: stalls, changes of speed, slow fsyncs, errors, full disks, pauses, SIGTERM and power cuts. All 1,107 parts and objects read back, and each of the 112 parts of open uploads had 12 shard files before any node started. Every disk formed groups after its fault, and each run delivered over 100 hints |
| `power_loss.py`, XFS | 10 cuts, no violation |
| All disks stall for 15 s at saturation | No error, and ingest resumes |
| One disk stalls, becomes 50 times slower, or gets fsyncs of 700 ms | The longest gap between acknowledgements is 3.9 to 4.9 s, against 6.4 to 7.6 s with 330f5a2e |
| 3% stragglers with 48 parts in flight, without and with large reads | 221 and 213 MB/s, against 222 and 201 |
| Refill and scrub beside 24 parts in flight and 4 readers | 16 of 16 shards within 25 s, and scrub advanced on all 11 other disks. The disks were not saturated |
| SIGTERM with a stalled disk, a stuck fsync and a dead device | Exit status 0 after 22, 2 and 22 s |
| Four disks get fsyncs of 2 s | Ingest nearly stops in both programs, and resumes with the end of the fault |

## Leads without a test

- The pacer forgets its prediction only after a successful fsync of shards. If its only sample is from a stall, and the next group fails or has only markers, large reads
  can wait for tens of seconds, and so can the lanes behind them.
- A group locks the directories of all its uploads, so one long job on a directory can pause the disk for 3 s in each group.
- A hard disk behind a battery-backed cache counts as an SSD, and its large reads are no longer serialized.
- SAS, parts over 64 MiB, and scrub's share of a disk that is never idle.
