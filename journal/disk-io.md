# Disk I/O

Each variant below changed one constant or condition in the code. Variants ran alternately.

## How many transfers a disk runs at once

A straggler blocks its thread for seconds without using bandwidth, so a few threads leave the disk
idle. Many threads move the queue into the device, where we cannot order it.

`tools/rig/run.py --profile straggle --disk-mb-s 20`, two masters per client, on an 8-core virtual
machine; the roofline is 160 MB/s. Three runs each:

| Policy | Goodput, MB/s | Masters of 24 published with 12 holders | Complete p99, s |
|---|---|---|---|
| A fixed window of 4 transfers | 147.1-150.8 | 22-24 | 0.8-1.3 |
| No window, 48 threads | 152.0-153.9 | 10-11 | 2.5-4.0 |
| **The window, which overtaken transfers leave** | 154.8-155.5 | 23-24 | 1.1-1.8 |

A transfer is overtaken once later ones of twice its size have finished. That needs no timer and no
constant in seconds, so it is the same at any disk speed.

Our first runs used the rig's default 50 MB/s and gave 148 to 239 MB/s, with the chosen policy at
both ends. That machine could not drive the rig so fast, and we discarded them.

## Measuring a disk's speed

Latency cannot tell a slow disk from a saturated one, and throughput cannot tell it from an idle
one. We charge each transfer the time since it started or the previous one finished, whichever is
later. On a lightly loaded disk one straggler still dominates that, so the longest sample is left
out. Under the queue model in `crates/disk/src/io/tests.rs` the estimate follows a drop from 50 to
1 MB/s after two writes and the recovery after three, and stays between 30 and 80 MB/s while 10% of
writes straggle for 4 s.

## `O_DIRECT` against the page cache

We expected `O_DIRECT` to win, and at first it lost. These are three runs each of
`tools/rig/run.py --profile disk --load-arguments='--clients 6'` on ext4 on a virtio disk. Other work
ran on the machine, and other changes lie between the columns, so compare only within a column.

| Writes | Goodput with buffers on 4 KiB pages, MB/s | With buffers on huge pages |
|---|---|---|
| Page cache, then fdatasync | 968-1,221 | 914-1,248 |
| `O_DIRECT`, extents of 256 KiB | 718-785 | 1,326-1,442 |
| **`O_DIRECT`, extents of up to 4 MiB** | 721-830 | 1,333-1,501 |

The device takes 254 scatter segments per request, and a buffer of scattered 4 KiB pages uses one
per page. A test without Barrow (48 threads, 8 MiB files in two writes, fdatasync) isolated it:

| Writes | MB/s | CPU s/GB |
|---|---|---|
| Page cache | 1,696-2,143 | 2.0-3.4 |
| `O_DIRECT` | 1,029-1,135 | 0.22-0.29 |
| `O_DIRECT` after `fallocate` | 1,184-1,617 | 0.23-0.30 |
| `O_DIRECT` from huge pages | 2,239-2,814 | 0.09-0.15 |

So the buffer pool now uses huge pages. We did not try `fallocate` together with them.

`O_DIRECT` has a cost: a master that is read right after its upload comes from the device, at 2.1 to
2.5 GB/s here against 8.6 to 9.3 from the page cache. Masters are far larger than a node's memory,
so we accept that.

## io_uring against per-disk threads

A program without Barrow wrote 2.1 GB as 16 concurrent streams of 8 MiB files: create, write from
huge pages, fdatasync, close, rename. One thread submitted each operation and received its result,
either through a channel to a thread per stream or through one ring (`SINGLE_ISSUER`,
`DEFER_TASKRUN`). It had 16 cores of an AMD EPYC virtual machine with Linux 7.3 and a virtio disk,
which other work was using. CPU s/GB, with the ring's kernel workers, and (GB/s); three runs each:

| Target, write size | **Threads** | io_uring | io_uring with registered buffers |
|---|---|---|---|
| tmpfs, 1 MiB | 0.76-1.05 (8.6-12.0) | 0.58-0.93 (6.8-7.6) | 0.61-0.93 (5.9-7.5) |
| tmpfs, 4 MiB | 0.69-0.94 (9.2-14.1) | 0.67-0.84 (7.6-11.0) | 0.84-0.94 (8.7-9.8) |
| ext4, `O_DIRECT`, 1 MiB | 0.27-0.28 (2.3-2.7) | 0.26-0.36 (2.5-3.2) | 0.21-0.49 (2.0-2.8) |
| ext4, `O_DIRECT`, 4 MiB | 0.27-0.43 (2.5-3.0) | 0.16-0.42 (2.3-2.9) | 0.19-0.39 (2.4-2.8) |

On tmpfs the ring without registered buffers saved 0.02 to 0.17 s/GB against the run just before
it, and had 15 to 46% less throughput. With `O_DIRECT`, which real disks use, the runs vary more
than the variants. There is little to save: a GB takes only 700 to 1,400 operations, and the ring
passes those that block to kernel threads, of which it started about one per stream.

We kept the threads. They also let the simulation and the fault injector replace one synchronous
`FileSystem` trait. We did not try linked operations, `SQPOLL` or reads.

## A file system that someone else fills

Refusing shards below a reserve protects metadata only from our own writes. We filled 12 small tmpfs
mounts from outside: the next register commit failed with `ENOSPC`, the disks could not catch up
again, and reads and deletes answered 503. A ballast file that is released when space runs out would
be taken by the same writer. The database instead keeps 512 KiB allocated beyond its own end with
`FALLOC_FL_KEEP_SIZE`. With 0 bytes free, the same cluster then read, restarted and deleted.

## Mistakes

- The simulation found that a manifest's temporary file leaked if the disk also failed its removal.
  All temporary files now share one list of removals to retry.
- A failed fsync of the register database was remembered only until the disk was reopened, after
  which recovery could read pages from the cache that the device never got. Opening the database now
  drops its cached pages.

## I/O scheduling in 0.2.0

Each disk has its own threads, which start on demand: at most 16 for metadata and 48 for shards. A
disk that completes nothing for 10 s refuses new work instead of queueing it.

| Class | Weight | Order |
|---|---|---|
| Metadata | never waits for shards | arrival |
| Client writes | 28 | oldest shard first |
| Client reads | 28 | arrival |
| Repair | 4 | oldest shard first |
| Scrub | 1 | arrival |

Classes that have work share the disk's bytes by weight. Only a small window of shard transfers
(4 transfers or 4 MiB, whichever is more) is in the device's queue. A transfer that later ones have
overtaken leaves the window, so stragglers do not idle the disk. The window doubles while no
transfer finishes.

On a disk that forms groups, a writer collects up to 8 MiB, or 12 MiB if that completes the shard, before it writes. The shard of
a 64 MiB part is thus one extent on the device. The writers of a disk share 288 MiB for that. When it
is used up, a writer waits for the complete shards that are queued. If there are none, it writes its
share of another 64 MiB, or 256 KiB if that is more, and so do the writers of a quicker disk. A waiting writer reads nothing from its socket.
A shard of up to 2 MiB is always written at once. A disk accepts at most 4,096 writers.

A read that misses the page cache is submitted to the device as a whole, whatever the kernel's
read-ahead setting.
