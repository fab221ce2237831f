# The baseline

The tag `baseline` is commit `6ab7b2a4ed0393db974b103a4521377a96c30774`: the first at which the whole
main job, from multipart upload to verified read, was checked end to end. Later versions are measured
against it. Current figures are in [docs/performance](../docs/performance).

Against `baseline`, commit `fea00d9` ingests 1.3 to 1.6 times and reads 1.2 to 1.7 times as fast where
the CPU is the limit. On capped disks its goodput is the same or 3% higher. **Its peak RSS is higher on
every profile compared**, by 53 to 242 MB a node.

The [rig](../tools/rig/README.md) defines the profiles and fields. Every run has 12 CPUs for the servers,
4 for the load, 3 attempts per request and, unless noted, default admission. Peak RSS is the maximum
over the 12 nodes.

## `baseline` and MinIO

One run each, on a virtual machine with 32 AMD EPYC Zen 5 CPUs. Builds ran on it at the same time, so
the CPU-bound rows (`cpu`, `disk`, `small`) are approximate. MinIO is RELEASE.2025-01-20T14-49-07Z. The
goodput roofline from `healthy` to `overload` is 400 MB/s. Neither system returned a corrupt object.

| Profile | System | Goodput, MB/s | Read, MB/s | Masters verified / failed / unfinished | Ingest CPU, s/GB | Read CPU, s/GB | Peak RSS, MB |
|---|---|---|---|---|---|---|---|
| `healthy` | `baseline` | 389 | 586 | 36 / 0 / 0 | 8.2 | 2.8 | 220 |
| | MinIO | 321 | 518 | 36 / 0 / 0 | 22.5 | 10.4 | 874 |
| | MinIO, repeated | 391 | 518 | 36 / 0 / 0 | 17.6 | 8.1 | 997 |
| `straggle` | `baseline` | 370 | 574 | 36 / 0 / 0 | 8.3 | 2.8 | 214 |
| | MinIO | 301 | 521 | 36 / 0 / 0 | 21.4 | 10.4 | 964 |
| `trickle` | `baseline` | 388 | 521 | 36 / 0 / 0 | 8.0 | 2.9 | 231 |
| | MinIO | 0 | | 0 / 0 / 12 | 124.4 | | 591 |
| `degraded-peak` | `baseline` | 376 | 465 | 96 / 0 / 0 | 10.5 | 3.4 | 304 |
| | MinIO | 0 | | 0 / 0 / 96 | 443.5 | | 2,542 |
| `overload` 4x | `baseline` | 390 | 580 | 96 / 0 / 0 | 11.8 | 3.1 | 301 |
| | MinIO | 315 | 537 | 87 / 9 / 0 | 29.4 | 11.6 | 2,329 |
| `overload` 12x | `baseline` | 391 | 573 | 288 / 0 / 0 | 12.1 | 3.6 | 379 |
| | MinIO | 0 | | 0 / 1 / 287 | 11,595.5 | | 5,276 |
| | MinIO, 32 permits | 88 | 430 | 11 / 277 / 0 | 22.9 | 9.1 | 882 |
| `cpu` unsigned | `baseline` | 2,176 | 6,100 | 24 / 0 / 0 | 5.4 | 1.9 | 192 |
| | MinIO | 1,534 | 4,453 | 24 / 0 / 0 | 7.7 | 2.6 | 905 |
| `cpu` signed | `baseline` | 1,570 | 4,082 | 24 / 0 / 0 | 6.5 | 1.9 | 195 |
| | MinIO | 1,517 | 4,533 | 24 / 0 / 0 | 7.8 | 2.5 | 1,015 |
| `disk` | `baseline` | 789 | 2,897 | 12 / 0 / 0 | 5.6 | 2.2 | 379 |
| | MinIO | 1,141 | 2,318 | 12 / 0 / 0 | 7.6 | 3.3 | 868 |

| Profile | System | PUT/s | GET/s | Peak RSS, MB |
|---|---|---|---|---|
| `small` 4 KiB | `baseline` | 1,370 | 5,783 | 80 |
| | MinIO | 742 | 1,103 | 399 |
| `small` 1 MiB | `baseline` | 594 | 2,007 | 73 |
| | MinIO | 382 | 736 | 805 |

- MinIO's first `healthy` run used cold guest memory, where the first touch of each page faults in the
  host. It gave 321 MB/s, and 391 when repeated, so MinIO's other early figures may be low too.
- MinIO's `overload` 12x with default admission aborted the load generator once. In the run recorded, it
  exhausted the machine's process ids, and the kernel was under TCP memory pressure for 73 s. Separate
  machines might not fail in the same way.
