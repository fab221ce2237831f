# The baseline

The tag `baseline` is commit `6ab7b2a4ed0393db974b103a4521377a96c30774`: the first at which the whole
main job, from multipart upload to verified read, was checked end to end. Later versions are measured
against it. Current figures are in [docs/performance](../docs/performance).

Against `baseline`, commit [`60302f1`](#60302f1-against-baseline) ingests 1.3 to 1.7 times and reads 1.3 to
1.9 times as fast where the CPU is the limit. On `degraded-peak` its goodput is 1% to 8% higher. **Its peak
RSS is higher on four of the five workloads compared**, by 14 to 192 MB a node. The later
[`0b04e9d`](#0b04e9d-against-baseline) gave similar ratios on the three workloads that were repeated.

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

## `60302f1` against `baseline`

Commit `60302f1a7ff4b8f6d706a5b14c26957b1561d90a`, with the method of the previous section but without
`straggle`, on a new virtual machine of the same type (32 AMD EPYC Zen 3 CPUs, family 25, model 1). MinIO's
runs for [docs/performance](../docs/performance/cpu.md) were interleaved with those of `60302f1`. No run was
discarded. In all 30 results, no master or object was failed, unfinished, corrupt, unreadable or unverified,
no request returned an error, and there was no TCP memory pressure.

| Profile | Metric | `baseline` runs | `60302f1` runs | `baseline` median | `60302f1` median | Ratio |
|---|---|---|---|---|---|---|
| `cpu` unsigned | Goodput, MB/s | 2,497 / 2,385 / 2,323 | 3,335 / 3,259 / 3,265 | 2,385 | 3,265 | 1.37 |
| | Read, MB/s | 5,620 / 5,470 / 5,343 | 9,581 / 9,597 / 9,345 | 5,470 | 9,581 | 1.75 |
| | Ingest CPU, s/GB | 4.69 / 4.93 / 5.04 | 3.51 / 3.58 / 3.54 | 4.93 | 3.54 | 0.72 |
| | Read CPU, s/GB | 2.10 / 2.16 / 2.19 | 1.23 / 1.22 / 1.26 | 2.16 | 1.23 | 0.57 |
| | Peak RSS, MB | 198 / 193 / 191 | 207 / 207 / 211 | 193 | 207 | **1.07** |
| `cpu` signed | Goodput, MB/s | 2,138 / 2,131 / 2,090 | 2,867 / 2,815 / 2,794 | 2,131 | 2,815 | 1.32 |
| | Read, MB/s | 5,304 / 6,147 / 6,568 | 9,818 / 9,569 / 9,370 | 6,147 | 9,569 | 1.56 |
| | Ingest CPU, s/GB | 5.45 / 5.53 / 5.65 | 4.02 / 4.15 / 4.15 | 5.53 | 4.15 | 0.75 |
| | Read CPU, s/GB | 2.22 / 1.92 / 1.78 | 1.20 / 1.23 / 1.26 | 1.92 | 1.23 | 0.64 |
| | Peak RSS, MB | 202 / 193 / 195 | 213 / 214 / 213 | 195 | 213 | **1.09** |
| `degraded-peak` | Goodput, MB/s | 363 / 358 / 382 | 387 / 387 / 386 | 363 | 387 | 1.07 |
| | Read, MB/s | 480 / 468 / 477 | 470 / 475 / 475 | 477 | 475 | 1.00 |
| | Ingest CPU, s/GB | 8.87 / 9.65 / 8.91 | 7.00 / 7.14 / 7.10 | 8.91 | 7.10 | 0.80 |
| | Read CPU, s/GB | 2.50 / 2.80 / 2.50 | 2.36 / 2.42 / 2.46 | 2.50 | 2.42 | 0.97 |
| | Part p50, ms | 13,390 / 13,192 / 13,075 | 13,270 / 13,304 / 13,074 | 13,192 | 13,270 | 1.01 |
| | Part p99, ms | 24,231 / 23,989 / 24,543 | 24,094 / 24,330 / 24,366 | 24,231 | 24,330 | 1.00 |
| | Complete p50, ms | 1,052 / 897 / 734 | 169 / 193 / 196 | 897 | 193 | 0.22 |
| | Complete p99, ms | 4,713 / 4,485 / 3,586 | 1,034 / 1,307 / 1,034 | 4,485 | 1,034 | 0.23 |
| | Peak RSS, MB | 304 / 294 / 287 | 476 / 486 / 512 | 294 | 486 | **1.65** |
| `small` 4 KiB | PUT/s | 2,011 / 1,880 / 1,901 | 3,011 / 2,882 / 3,038 | 1,901 | 3,011 | 1.58 |
| | GET/s | 7,989 / 6,955 / 7,089 | 13,646 / 12,209 / 13,468 | 7,089 | 13,468 | 1.90 |
| | Ingest CPU, s/GB | 1,413 / 1,515 / 1,492 | 938 / 973 / 933 | 1,492 | 938 | 0.63 |
| | Read CPU, s/GB | 359 / 407 / 401 | 217 / 235 / 218 | 401 | 218 | 0.54 |
| | Peak RSS, MB | 98 / 86 / 85 | 60 / 82 / 66 | 86 | 66 | 0.77 |
| `small` 1 MiB | PUT/s | 724 / 702 / 693 | 1,211 / 1,104 / 1,159 | 702 | 1,159 | 1.65 |
| | GET/s | 2,601 / 2,548 / 2,602 | 3,645 / 3,257 / 3,511 | 2,601 | 3,511 | 1.35 |
| | Ingest CPU, s/GB | 15.52 / 16.01 / 16.17 | 9.26 / 10.16 / 9.71 | 16.01 | 9.71 | 0.61 |
| | Read CPU, s/GB | 4.28 / 4.33 / 4.30 | 3.09 / 3.44 / 3.22 | 4.30 | 3.22 | 0.75 |
| | Peak RSS, MB | 71 / 69 / 71 | 107 / 109 / 119 | 71 | 109 | **1.54** |

`fea00d9` did not run here, so the comparisons with it are between ratios to `baseline` on two machines.

- **Multipart throughput shows no gain over `fea00d9`.** The `cpu` ingest ratios are 1.37 and 1.32, against
  1.49 and 1.33. All six rates lie within the ranges of `fea00d9`.
- **Small objects gained**, except for PUTs of 4 KiB (1.58 against 1.56). The ratio rose from 1.36 to 1.90 for
  GETs of 4 KiB, from 1.44 to 1.65 for PUTs of 1 MiB, and from 1.23 to 1.35 for GETs of 1 MiB.
- **Most of the RSS regression is gone on `cpu` and `small`.** It remains on `degraded-peak`, at 192 MB a node.
- **The goodput ratio of 1.07 on `degraded-peak` is uncertain.** Two runs of `baseline` were about 20 MB/s
  below its runs in the previous section, for an unknown reason. Against its best run, the gain is 1%.

## `0b04e9d` against `baseline`

This commit adds the last fixes to admission, isolation and disk health. The method is the same, on
another idle machine with 32 AMD EPYC CPUs. Every master of every run verified.

| Profile | Metric | `baseline` runs | `0b04e9d` runs | Ratio of medians |
|---|---|---|---|---|
| `cpu` unsigned | Goodput, MB/s | 2,471 / 2,611 / 2,344 | 3,588 / 3,593 / 3,630 | 1.45 |
| | Read, MB/s | 5,904 / 6,605 / 5,616 | 10,094 / 10,111 / 9,973 | 1.71 |
| | Peak RSS, MB | 188 / 210 / 197 | 213 / 212 / 213 | **1.08** |
| `cpu` signed | Goodput, MB/s | 2,132 / 2,255 / 2,158 | 3,059 / 3,185 / 3,022 | 1.42 |
| | Read, MB/s | 6,071 / 5,847 / 6,196 | 10,580 / 10,172 / 10,156 | 1.68 |
| | Peak RSS, MB | 215 / 207 / 198 | 211 / 213 / 216 | **1.03** |
| `degraded-peak` | Goodput, MB/s | 379 / 375 / 378 | 386 / 388 / 387 | 1.02 |
| | Read, MB/s | 474 / 465 / 468 | 481 / 465 / 473 | 1.01 |
| | Peak RSS, MB | 311 / 315 / 284 | 480 / 515 / 480 | **1.54** |
