# CPU cost of the data path

## Problem

With fast disks, CPU time sets the cost of a site. The goals were 3 times MinIO's ingest and twice its reads on
the same 12 cores. The first working version only matched MinIO, at 6.8 CPU s/GB ingested and 2.4 s/GB read.
Current figures are in [docs/performance/cpu.md](../docs/performance/cpu.md). [cpu-0.5.0.md](cpu-0.5.0.md) has later work.

Unless noted, figures are single runs of the rig's `cpu` profile with 10 or 12 parts per master, on otherwise
idle Zen 3 virtual machines. Equal runs differ by about 5%. Each row compares runs on one machine.

## What worked

| Change | Evidence | Gain by itself |
|---|---|---|
| [Hashing in SIMD lanes](hashing.md) | MD5 cost 2 s/GB | Ingest 1,706 to 2,122 MB/s (busy Zen 5) |
| `splice` from the page cache to the socket | Copies in `pread` and `writev` were 38% of a read | Read 5,628 to 7,618 MB/s |
| Socket buffers that hold a whole 1 MiB reply | Several wake-ups per reply | Read 7,769 to 9,093 MB/s |
| CUBIC between nodes, on a host that defaults to BBR | Timer calls under `tcp_write_xmit` | Read 7,769 to 8,359 MB/s |
| CUBIC toward clients | The same | Read 7,769 to 9,162 MB/s; 9,601 with the previous two |
| Shard buffers from huge pages | Direct writes were limited by scatter segments | In a direct-write microbenchmark, 1,029-1,135 to 2,239-2,814 MB/s; none expected on tmpfs |
| mimalloc, without huge pages | `malloc` in the profile of small requests | 12% less CPU time per 4 KiB PUT; none on large parts |

- `sendfile` waits for the disk and the socket in one call, so either a stalled disk would block a network thread,
  or a slow peer a disk thread. Two `splice` calls through a pipe avoid both. With TLS the bytes are copied out of
  the pipe, and nothing is gained.
- Changing the congestion control after `connect` left the pacing timers in the profile. It must be set before.
- Only the reply direction has large socket buffers. Replies are bounded by what the reader asked for.

## What did not

| Attempt | Ingest, CPU s/GB | Other effect |
|---|---|---|
| Frames of 1 MiB instead of 256 KiB | 3.49 to 3.47 | RSS +77 MB |
| Frames of 64 KiB, extents of 256 KiB and short hash queues, to stay in cache | 3.73 to 3.73 | |
| Extents of 256 KiB alone | 3.76 to 3.61 | Hard disks need large extents |
| Write sockets of 1 MiB | 3.76 to 3.41; repeated, 3.50-3.70 to 3.60-3.70 | 4 times the socket memory |
| Waiting 50 ms before copying a lagging shard | 3.32-3.58 to 3.50-3.70 | |
| One waker per shard stream | 3.32-3.58 to 3.32-3.50 | |
| jemalloc with huge pages for all memory | 3.63 to 3.76 | RSS 194 to 415 MB |
| mimalloc with huge pages | 3.32-3.58 to 3.49-3.51 | RSS 200 to 340 MB; 17% less per 4 KiB PUT |
| One worker thread per node | 3.44 to 3.37 | Goodput -3%, because cores idle |
| `SCHED_BATCH` | 3.76 to 3.73 | |
| Thin LTO | 3.44 to 3.86 | Longer builds |

The main wrong guess was that a part could stay in the CPU cache from socket to disk. A node interleaves 16 parts
and 192 shard streams, and each hop waits in a socket buffer. No size of frame or extent changed the total.

Commit `61bf2c8` sent shards with `vmsplice`, and `3fbc35d` removes it. It gained 7 to 11% of ingest, in 2.3 times
the memory. The kernel still refers to a buffer after a cancelled request has freed it, so without acknowledgements
a disk could commit wrong bytes. It does not work with TLS either.

## Changes at the level of the noise