- With 32 permits, MinIO refuses a request at once, so that row depends on the limit of 3 attempts.
- `baseline` ingested more slowly than MinIO on `disk`, and at the same rate on `healthy` and `cpu` signed.

## `fea00d9` against `baseline`

Commit `fea00d9b46fc796aff9396ded7cf6f8131ecee1d` and `baseline` ran alternately, `baseline` first, 3 times
each with seed 1. There was no warm-up run, and no run was discarded. The virtual machine was otherwise
idle, with 32 AMD EPYC Zen 3 CPUs (no AVX-512 or GFNI), 126 GiB and Linux 6.18. It is a different machine,
so these figures are not comparable with the tables above. About 64 GB were written to `/dev/shm` and
deleted beforehand, to fault in guest memory. Both commits used the same version of the rig. One run is:

```sh
cargo build --release
for profile in cpu degraded-peak straggle small; do
    BARROW_BIN=target/release/barrow tools/rig/run.py --system barrow --profile "$profile" --permits 0 \
        --load-arguments='--max-attempts 3' --server-cpus 0-11 --load-cpus 12-15
done
```

In all 36 results, no master or object was failed, unfinished, corrupt, unreadable or unverified, no
request returned an error, and there was no TCP memory pressure. `healthy`, `trickle`, `overload` and
`disk` were not part of this comparison.

Runs are listed in order. The ratio is the median of `fea00d9` over that of `baseline`. Regressions of
more than 2% are bold.

