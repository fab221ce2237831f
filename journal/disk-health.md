# Deciding that a disk is slow

This describes the rules up to f598391. [flow-control.md](flow-control.md) has those that replaced them.

## The problem

A lagging disk is either saturated like its peers or much slower than they are. The first needs
backpressure, and the second must be skipped. Each mistake is expensive: dropping shards under
saturation halves goodput ([stragglers.md](stragglers.md)), and waiting for a slow disk gives this
on the rig's `degraded-peak` (68108bb, 8 cores, alternating runs, roofline 400 MB/s):

| Option | Goodput, MB/s | Acknowledged, MB/s | Masters finished in 60 s | Attempts per part |
|---|---|---|---|---|
| Wait for all, no exclusion | 0, 0, 0 | 7.8, 7.8, 7.8 | 0 of 96 | 1.67-1.68 |
| Finish in the background, `write.exclude_slow_disks=false` | 0, 0, 0 | 12.4, 12.0, 12.8 | 0 of 96 | 1.65-1.66 |
| **Defaults** | 377, 376, 377 | the same | 96 of 96 | 1.00 |

Exclusion is the largest gain of any mechanism. It costs redundancy: each master lacks the slow disk
until repair has written its shards, at 8 reads each. About 450 streams were open on the slow disk
when it was recognized, and were dropped.

## Who decides

| Option | Outcome |
|---|---|
| Each gateway times its own writes | Rejected on paper. Latency includes queueing, and at 480 nodes a gateway writes to a set about once a minute. |
| Each gateway compares the disks' reports, and probes | Rejected on paper. Once most gateways skip a disk its backlog is gone, so the others see no reason to. Probe traffic grows with gateways times slow disks. |
| **The disk's own node compares it with its 11 peers** | All gateways get one verdict in the replies that they receive anyway. One prober per disk. No messages while the disk has no backlog. |

A gateway keeps only what a disk cannot say about itself, which is that it does not answer.

## What went wrong

- **Stragglers looked like slowness.** Two of 12 `straggle` runs excluded a healthy disk, at a cost
  of 163 and 242 rebuilt shards. Two stragglers on a lightly loaded disk pull its measured rate
  down, and the confirming probe then only had to meet a burst. The probe now comes first and lasts
  as long as the rate estimate's window, so either it finishes or the rate is fresh. The disk must
  also have at least its peers' backlog. In the same change, the disk's window of 4 jobs doubles
  when nothing finishes, since 4 stragglers could block it. The next 8 runs had no exclusion.
- **A short hang cost hundreds of shards.** Streams to a disk that hung for 3 s were dropped at once.
  One `overload` run on a noisy machine dropped 444 shards without any fault, and only 4 of 96
  masters were published with 12 holders. Such streams now stay for 20 s if the budget allows.
- **Backpressure stopped the set while a disk was being judged.** Judging a disk at 1 MB/s takes
  about 3 s, most of it for the two writes that give a rate. On the rig, 4 s of queued work hides
  that. With uncapped disks the slow one reached its backlog limit at once, all parts waited, and a
  15 s run reached 79% of the rate without faults. Letting a disk that has almost stopped fall
  512 MiB behind was not enough: at 3 GB/s, 2 s of the run still had almost no goodput. Stragglers
  beyond that limit are now dropped, and the gap is gone.
- **Too many pings.** Every waiting part asked all 12 disks for a report twice a second. With 48 sets
  few parts share a disk, and a node made about 55 calls per part. A part now asks only the disks
  that lag behind its quorum, and all 12 after 3 s without progress.

## The thresholds

Rates are compared only as ratios within a set, and backlogs as the time that they last. One run
each of the scenarios with stragglers, a disk at 1 MB/s and a dead disk, with unchanged settings:

| Parts | Disks | Share of the roofline |
|---|---|---|
| 64 KiB | 5 MB/s | 65% |
| 8 MiB | 5 MB/s | 98% |
| 64 MiB | 50 MB/s | 97.5% |

The first is a cost of the format, not of the policy. A shard of 8,200 bytes and its footer occupy
three pages, so the ceiling is 67%. That scenario first reported 103%, which exposed a defect in
fault injection: concurrent small writes escaped the bandwidth cap.

A verdict needs two finished shard writes. One warm-up run of `degraded-peak` dropped 1,157 shards
before its verdict instead of about 500, and a node reached 1 GB of RSS; goodput was unchanged. We
suspect that metadata writes, which go first, kept the slow disk from finishing any shard.

A disk at 60% or more of its peers' rate is never excluded, and sets the pace of its set. Excluding
it would trade up to 40% of one set's goodput for a holder of every master, and we did not measure
where that trade is best.

## The rules in 0.2.0

### Write delay

Flow control uses one quantity, which travels in every reply: the time in which a disk would finish
the shards ahead of a new one. It is their bytes, from all gateways, divided by the rate at which
shards recently became durable. Shards that later ones have overtaken, or that wait for a slow
client, do not count. Admission limits the delay of the disks that a part waits for.

### Disk health

| State | Begins when | Ends when |
|---|---|---|
| Slow | For 0.5 s, its rate is below 87% of its peers' median and its delay exceeds theirs by 0.5 s. A disk that commits in groups must also have lost half of a group's time. Its own node decides this | Its rate recovers, or it gets no shard for 10 s |
| Slow, as one gateway sees it | Every call during 2 s took over 0.5 s, while 9 members answer sooner | A call takes under 0.5 s |
| Failed, hanging | It completes no I/O for 3 s, or its node does not answer for 3 s | It answers a poll, sent every 0.5 s |
| Failed, refusing | Its node refuses connections, or the disk is not serving | Any request succeeds. Writes keep trying it |

An upload skips a slow disk whose delay exceeds the median by more than 1 to 3 s, a value derived from
the upload id. The disk thus keeps as many whole uploads as it can write. If a quorum needs slow
disks, the upload id selects them in proportion to their rates.

## Which errors are a device's

Only `EIO`, `EROFS` and `EUCLEAN` marked a disk as failing, because every test injected `EIO`. Direct I/O returns the block layer's own errno,
which is `ENODATA` for a medium error. With that injected, scrub replaced 10 of 10 shards while status listed no problem.

A longer list would have missed the next driver or kernel: the block layer alone has over 15 values, and FUSE and NFS add more. So the list
is inverted. Every errno counts and is retried, except those of paths, permissions, space and the process's limits. The simulation draws one of
12 errnos for each failure, and `barrow fault set --errno` selects one. That is a message of its own, because the released fault
message must keep its bytes.
