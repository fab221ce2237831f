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
