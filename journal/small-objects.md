# Small objects

The target is twice MinIO's rate on the rig's `small` profile. The first version met it for GET only.
One run each on 12 vCPUs:

| `baseline` | PUT/s | MinIO | CPU ms per PUT | GET/s | MinIO |
|---|---|---|---|---|---|
| 4 KiB | 1,355 | 778 | 8.3 | 5,494 | 1,114 |
| 1 MiB | 468 | 376 | 24.3 | 1,620 | 746 |

## Where the time goes

The bytes of a 1 MiB PUT need about 4 ms: MD5, three copies and the codec. The rest is fixed cost. A
PUT makes 4 rounds to 12 disks (prepare, accept, bucket read, accept), and 6 if it is sharded. A GET
of 4 KiB is one round and costs 1.8 ms, so a round trip with its hand-over to a disk thread costs about
0.13 ms on this virtual machine, and 72 of them cost 9 ms. The profile was flat. Its largest groups
were thread wake-ups, socket writes, the C allocator and redb commits.

## What was tried

On a machine of 8 vCPUs whose speed varies by about 15%, in alternating runs. Each row is one change
against its reference, as the median (range) of PUTs per second.

| Change | Runs | 4 KiB | 1 MiB | Kept |
|---|---|---|---|---|
| Before the next row | 3 | 1,004 (948-1,200) | 392 (320-414) | |
| Write-ahead log and read cache before redb ([metadata](metadata.md)) | 3 | 1,420 (1,283-1,763) | 361 (305-463) | yes |
| Reference for the next 4 rows: shared and overlapped bucket reads | 5 | 1,403 (1,311-1,574) | 340 (324-426) | |
| Without sharing one bucket read among concurrent writers | 5 | 1,376 (1,279-1,656) | 371 (348-428) | sharing removed |
| Without overlapping the bucket read and the manifest | 5 | same code | 367 (345-434) | overlap kept |
| `SCHED_BATCH` for disk threads | 5 | 1,548 (1,336-1,861) | 404 (371-501) | |
| `SCHED_BATCH` for all threads | 5 | 1,576 (1,512-1,878) | 442 (386-496) | yes |
| Reference for the next 4 rows, which also replaces the C allocator | 4 | 1,191 (1,131-1,282) | 332 (318-351) | |
| Repair does not re-read each changed register (upper bound: no checks at all) | 4 | 1,328 (1,277-1,352) | | as a check in memory |
| Yield before each socket write, to batch messages | 4 | 1,251 (1,199-1,414) | 362 (348-367) | no |
| redb cache of 16 MiB instead of 2 | 4 | 1,228 (1,148-1,416) | | no |
| Checkpoints 4 times as large | 4 | 1,354 (1,183-1,428) | | no |

The machine was slower during the last series, so rows compare only within a series.

- **Sharing bucket reads gained nothing.** A shared read must start after each sharer has arrived, and
  with 8 requests per gateway, few wait at the same step.
- **The overlap gains no throughput.** It removes one round trip from the latency and adds no code.
- **The scheduling policy was the surprise.** By default a woken thread pre-empts the one that woke
  it, so busy CPUs switch threads for every message and every disk job. GETs gained 14 and 21% too.
  The `cpu` profile did not change (1,208 to 1,254 MB/s against 1,196 and 1,287), since large
  transfers wake few threads per byte.
- **Yielding** lowered GETs of 1 MiB in all 4 pairs of runs, by 2 to 16%, and the gain for PUTs did not
  show on the larger machine. **Larger checkpoints** would stall a hard disk's writes 4 times as long.
- **The baseline depends on the machine.** On the 8-vCPU machine MinIO managed only 131 to 175 PUTs of
  1 MiB a second, and even `baseline` was 2.6 times as fast. The documented ratios are from the
  machine where MinIO does best.

## Disk threads

