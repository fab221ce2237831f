# A sweep of faults that nobody tuned for

## Problem

The named scenarios kept 94 to 96% of the roofline, and their neighbours did not: one disk with 2 s of
latency gave 8%. Every rule of the write path had been added for one scenario, so the scenarios could
not judge the rules. `barrow bench sweep` draws the load and the faults from a seed instead.

## Choices

These were decided by argument; the alternatives were not built.

| Question | Chosen | Why not the alternative |
|---|---|---|
| Which time counts | From the first request to each set's last Complete | A steady-state window does not see rebuilds that are put off until Complete, and parts that finish in bursts move it by their whole time in flight. The price is that a tail of 2 s costs a short case 3 points |
| Roofline | A store that knows all faults in advance | Without foresight there is no single best policy to compare with. With moving faults this bound is not reachable |
| Buffering | The roofline has none | The disks are scaled down and the straggler budget is not, so it could hold a whole case. A store that uses it can exceed 100% |
| Block padding | Counted as disk work | It takes up to 20% at these part sizes, and 0.05% at 64 MiB |
| Missed shards | Files absent from normal disks at the end | The counters of skipped and dropped shards do not name the disk. Repair during the run can hide a miss |
| 4 or more bad disks | Constant faults, no restarts | The rebuild model lets any idle disk pay for a rebuild, which is wrong when its target is the bottleneck |
| Parallel cases | One process each | A case has up to 4,608 connections |

## Baseline

Commit a4fa88e, debug build, `--seed 1 --count 24 --jobs 8`, one run of 8.4 minutes, on 32 cores that
other builds and tests also used (load average 150 to 210). The median is **79%** of the roofline and the
minimum 0%. 16 cases are under 85%, 71 masters fail in 5 cases, and Complete's p99 exceeds 10 s in 8.

| Seed | Times the permits | In flight, s | Roofline, % | Masters failed | Shards missed | Complete p99, s | Duration, s |
|---|---|---|---|---|---|---|---|
| 1 | 3.2 | 49 | 69 | 0 of 76 | 0 | 47.5 | 152 |
| 2 | 0.7 | 39 | 11 | 9 of 16 | 0 | 39.7 | 210 |
| 3 | 2.5 | 12 | 88 | 0 of 60 | 0 | 4.2 | 65 |
| 4 | 7.6 | 78 | 77 | 8 of 182 | 0 | 7 | 166 |
| 5 | 7.2 | 73 | 74 | 0 of 172 | 0 | 19.4 | 174 |
| 6 | 2.5 | 65 | 79 | 0 of 59 | 0 | 10 | 129 |
| 7 | 2.1 | 54 | 93 | 0 of 50 | 0 | 1.1 | 99 |
| 8 | 1.0 | 62 | 73 | 0 of 23 | 0 | 2.3 | 115 |
| 9 | 1.1 | 28 | 58 | 0 of 26 | 0 | 62.1 | 142 |
| 10 | 2.0 | 19 | 79 | 0 of 49 | 0 | 12.2 | 83 |
| 11 | 0.8 | 9 | 98 | 0 of 18 | 0 | 0.1 | 60 |
| 12 | 2.2 | 49 | 55 | 0 of 54 | 0 | 127.2 | 225 |
| 13 | 0.8 | 99 | 0 | 19 of 19 | 0 | none | 181 |
| 14 | 3.6 | 38 | 90 | 0 of 87 | 0 | 2.1 | 94 |
| 15 | 7.6 | 64 | 52 | 19 of 183 | 0 | 12.9 | 169 |
| 16 | 1.9 | 24 | 91 | 0 of 46 | 0 | 1.8 | 74 |
| 17 | 5.6 | 50 | 83 | 0 of 134 | 0 | 10.8 | 119 |
| 18 | 0.9 | 13 | 94 | 0 of 39 | 0 | 1.1 | 61 |
| 19 | 9.0 | 88 | 83 | 0 of 216 | 0 | 9 | 159 |
| 20 | 1.2 | 9 | 90 | 0 of 30 | 0 | 1.4 | 61 |
| 21 | 2.4 | 54 | 79 | 0 of 57 | 0 | 3.7 | 129 |
| 22 | 3.5 | 24 | 37 | 0 of 84 | 0 | 7.3 | 116 |
| 23 | 7.8 | 83 | 87 | 0 of 186 | 0 | 2.6 | 150 |
| 24 | 7.7 | 55 | 42 | 16 of 184 | 0 | 4.4 | 168 |