| Profile | Metric | `baseline` runs | `fea00d9` runs | `baseline` median | `fea00d9` median | Ratio |
|---|---|---|---|---|---|---|
| `cpu` unsigned | Goodput, MB/s | 2,272 / 2,234 / 2,334 | 3,791 / 3,380 / 3,037 | 2,272 | 3,380 | 1.49 |
| | Read, MB/s | 5,638 / 5,315 / 5,695 | 10,703 / 9,842 / 8,816 | 5,638 | 9,842 | 1.75 |
| | Ingest CPU, s/GB | 5.16 / 5.26 / 5.04 | 3.08 / 3.43 / 3.85 | 5.16 | 3.43 | 0.66 |
| | Read CPU, s/GB | 2.08 / 2.21 / 2.07 | 1.09 / 1.20 / 1.34 | 2.08 | 1.20 | 0.57 |
| | Peak RSS, MB | 195 / 194 / 205 | 263 / 278 / 251 | 195 | 263 | **1.35** |
| `cpu` signed | Goodput, MB/s | 2,171 / 1,996 / 2,194 | 2,886 / 2,993 / 2,611 | 2,171 | 2,886 | 1.33 |
| | Read, MB/s | 6,021 / 5,625 / 5,813 | 9,115 / 9,585 / 9,720 | 5,813 | 9,585 | 1.65 |
| | Ingest CPU, s/GB | 5.43 / 5.89 / 5.38 | 4.04 / 3.92 / 4.49 | 5.43 | 4.04 | 0.74 |
| | Read CPU, s/GB | 1.96 / 2.10 / 2.03 | 1.29 / 1.23 / 1.22 | 2.03 | 1.23 | 0.60 |
| | Peak RSS, MB | 197 / 196 / 196 | 294 / 249 / 245 | 196 | 249 | **1.27** |
| `degraded-peak` | Goodput, MB/s | 382 / 381 / 380 | 383 / 386 / 381 | 381 | 383 | 1.00 |
| | Read, MB/s | 474 / 468 / 476 | 482 / 476 / 479 | 474 | 479 | 1.01 |
| | Ingest CPU, s/GB | 9.32 / 9.44 / 9.25 | 6.75 / 7.20 / 7.37 | 9.32 | 7.20 | 0.77 |
| | Read CPU, s/GB | 2.71 / 2.78 / 2.73 | 2.31 / 2.44 / 2.54 | 2.73 | 2.44 | 0.89 |
| | Part p50, ms | 13,396 / 13,181 / 13,596 | 13,214 / 13,263 / 13,241 | 13,396 | 13,241 | 0.99 |
| | Part p99, ms | 25,234 / 24,535 / 24,492 | 24,346 / 24,767 / 25,033 | 24,535 | 24,767 | 1.01 |
| | Complete p50, ms | 461 / 734 / 331 | 192 / 210 / 329 | 461 | 210 | 0.46 |
| | Complete p99, ms | 4,271 / 4,005 / 4,111 | 508 / 1,165 / 2,436 | 4,111 | 1,165 | 0.28 |
| | Peak RSS, MB | 306 / 336 / 300 | 490 / 489 / 513 | 306 | 490 | **1.60** |
| `straggle` | Goodput, MB/s | 370 / 370 / 372 | 385 / 382 / 380 | 370 | 382 | 1.03 |
| | Read, MB/s | 556 / 581 / 569 | 572 / 580 / 578 | 569 | 578 | 1.02 |
| | Ingest CPU, s/GB | 7.70 / 7.31 / 7.61 | 6.02 / 6.11 / 6.10 | 7.61 | 6.10 | 0.80 |
| | Read CPU, s/GB | 2.44 / 2.34 / 2.39 | 1.99 / 2.07 / 2.07 | 2.39 | 2.07 | 0.87 |
| | Part p50, ms | 2,315 / 2,196 / 2,208 | 3,020 / 3,168 / 3,169 | 2,208 | 3,168 | **1.43** |
| | Part p99, ms | 4,028 / 4,026 / 4,035 | 4,065 / 4,043 / 4,111 | 4,028 | 4,065 | 1.01 |
| | Complete p50, ms | 2,460 / 2,476 / 2,331 | 320 / 372 / 351 | 2,460 | 351 | 0.14 |
| | Complete p99, ms | 3,856 / 4,103 / 4,380 | 1,438 / 1,352 / 1,343 | 4,103 | 1,352 | 0.33 |
| | Master p50, ms | 8,561 / 8,423 / 8,414 | 8,250 / 8,571 / 8,629 | 8,423 | 8,571 | 1.02 |
| | Master p99, ms | 12,085 / 12,120 / 12,043 | 11,310 / 10,804 / 10,719 | 12,085 | 10,804 | 0.89 |
| | Peak RSS, MB | 214 / 202 / 210 | 369 / 373 / 381 | 210 | 373 | **1.78** |
| `small` 4 KiB | PUT/s | 1,617 / 1,696 / 1,582 | 2,519 / 2,770 / 2,518 | 1,617 | 2,519 | 1.56 |
| | GET/s | 6,880 / 6,824 / 6,048 | 9,264 / 10,076 / 8,768 | 6,824 | 9,264 | 1.36 |
| | Ingest CPU, s/GB | 1,756 / 1,671 / 1,791 | 1,112 / 1,000 / 1,109 | 1,756 | 1,109 | 0.63 |
| | Read CPU, s/GB | 415 / 413 / 466 | 308 / 280 / 325 | 415 | 308 | 0.74 |
| | Peak RSS, MB | 81 / 76 / 79 | 233 / 207 / 234 | 79 | 233 | **2.95** |
| `small` 1 MiB | PUT/s | 684 / 667 / 636 | 959 / 1,054 / 905 | 667 | 959 | 1.44 |
| | GET/s | 2,508 / 2,373 / 2,260 | 2,909 / 3,180 / 2,733 | 2,373 | 2,909 | 1.23 |
| | Ingest CPU, s/GB | 16.38 / 16.80 / 17.58 | 11.68 / 10.61 / 12.37 | 16.80 | 11.68 | 0.70 |
| | Read CPU, s/GB | 4.45 / 4.68 / 4.93 | 3.87 / 3.51 / 4.06 | 4.68 | 3.87 | 0.83 |
| | Peak RSS, MB | 75 / 69 / 71 | 315 / 307 / 313 | 71 | 313 | **4.41** |

### Gains

- On `cpu` and `small`, the slowest run of `fea00d9` is faster than the fastest of `baseline`. The size of
  the gain is less certain: on `cpu` unsigned, the three pairs give 1.67, 1.51 and 1.30, and the cause of
  that decline is unknown. [cpu.md](cpu.md) and [small-objects.md](small-objects.md) give each change's
  own gain.
- On `degraded-peak`, `baseline` already reached 95% of the roofline. The goodput ranges overlap, so there
  is no measurable gain. The read rates overlap on both capped profiles.
- On `straggle`, goodput rose from 93% to 96% of the roofline, and the median Complete fell from 2.5 s to
  0.35 s. That matches the measured effect of [hedging a write that Complete waits for](stragglers.md#when-to-hedge).

### Regressions

- **Peak RSS** is 1.3 to 1.8 times as high with multipart uploads, and 2.9 to 4.4 times with small
  objects. The increase was not bisected. Reading whole shards out of the socket buffers cost about 55 MB
  on `degraded-peak` [by itself](stragglers.md#where-the-backlog-waits). mimalloc and the shard buffers
  from huge pages are other candidates, whose shares were not measured here.
- **The median part on `straggle`** takes 3.2 s instead of 2.2 s. The part p99 and the median master are
  within 2%. The likely cause is the closed-loop load: clients spend 2 s less in Complete, so more parts
  are queued at the same saturated disks.