Tokio's blocking pool woke a thread for each job and rotated through all of them, and each thread kept
its own mimalloc heap. A disk's own pool wakes one thread at a time, the most recently used first.
With 4 KiB objects, that cut a node's peak RSS from 180 to 52 MB. The gain in PUTs per second was
[within the noise](cpu.md#changes-at-the-level-of-the-noise).

## Not built

- **Skipping the prepare round for a new key** (Fast Paxos). Its quorums must overlap more than
  classic ones do, which would use up the margin that masks state loss on 4 disks.
- **Sending the manifest with the last frame of a PutObject** would save one round of 6, about 10%. It
  needs a second way of becoming a holder, and masters gain nothing from it.

## Figures of 0.1.0

Both systems run 12 nodes with one tmpfs disk each, 8+4, with default settings. MinIO is
RELEASE.2025-01-20T14-49-07Z. Every read and listing is verified.

### Small objects

```sh
BARROW_BIN=target/release/barrow tools/rig/run.py --system barrow --profile small \
    --load-arguments='--max-attempts 3' --server-cpus 0-11 --load-cpus 12-15
```

96 clients write and read 28,800 objects of 4 KiB, or 9,600 of 1 MiB. The servers share 12 vCPUs of an
otherwise idle AMD EPYC Zen 3 virtual machine, and the clients have 4 others. Figures are the median and
range of 3 alternating runs, with Barrow at commit 60302f1. No object was failed, corrupt or unverified.

| Metric | Barrow | MinIO | Ratio |
|---|---|---|---|
| PUT/s, 4 KiB | 3,011 (2,882-3,038) | 1,111 (1,084-1,162) | 2.71 |
| GET/s, 4 KiB | 13,468 (12,209-13,646) | 1,896 (1,773-1,924) | 7.10 |
| PUT/s, 1 MiB | 1,159 (1,104-1,211) | 474 (473-497) | 2.44 |
| GET/s, 1 MiB | 3,511 (3,257-3,645) | 1,060 (968-1,121) | 3.31 |
| Peak RSS of a node with 4 KiB, MB | 66 (60-82) | 407 (403-420) | 0.16 |
| Peak RSS of a node with 1 MiB, MB | 109 (107-119) | 896 (759-956) | 0.12 |

CPU limits these rates. On hard disks, fsyncs do: a small PUT waits for three register writes in
sequence, and one above 12 KiB also for its shard file and manifest.

### Many parts and many keys

```sh
barrow bench metadata --config cluster.toml --parts 100,1000
```

Servers and client share one AMD EPYC virtual machine of 8 vCPUs, whose speed varies by about 15%.
One run each, not alternated. Writes and deletes use 96 connections.

| Step | Barrow | MinIO |
|---|---|---|
| Complete 100 parts of 5 MiB | 8 ms | 36 ms |
| Complete 1,000 parts | 31 ms | 404 ms |
| Complete 10,000 parts (`--parts 10000 --part-size 16KiB`) | 165-178 ms (3 runs) | not run |
| ListParts, 1,000 parts | 18 ms | 220 ms |
| ListParts, 10,000 parts in 10 pages | 685-779 ms (3 runs) | not run |
| List 100,000 keys | 1.9 s | 7.9 s |
| List their 100 common prefixes | 7 ms | 104 ms |
| Put 100,000 keys | 70 s | 157 s |
| Delete 100,000 keys | 40 s | 173 s |
| Put one key 1,000 times | 3.6 s | 8.5 s |
| Delete the empty bucket | 21 ms | 21 ms |

Parts of 16 KiB need `s3.min_part_size = "1KiB"`. Each page of ListParts reads the whole inventory of
its upload.

### Listing and the number of sets

Every page consults every disk, with one call per node. Here all disks share the same 8 vCPUs, so the
times show the total work, which a real cluster spreads over its nodes.

| Cluster | Page of 1,000 keys | 100 common prefixes | DeleteBucket |
|---|---|---|---|
| 12 disks, 1 set | 19 ms | 7 ms | 21 ms |
| 5,760 disks on 48 nodes, 480 sets (`--keys 20000`) | 182 ms | 399 ms | 816 ms |