The guess was 60 to 90 s per case. The mean is 129 s, because the parts in flight must drain after the
50 s of load, and because a store below its roofline drains them slowly. 100 seeds in 10 minutes need
`--jobs 24`.

## The targets in 0.2.0

| Target | Met if | Applies |
|---|---|---|
| `integrity` | Every completed master reads back | Always |
| `goodput` | Verified bytes are 85% of the roofline, from the first request to each set's last Complete | Always; 80% outside the standard mode |
| `failures` | No master fails | Under 100 s in flight |
| `redundancy` | Disks that stayed within 10% of the normal speed have every shard 2 s after the last Complete. Repair may have supplied some, so see `shards.rebuilt` too | Without restarts, which lose stragglers |
| `complete` | Complete's p99 is under 10 s | Standard mode |
| median | The median case reaches 95% | Standard mode, with `--count` |

### How `barrow bench` loads and counts

Each client follows boto3's defaults: `Expect: 100-continue` with a wait of 1 s, 3 attempts, a random
backoff of up to 1 s and then 2 s, and a socket timeout of 60 s. Attempts are numbered in the
`amz-sdk-request` header. A part that exhausts its attempts
aborts its master. Attempts rotate through the endpoints as behind a load balancer, and a retry goes
to another endpoint. `SO_SNDBUF` is 256 KiB, so waiting parts do not fill the kernel's TCP memory.

`--balance-sets` pins the clients evenly to the sets of a cluster with `placement.sample_count = 1`.
Percentiles are accurate to 0.5%. A truncated master counts in `seconds_per_gb` if it ran at least as long
as the median master. Verification reads 32 masters at a time.

## Notes on the seeds from 5001

The first 24 ran again with hedged writes, which raised their median from 90% to 91%.

- The lowest cases have moving faults. Once more than 3 disks have missed parts of a master, Complete
  rebuilds shards at 9 transfers each.
- 207 masters failed in seeds 5095 and 5016, where a quorum needed a disk with 5 to 21% errors. Parts
  had spent attempts on `SlowDown`, and then got 500.
- Seeds 5077 and 5083 failed 22 masters with `SlowDown`. Their bytes in flight take 97 to 100 s to write.
- Seed 5083 reached 124%, so the roofline of a moving dead disk can be too low.

## A roofline that is a bound

Seed 5083 had reached 124%. The roofline described a store without buffers, and subtracted the rebuilds that such a
store needs when a fault moves. Every shard that Barrow kept for a while was therefore a gain beyond it, and a
store that keeps missed shards on purpose would exceed it in every such case. It also charged three chances of
failure to each shard and the mean delay of late writes, although retries and hedged writes avoid both.

| Option | Verdict |
|---|---|
| Model the store's real budget of shards | The bound would move with a setting, and needs a policy for what to discard |
| The rate at which all 12 disks can hold everything, 92% for one moving fault | A store that accepts 11 holders exceeds it |
| The sum of each second's quorum rate | Eight disks can write ahead during a gap in the quorum, by as many parts as there are permits. In a case with 10 parts a second that is 38 s |
| **The quorum rate of each disk's total, and at most the rate of a healthy disk** | A bound for any buffer. It also deletes the choice of holders and the rebuild model |

The price is that the bound allows 9 holders. A store that insists on 12 reaches at most 92% of it under one moving
outage, and 83% under two. So each result now lists the holders at publication. The straggler budget had not been
scaled with the parts, and held 16,000 shards of the smallest ones. It is now 512 shards.

The roofline also decides which draws are rejected as overload. Of the seeds 5001 to 5102, only 5006 now gives another case.

| Seed | Before | Now, one run at a load average of 170 on 32 cores |
|---|---|---|
| 5083 | 124% | 73% |
| 5095 | 63% | 32% |

Masters of real length and rolling restarts are new modes, so that the old seeds keep their cases. A rolling restart waits
for `can-stop`, as the runbook does, and its times are therefore not part of the schedule. The roofline ignores it, since
9 disks always remain. We first made it a target that all 12 nodes restart within the 240 s of load. Two cases reached 5
and 8, and we do not know what an ideal store would need beside a disk with seconds of latency, so the count is only reported.
A restarted node has no bandwidth cap until the sweep sets it again, which it does as soon as the node answers.
