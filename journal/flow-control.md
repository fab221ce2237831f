# One quantity for flow control

## The problem

Admission, stragglers and disk health had 42 rules, each added for one scenario. On 24 random cases
(`barrow bench sweep --seed 1 --count 24`, 1806e60) they gave a median of 79% of the roofline, and 83
masters failed. [admission.md](admission.md), [stragglers.md](stragglers.md) and
[disk-health.md](disk-health.md) describe those rules. f598391 still has them and their switches.

All cluster figures below are single runs on a machine of 32 cores that other work kept at a load
average of 60 to 900. **They need repeating on an idle machine.** Seed 3 gave 51% at a load of 900
and 93% at 300, with the same binary.

## The design

Each disk reports its *write delay*: the bytes ahead of a new shard, divided by the rate at which
shards became durable while one was waiting. It is measured outside the writer, so latency, fsyncs
and reads all count. Admission limits the delay, and the lag behind the median decides which uploads
skip a slow disk.

| Option | Outcome |
|---|---|
| A window per gateway and set | Rejected on paper. One part from each of 48 gateways is 384 s for a disk of 1 MB/s |
| One member grants credit for the set | Rejected on paper. It needs an election, and a call per part |
| **Gateways predict the delay, and the disks confirm it at Open** | No new message. A wrong prediction costs one Open |

## Rules and their gains

The model in `crates/admission/tests/overload.rs`, with one rule off at a time and before rule 4
used an upload's age. A cell is the share of disk time in completed masters, and the failed masters.

| Rule that is off | 12 clients, 100 s in flight | 96, 100 s | 16, 250 s | 96, 200 s | 96, 600 s | 96, queues of 64 |
|---|---|---|---|---|---|---|
| None | 100%, 0 | 100%, 0 | 62% | 90% | 86% | 94% |
| 1. Limit on the delay | 0%, 24 | 89%, 0 | 0% | 0% | 0% | 65% |
| 2. Retries first | 41%, 18 | 56%, 133 | 5% | 39% | 16% | 8% |
| 3. Oldest upload among retries | 100%, 0 | 100%, 0 | 0% | 30% | 30% | 98% |
| 4. A higher limit for a higher rank | 96%, 1 | 99%, 4 | 49% | 75% | 69% | 98% |
| 5. Oldest upload among first attempts, under overload | 100%, 0 | 100%, 0 | 60% | 78% | 78% | 98% |
| 6. Postpone uploads from the first that failed | 100%, 0 | 100%, 0 | 73% | 81% | 79% | 46% |
| A full queue of retries refuses the newest upload: no gain, removed | 100%, 0 | 100%, 0 | 62% | 90% | 86% | 98% |

These were measured only before and after the whole change, each on the fault that it addresses:

| Rule | Fault | Before | After |
|---|---|---|---|
| 7. Wait for a quorum before the body | 8 disks for 3 s; for 30 s | 48 of 48 masters fail; not run | 0; 0 |
| 8. A slow disk keeps a share of the uploads | One disk adds 2 s; one runs at 65% | 3 to 6 MB/s; 14.6 | 21.4; 21.0 of 24 |
| 9. Repeat what fails with `EIO` | 1 dead disk, 3 with 2% errors | 194 of 195 fail | 0 of 48 |
| 10. Only the newest upload is refused for space | Room for 16 of 24 masters | 0 complete | 15 |
| 11. Rebuilds for a quorum get 64 MiB in flight | `drift-slow-disk`, Complete p99 | 49 s, at 48% of the roofline | **24 s, at 35%** |

Kept with their earlier measurements: the long queue (12), a share of the permits per set (13),
finishing stragglers in the background (14), and Complete's wait for them (15).

**Without a gain of their own:** the refusal history, which the model cannot show because its retries
go to random nodes; the minimum body rate with its quarter of the permits; dropping streams after 20 s
or for budget; skipping late nodes; and postponing backfill while the set is saturated. Isolation,
small receive buffers and the I/O queue's window are unchanged.

## What failed

- **Retries and age alone** gave 57 to 79% under overload. Third attempts of uploads that were going to
  fail outranked first attempts of older ones, hence rule 6. Postponing before a third attempt timed
  out failed 26 masters at 100 s in flight.
- **The node whose part had just finished took the free capacity.** With 3 dead disks, one at 1 MB/s
  and 16 masters, 4 completed where 9 fit. A limit that rises with the upload's age gave 5, because
  the delay fell in steps of a whole shard. Counting the progress of the oldest shard gave 8, and
  6.7 of 8 MB/s; the earlier rules gave 0.
- **Retrying only in the register database** left Complete failing: checking 200 shards takes 300
  operations. The retry is now under all file operations except fsync, rename, remove and mkdir.
- **Refusing the newest upload** at first refused the next one too, because an aborted upload keeps
  its space for 15 s.

## Hedging

Write hedging was removed with the other rules, because it covers only shards of up to 2 MiB and so
never runs with parts of 64 MiB. It was restored without its switch: it has a measured gain of 10 to 12
points on `straggle` and `degraded-peak`, which are at 96% and 95% with it. On `hdd` with parts of 8 MiB it
gains nothing (68.5% with it and 68.7% without, one run each), because that model has no stragglers. Remove
it if only those figures count.

## What remains

18 of the 24 seeds ran again on an early build. Their median rose from 76% to 88%, 7 stayed under 85%,
and 16 masters failed, in two seeds. 23 new seeds at a load of about 700 gave a median of 69%, and
no failed master. Three of them, at 65%, 74% and 75%, gave 87%, 90% and 98% on the final build at a
lower load. Seeds 2001 to 2006 gave 81 to 96% on that build, and 6 masters failed at 87 s in flight.
On idle machines, [102 new seeds](../docs/performance/sweep.md) gave a median of 91%, `slow-set` 99%
instead of 88%, and `drift-slow-disk` 15 s at 53%.

- **Moving faults** give 32 to 74%. After the fourth disk, each missed shard costs 9 transfers, and
  Complete takes 30 to 90 s. The roofline also lets a disk with high latency have 384 writes in
  progress, where its I/O queue allows 32.
- **A restart loses the disk's queue** of 4 to 8 s, and repair then takes its 12%.
- **Under overload, surviving parts use their third attempt**, so one failed stream ends a master. Two
  cases in which parts failed with 500 gave 13% and 16%; the other overload cases gave 75% and 88%.
  A spare stream for a last attempt, or a second write after a failed fsync, was not tried.

## Hard disks

The rules were developed on disks that commit shard by shard. On `hdd-degraded`, group commit and
readers made the rates of healthy disks swing by more than 13%. One run called them slow 16 times, and
Complete spent 17 s on rebuilds. A disk that commits in groups must now also have lost time, in
proportion to the group interval. Single runs:

| Lost time that makes a disk slow | Healthy disks called slow | Complete p50 | Ingest |
|---|---|---|---|
| None | 16 | 17 s | 48% |
| **Half an interval** | 1 | 2.4 s | 59% |
| A whole interval | 1 | 3.5 s | 61% |

The last two do not differ by more than the noise, and half an interval finds a slow disk sooner. Ingest
was 77% before admission used the write delay, but readers then got 2% instead of 9%.
