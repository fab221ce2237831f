# Twice MinIO's speed: a second attempt

## Problem

The goals were twice MinIO's ingest and reads on the same cores, with and without TLS, and 3.4 times the rate from a
gateway with 16 CPUs instead of 4. **None is met.** [docs/performance](../docs/performance/cpu.md) has the figures. They
are from a build that still had the two commits of [the last table](#not-kept) that were later removed.

"Zen 3" is an idle virtual machine with the full `cpu` and `tls` profiles, where equal runs differ by up to 8%. "Zen 5" is
a busy one with 6.4 GB per run, where they differ by 20%. Small gains are therefore taken from `perf record -g`, by stage.

## What had been lost since 0.4.0

- **The default CRC64NVME costs nothing**, because every body already had that CRC.
- **The first version of hints** retained all 12 shards whenever disks seemed busy, and a queue for the CPUs looks the
  same. A node's RSS rose from 250 to 570-620 MB. On Zen 5, ingest took 4.7-5.4 s/GB against 3.7-4.6, with 0.8 s/GB of page
  faults. On Zen 3, whose memory had been touched before, it took 3.69 against 3.64. [The later design](handoff.md) is back at 260 MB.
- **Ingest no longer keeps the CPUs busy:** 9.2 to 9.9 of 12 in 8 runs, against 11.0 to 11.3 for 0.4.0. Without the
  changes below it was 9.5 with TLS and 11.0 without, in one run each. That costs 12 to 14% of the rate of a run of 10 s.
  The time is lost at the start. With 96 parts of 24 MiB on the busy machine, a new cluster acknowledged under 0.2 GB in its first
  3 s and all 2.4 GB within 2 s more, in 2 of 2 runs; 0.4.0 had finished after 2.5 s. By reading, a new disk assumes one shard per
  second, so the set's queue grants about 5 parts. It hears of the real rate only from a later Open, which its own estimate
  delays by up to `PROBE_INTERVAL`. A report after a part's commit would end the pause. **That is not built.**

## Where the time goes

CPU s/GB on Zen 3, one profile each. The goal is half of MinIO's median.

| Stage | Ingest | With TLS | Read | With TLS |
|---|---|---|---|---|
| TCP: send, receive and softirq | 1.27 | 1.13 | 0.68 | 0.80 |
| tmpfs and pipes | 0.82 | 0.78 | 0.18 | 0.28 |
| CRCs: 6 passes, 4.5 with TLS, 2 in a read | 0.38 | 0.28 | 0.13 | 0.13 |
| MD5 | 0.36 | 0.39 | | |
| Reed-Solomon | 0.10 | 0.09 | | |
| AES-GCM | | 0.58 | | 0.50 |
| **Sum of these** | **2.93** | **3.25** | **0.99** | **1.71** |
| Copies in user space | 0.03 | 0.21 | | 0.20 |
| Tasks, allocation, page faults, other system calls | 0.72 | 0.85 | 0.19 | 0.27 |
| Total | 3.68 | 4.31 | 1.18 | 2.18 |
| Goal | 2.69 | 3.81 | 1.00 | 1.65 |

Three goals are at or below the sum of the first six rows, so no saving in tasks reaches them. TLS ingest could, if the
last row shrank by 60%. That row is flat: no function has more than 0.05 s/GB. With 0.4.0, a frame already arrives
in one `recv` and leaves in one `writev`, so there are few spurious events to remove.

MD5 would take 0.26 with full lanes. A batch advances all bodies equally, so the fastest body sets the number of batches.

## Kept

| Change by itself | Without | With |
|---|---|---|
| AES-GCM from `aws-lc-rs` on CPUs with AVX-512. Zen 5, its stage, 2 runs each | Ingest 0.60-0.65, read 0.50-0.53 | 0.40-0.43, and 0.05 more for copies; 0.27-0.29 |
| A read computes a shard's CRC-32C as the shard arrives. Stage of all CRCs | Zen 5 0.09-0.11; Zen 3 0.14 | 0.06-0.07; 0.13 |
| MD5 of two bodies, interleaved in general-purpose registers. Zen 5, the kernel alone, 3 runs | 1.31-1.36 | 0.65-0.74 |
| A lone body's MD5 runs on another thread. Zen 3, median of 9 requests, one run | PutObject of 100 MB 362 ms, of 12 MB 51; CopyObject of 100 MB 261 | 232, 39; 170 |

- `aws-lc-rs` still has no VAES kernel for AVX2, so Zen 3 keeps `ring`. The price is a second library and about 100 CPU seconds
  of a first build. With cached records of 16 KiB, it took 0.07-0.10 s/GB, `graviola` 0.10 and `ring` 0.14-0.22. Encrypting out of place
  changed that by less than the noise, so the copy stays.
- Three interleaved messages took 0.8 s/GB and four 0.8 to 1.0, when two took 0.8 to 0.9. Their state no longer fits in the registers.
- The last row came from `tools/rig/operations.py`. A single large PutObject was the worst case beside MinIO, because one task
  received, hashed and encoded in turn. The two builds also differ in the other rows, which do not affect a lone plaintext upload.
  Small requests were about 10% slower in that run, also those that have no body, so that is taken for noise.

## Not kept

Zen 3, one run each. The reference took 3.56-3.79 s/GB for ingest and 1.15-1.26 for reads in 5 runs.

| Attempt | Result |
|---|---|
| Poll only the reply streams that were woken | Ingest 3.79 |
| Yield before an MD5 batch that is not full, once or 4 times | 3.64; the stage stayed at 0.40 |
| Huge pages for the heap; never returning memory | 3.59; 3.58 |
| Frames of 512 KiB; shard sockets of 1 MiB; client sockets of 1 MiB | 3.83; 3.51; 3.48 |
| Extents of at least 1 MiB; of at most 256 KiB | 3.75; 3.42, but direct I/O needs larger ones |
| Frames, sockets and extents of 1 MiB together | 3.38, in twice the memory |
| Read windows of 2, 4 and 16 MiB instead of 8 | Read 1.41, 1.36 and 1.17 |
| One window in flight instead of two; `pread` instead of pipes | 1.22; 1.78 |
| The commit "Send a shard frame in one TLS batch, and prefetch the next record" | TLS sends 0.45 to 0.46, copies 0.19 to 0.20 |
| The commit "End a shard read in the packets of its payload" | Softirq 0.15 to 0.14; with TLS 0.15 to 0.18 |

**Wrong guess:** to cancel the noise of the busy machine, four variants ran at once on the same CPUs. That promised 18% from the first
two rows and 25% from large frames. But only the reference ran under `perf`, and 48 processes on 12 CPUs have colder caches, which
overstates the cost of each event. The idle machine confirmed neither.

Sending without a copy is the largest removable cost, at an estimated 0.2 s per GB sent. It was not built. `MSG_ZEROCOPY` copies on
loopback, so it needs two machines to measure. With `vmsplice`, a local peer such as HAProxy still refers to the pages after TCP has
acknowledged them, so reusing a buffer could give a client wrong bytes.

## One gateway

Zen 3 with TLS, 64 parts of 64 MiB in flight, one run each.

| The gateway's CPUs | 2 | 4 | 4, beside another cluster on 12 | 8 | 16 | 16, with 64 permits |
|---|---|---|---|---|---|---|
| Ingest, MB/s | 893 | 1,622 | 1,367 | 2,444 | 3,094 | 3,308 |
| CPUs that it used | 1.8 | 3.5 | 3.5 | 6.3 | 10.3 | 11.9 |
| Its CPU s/GB | 2.0 | 2.2 | 2.6 | 2.6 | 3.3 | 3.6 |
| The load generator's CPU s/GB | 0.8 | 0.9 | 1.0 | 1.1 | 1.3 | 1.4 |

0.4.0 had 1,970 MB/s with 4 CPUs and 3,841 with 16, in longer runs. The load generator shares no code with the node, and its cost rises by
37% from 4 to 16 CPUs, where the gateway's rises by 54%. So most of the loss is the machine's: its virtual CPUs share cores, caches
or memory bandwidth. The other nodes and the load take 3.5 s/GB, so their 16 CPUs carry at most 4.6 GB/s, and the goal needs 5.5.
A profile of 8 CPUs on Zen 5 showed no contended lock (`futex` 0.04 of 2.29 s/GB), and MD5 at 0.22. Only a gateway on a machine of its
own can show whether the rest is a limit of the node.

## A third measurement

Zen 5, with 6 CPUs for the nodes and 13 GB per run, while the machine's other CPUs were busy. The builds ran in rotation, after the queue's pause at the start was fixed.

| Ingest | MB/s | CPU s/GB | Peak RSS, MB |
|---|---|---|---|
| 0.4.0 | 1,667, 1,918, 1,873 | 3.38, 3.02, 2.98 | 226, 231, 221 |
| This release | 1,556, 1,761, 1,796 | 3.54, 3.32, 3.24 | 477, 388, 355 |
| With the commit "Admit as many parts to fast disks as their rate allows" | 1,593, 1,660, 1,666 | 3.60, 3.39, 3.34 | 815, 328, 640 |
| MinIO | 1,209, 1,162, 1,216 | 4.83, 5.02, 4.81 | 828, 828, 833 |

So ingest **is slower than in 0.4.0**, by 4 to 8% in each rotation, and that is not undone. The CPUs are as busy as before, so it is a cost per byte.

**Wrong guess:** that the set's queue causes it. A disk counts as 128 MiB/s at most, so a set runs 72 parts, and each of 12 gateways had only 5 or 6 bodies for the 16 lanes of MD5.
One profile gave 0.53 s/GB for MD5 against 0.34. But three more gave 0.37 to 0.43 against 0.33 to 0.38, and admitting more parts gained nothing. A later commit removes that change.

## The cause of the regression

One profile of each release on Zen 5, in CPU s/GB. Only page faults differ by more than the noise.

| Ingest | tmpfs | TCP | MD5 | CRCs | Page faults | Tasks, codec, other | Total |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 1.08 | 0.92 | 0.45 | 0.21 | **0.19** | 0.72 | 3.57 |
| 8899e1fd | 1.05 | 0.91 | 0.43 | 0.21 | **0.31** | 0.72 | 3.63 |

In 0.4.0 they end after the first second. In the later build they continued, mostly in copies of frames. Temporary counters showed up to 140 skipped shards and 40 wholly retained parts
in a run of 192 parts, and the run with those 40 spent 0.51 s/GB on faults.

**The write meter counted a shard only at its commit.** A fast disk interleaves 72 shards, so it committed nothing for seconds and then all of them. Its rate fell and rose by chance, and gateways
judged it lagging. With three such disks, a part retains all its shards. A disk that does not seek now counts each extent when it is written.

Debug builds with those counters, in rotation on the busy machine. Runs that the rig aborted, when the machine ran out of memory, are missing.

| Median (range) | Runs | MB/s | CPU s/GB | Retained parts | Batches of MD5 |
|---|---|---|---|---|---|
| Before | 4 | 1,492 (1,455-1,556) | 3.65 (3.53-3.73) | 8 (0-11) | 9,390 |
| **Extents count** | 5 | 1,652 (1,571-1,762) | 3.40 (3.21-3.59) | 1 (0-2) | 8,090 |
| And a batch of MD5 awaits only the bodies that have started | 5 | 1,523 (1,117-1,670) | 3.68 (3.37-4.33) | 3 (1-11) | 8,080 |
| And a body yields after each chunk | 4 | 1,560 (1,338-1,747) | 3.54 (3.34-3.71) | 1.5 (0-4) | 8,380 |
| And a disk counts as up to 512 MiB/s | 3 | 1,557 (1,421-1,626) | 3.50 (3.36-3.61) | 8 (2-12) | 8,380 |

Only the first change is kept. With disks of 8 MB/s, one of 1 MB/s and parts of 32 MiB, ingest was 64.6 MB/s with it and 63.4 without, in one run each.

Single runs before that change, beside references of 3.55 and 3.74 s/GB in the profile. None is outside the variation of page faults, which was 0.11 to 0.51:

| Attempt | CPU s/GB |
|---|---|
| A part waits 200 ms for its last streams before it copies their frames | 3.39 |
| A body yields after each chunk; with that wait too, and a batch that awaits fewer lanes | 3.38; 3.31 |
| A part leaves 2 frames uncopied, and the pool keeps 512 MiB | 3.39 |
| Frames, sockets and extents of 1 MiB, with that wait and that pool | 3.43 |
| That wait, with extents of 256 KiB; with send buffers of 1 MiB | 3.56; 3.55 |
| Disk threads pre-empt the others; also with a higher priority. Debug build, whose reference took 3.82 | 3.92; 3.76 |

**Wrong guess:** that MD5's lanes stay empty because one body runs ahead. A batch has 6.3 of its 16 lanes filled, and its gateway has only 6.9 bodies, because 12 gateways share the at most 128 parts
of one set. Full lanes would save 0.25 s/GB, but only a site with more sets than that gives each gateway 16 bodies.

### What remains of it

In three traced runs, all parts that skipped a disk began in one interval of 0.2 s at the start. The first such disk of each still reported its *assumed* rate of one shard per second, while most others had measured theirs.
That makes 15 to 56 hints, once after the nodes start, and a Complete of that time waits for them. A report does not say that its rate is assumed, and adding that would change a message.

### The release beside 0.4.0

**These runs do not show that the regression is gone.** None had a quiet machine.

| Ingest, MB/s, in alternating runs | 0.4.0 | The release |
|---|---|---|
| Zen 5, 6 CPUs. The other runs were aborted for lack of memory | 1,722 | 1,607 |
| The same with TLS, where the release has a faster cipher | 1,368, 1,545, 1,351 | 1,547, 1,457, 1,628 |
| Zen 3, 12 CPUs, beside two other clusters. The virtual CPUs waited 403 s for the host in 191 s | 1,727, 2,430, 2,811 | 2,532, 1,789, 2,197 |
| A new cluster's first 2.4 GB, there, beside one other cluster | 1,793, 1,863, 2,065 | 1,911, 2,027, 1,492 |

## Single requests, again

[Two runs](../docs/performance/metadata.md) had different worst cases beside MinIO: a GET of an object's only part (2.1 times), and a PUT into a bucket with object lock (2.4 times). Each was faster than MinIO
in the other run, and neither repeated in a loop of its own, so nothing was changed. The admin commands were not compared with MinIO's.