Each row adds one commit to the row above. The builds ran in rotation on Zen 5, and cells are the median (range).
Ingest had 3 runs on 12 CPUs of a busy machine, and small objects 4 runs on 6 CPUs of two idle ones.

| Commit | Change | Ingest, CPU s/GB | Its RSS, MB | 4 KiB PUT/s | Its RSS, MB |
|---|---|---|---|---|---|
| `893aeab` | Reference | 3.93 (3.74-4.13) | 282 | 1,193 (1,050-1,628) | 156 |
| `747bacf` | Poll only the shard streams that were woken | 3.75 (3.47-4.03) | 283 | 1,134 (1,075-1,430) | 160 |
| `6e07338` | Keep Reed-Solomon off the scalar path | 3.78 (3.72-3.93) | 277 | 1,266 (1,032-1,499) | 180 |
| `9e1130a` | [Wake one disk thread at a time](small-objects.md#disk-threads) | 3.63 (3.51-3.78) | **232** | 1,344 (1,232-1,608) | **52** |
| `253932f` | Allocate each encoded message once | 3.81 (3.79-3.85) | 227 | 1,413 (1,240-1,632) | 55 |
| `689b843` | Less work per register checkpoint | 3.77 (3.57-3.85) | 231 | 1,360 (1,291-1,577) | 61 |
| `4e721b4` | Start a hash batch by its lanes | 3.74 (3.51-3.82) | 223 | 1,390 (1,266-1,733) | 56 |

Only the memory gain exceeds the variation between runs. On an idle Zen 3 machine, the six together left multipart
throughput unchanged. On `disk`, the last one took 4.37 (4.31-4.60) s/GB against 4.48 (4.28-4.60).

## Kernels and settings, second round

CPU s/GB with 8 parts per master on idle Zen 3 machines, as the median (range) of 3 runs in rotation, or by stage from
one `perf record`. [tls.md](tls.md) has the encrypted path.

| Change by itself | Ingest | Read | Kept |
|---|---|---|---|
| CRC-64 with 256-bit VPCLMULQDQ; `crc-fast` has only 128 and 512 | Its stage 0.30 to 0.18 | 0.10 to 0.05 | Yes |
| MD5 in two AVX2 vectors, 16 lanes | Its stage 0.28 to 0.22 | | Yes |
| Both together | 3.28 (3.26-3.51) to 3.20 (3.13-3.38) | 1.14 to 1.16 | |
| Shard sockets of 1 MiB | 3.20 to 3.09 (3.02-3.40) | | No |
| Client sockets of 1 MiB | 3.20 to 3.16 (3.01-3.57) | | No |
| mimalloc never returns memory | 3.20 to 3.15 (2.99-3.18) | | No |
| Frames of 512 KiB | 3.53 (3.49-3.77) to 3.59 (3.59-3.64) | | No |
| Frames of 64 KiB and extents of 256 KiB | 3.53 to 3.53 (3.50-3.71) | | No |
| One worker thread per node | 3.53 to 3.48 (3.37-3.57) | 1.17 to 1.23 | No |

- The MD5 pair hashes 3.9 instead of 2.2 GB/s in a microbenchmark on Zen 5. With SHA-256 it spills registers and fell
  from 1.2 to 0.73 GB/s, so signed payloads run two passes of 8 lanes.
- Reed-Solomon is 0.09 s/GB, and the library already uses 256-bit GFNI. A 512-bit kernel passed the codec's tests,
  but the idle machines lack GFNI, so it was not timed and not kept. It could gain 2% at most.
- A disk's verification of received blocks is half of the checksum stage: 0.09 s/GB, or 3% of plaintext ingest.
- The [read of the revoked keys](revocation.md) costs 0.2 ms per request, which is 0.003 s/GB with parts of 64 MiB.
- The 0.5 s/GB of tasks and allocation has no peak. Apart from the allocator, no function reaches 0.01 s/GB.

## Considered and not built

- **`splice` from the socket into the file.** A microbenchmark gave 0.82 s/GB against 0.84 for `recv` and `write`.
  On a real disk, direct I/O already has no second copy.
- **`MSG_ZEROCOPY`** copies on loopback, so its gain could not be measured here. It does not work with TLS.
- **io_uring.** The hand-off to disk threads (`futex`) is 2.5% of the profile, which bounds the gain.
  [disk-io.md](disk-io.md#io_uring-against-per-disk-threads) has a microbenchmark.
- **`mmap` for reads** would avoid the LRU lock that the first read of a tmpfs page takes (9% of a read). It would
  help only tmpfs, and a page fault on a stalled disk would block a network thread.

## Measuring on virtual machines

The first touch of a guest page faults in the host. The first run on a new machine cost 7.8 to 8.9 s/GB, and the
second 3.4 to 3.7. A guest that returns free pages to its host pays this in every run: there it was 18% to 37% of
the servers' CPU time. It is a cost per byte stored, so it lowers every ratio between two systems.

## A ratio of 3 that we do not claim

The payload modes were first timed on a shared Zen 5 virtual machine, 3 times alternately. Barrow's
medians were 2,554 to 3,210 MB/s and MinIO's 861 to 1,008, which gives 3.0 to 3.3 times. That is half
of MinIO's rate on the idle machines, and we did not find the cause. The
[documented figures](#payload-modes-and-part-sizes) are from an idle one.

## Figures of 0.1.0, and the roofline

```sh
export BARROW_BIN=target/release/barrow MINIO_BIN=path/to/minio
tools/rig/run.py --system barrow --profile cpu --server-cpus 0-11 --load-cpus 16-31 \
    --load-arguments='--max-attempts 3'               # or --system minio, or --profile disk
tools/rig/run.py --system barrow --profile cpu --variant signed \
    --load-arguments='--max-attempts 3 --clients 1 --parts-in-flight 16 --parts 96'
tools/rig/workloads.py --system barrow --profile cpu  # payload modes, ranges, 4 dead nodes
cargo bench -p barrow-hashing -p barrow-erasure       # single stages
fio --name=write --directory=DIR --rw=write --bs=4M --direct=1 --numjobs=24 --size=864M --group_reporting
```

The first table, the payload modes, part sizes and ranges use 16 CPUs for the load, and the other workloads 4.

### Other workloads

Commit 60302f1, on an otherwise idle virtual machine with 32 AMD EPYC Zen 3 CPUs (family 25, model 1; AVX2) and
Linux 6.18. 64 GB of its memory were written once beforehand, because the first touch of a page faults in the host.
No master was failed, unfinished, corrupt, unreadable or unverified in any run. Rates are in MB/s.

| Workload | Barrow | MinIO | Ratio | Goal |
|---|---|---|---|---|
| `cpu` ingest, signed | 2,815 (2,794-2,867) | 1,993 (1,948-2,037) | 1.41 | 2.25, missed |
| `cpu` peak RSS of a node, signed, MB | 213 (213-214) | 925 (921-955) | 0.23 | 0.5, met |
| `cpu` read, after signed ingest | 9,569 (9,370-9,818) | 6,128 (5,693-6,192) | 1.56 | 2, missed |
| `cpu` read, 4 nodes and their disks dead | 8,640 (8,368-8,768) | | 90% of healthy | 80%, met |
| One client, 16 parts in flight | 2,308 (2,225-2,503) | 1,761 (1,760-1,784) | 1.31 | 1, met |
| One GET | 2,959 (2,879-3,326) | 1,067 (1,050-1,131) | 2.77 | 1, met |
| 40 readers of 8 MiB ranges (an earlier commit, on another Zen 3 machine with 32 CPUs) | 8,261 (8,221-8,651) | 2,693 (2,280-2,846) | 3.07 | |
| `disk` ingest | 941 (560-1,092) | 570 (440-625) | 1.65 | 1, met |
| `disk` read | 2,851 (2,274-2,851) | 2,795 (2,245-2,885) | 1.02 | |
| `disk` peak RSS of a node, MB | 384 (368-385) | 858 (854-860) | 0.45 | |

| Server CPU seconds per GB | Barrow | MinIO | Ratio | Goal |
|---|---|---|---|---|
| `cpu` ingest, signed | 4.15 (4.02-4.15) | 5.87 (5.74-6.10) | 0.71 | |
| `cpu` read, after signed ingest | 1.23 (1.20-1.26) | 1.87 (1.84-2.01) | 0.66 | |
| `disk` ingest | 3.58 (3.58-3.93) | 6.28 (6.21-7.46) | 0.57 | 0.33, missed |

The virtual disk is shared with other tenants and erratic: the ingest ranges overlap, although Barrow was faster in
each pair of runs. When disks are the bottleneck, few parts move at once, so MD5 runs mostly without SIMD lanes.

The goal of 90% of the device's limit is **not demonstrated**. `fio` wrote 862 MB/s (781-881) with 24 jobs of direct
4 MiB writes, which corresponds to a goodput of 575 MB/s. Barrow's median is 164% of that, so `fio` did not find the
limit. On another Zen 3 machine, where `fio` wrote 1,473 MB/s (1,462-1,628), an earlier commit reached 85%, a miss.

### Payload modes and part sizes

Ingest of commit 18fa244 in MB/s, on another machine of the same type. Every master verified. The payload modes are
from `workloads.py`, and the part sizes from `run.py`, as in `--load-arguments='--part-size 8MiB --parts 64'`.

| Workload | Barrow | MinIO | Ratio |
|---|---|---|---|
| `unsigned` | 3,410 (3,323-3,532) | 1,997 (1,961-2,031) | 1.71 |
| `unsigned-trailer` | 3,324 (3,264-3,367) | 1,878 (1,842-1,902) | 1.77 |
| `signed` | 2,533 (2,475-2,578) | 1,729 (1,697-1,749) | 1.47 |
| `signed-chunks` | 2,862 (2,845-2,894) | 1,724 (1,625-1,749) | 1.66 |
| `signed-trailer` | 2,826 (2,621-2,887) | 1,715 (1,606-1,729) | 1.65 |
| Unsigned parts of 5 MiB | 2,974 (2,717-3,007) | 1,210 (1,111-1,220) | 2.46 |
| Unsigned parts of 8 MiB | 3,058 (3,040-3,173) | 1,441 (1,380-1,525) | 2.12 |
| Unsigned parts of 64 MiB | 3,569 (3,538-3,683) | 2,153 (2,015-2,176) | 1.66 |

### Roofline

CPU seconds per GB of unsigned ingest on Zen 3. The kernel's floor is the time of the bare system calls, with one
256 KiB buffer per thread that stays in cache. The measured column is from `perf record -g` during a `cpu` run.
The floors were measured on another Zen 3 virtual machine.

| Stage | Bytes per byte | Floor | Measured |
|---|---|---|---|
| TCP: receive the body, send and receive the shards | 1 + 2 x 1.375 | 0.39 | 1.20 |
| Write to tmpfs | 1.5 | 0.80 | 0.82 |
| MD5, 16 lanes | 1 | as measured | 0.23 |
| Reed-Solomon | 1.5 | as measured | 0.09 |
| Block checksums: computed, and verified by the disk | 2 x 1.5 | as measured | 0.18 |
| Tasks, allocation, thread hand-offs, page faults | | 0 | 0.56 |
| Total | | 1.69 | 3.08 |

Ingest runs at 55% of this roofline, and the goal allows 2.2 s/GB. The largest gap is TCP: with 192 parts in flight,
its copies run from memory instead of from the cache.

Of a read's 1.07 s/GB, 35% is sending the response, 25% splicing the shards, 18% receiving them and 5% verifying them.
