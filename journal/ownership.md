# Placing masters by load

## Problem

A hash chose each master's set, and a client stays until its master ends, so clients collected on the
slowest sets. On 24 sets, steady goodput was 83% of what the shard format allows, and a simultaneous
start reached 51%. The hash also ignores free space.

## The protocol

The starting design had numbered generations, and a reset count of the home that every set commits
before it is scanned. That needs a fence between two registers on the adoption path, and it misses
a second case: a reset *owner* forgets that it has released a key, and a paused gateway adopts again.

| Option | Changes for a new key | Reset of the home | Reset of the owner |
|---|---|---|---|
| Forward, then adopt; reset counts (reasoned only) | +1 | A gate on every request and a cross-register fence | Unsafe |
| **Invite, forward, adopt** | +2 | The scan finds and cancels invitations | The invitation is lost with the rest |

With invitations a generation is only compared for equality, so it is random. The reset writes its
corrections to the blank disks before it formats them, so no request needs a gate.

The design also asked for generations in listings. The model shows that they are unnecessary: only an
owner commits a row, so either of two rows was current during the listing. The merge did need a fix,
because it stopped at the first set whose outdated row turned out to be absent.

The model has 4,000 to 384,000 states per scenario, and each of 15 removed safeguards gives a
violation. It does not cover two sets that are lost together; a cluster test does.

## Choosing

[The performance page](../docs/performance/placement.md) has the current figures. An earlier build,
before admission was based on the write delay and before hedged writes were removed, measured:

| Load | Hash | 2 samples | 4 samples | All sets |
|---|---|---|---|---|
| Steady goodput | 82.8% | 93.7% | 93.3% | 93.3% |
| p99 time per GB over the median | 3.0 | 1.9 | 1.7 | 1.9 |
| Simultaneous start | 51, 52% | | 66, 68, 70, 71% | 47, 58% |
| Most masters on one set | 13, 14 | | 9, 9, 9, 10 | 11, 13 |

- **The simultaneous start fell from 69% to 58% between the two builds, and the p99 rose from 1.7 to
  2.5.** Placement itself changed only in taking the backlog from the write delay. The cause was in
  admission, which [starved whole sets](flow-control.md#starved-sets).
- Steady goodput is the same with 2, 4 and 24 samples, so the remaining 7% is probably not imbalance.
  The guess is register and manifest writes on disks of 500 kB/s; masters of 5 parts reach only 55%,
  although CPU also limited that run.
- All sets are worse than 4 in a simultaneous start. Their Creates take longer, and probably see the
  first noisy rates. 4 was kept over 2 because it finds a set with 12 live disks or free space more
  often; the goodput figures do not separate them.
- The reservation is conditional, so that simultaneous Creates choose as if they came one by one.
- A fixed threshold for "nearly full" failed on a cluster that was 89% full everywhere: no set was
  preferred for its 12 disks. The threshold is now relative to the sampled set with the most space.
- Only parts update a set's rate. Small PutObjects would make an idle set look slow, and keep it idle.
- Slow sets get their full share while nothing has been measured, which failed 17 masters in the earlier
  build and 1 to 3 later. Old rates are now kept, so this is limited to a start of all nodes. That change
  came after the measurements.

## The rules in 0.2.0

### Choosing a set

CreateMultipartUpload of an empty key measures the key's owner and 3 random other sets
(`placement.sample_count`), and ranks them:

| Rank | Sets | Ordered by |
|---|---|---|
| 1 | 12 live disks, and bandwidth to spare | Free bytes per upload |
| 2 | All others that accept writes | The set's rate divided by its active uploads, the new one included |
| Never | Full, or fewer than 9 working disks | |

- **The rate** is that of the set's ninth fastest disk while it wrote parts. A set that has written
  none counts as the fastest. After 2 idle minutes a slow set gets one upload, which measures it again.
- **An upload is active** from its placement until it ends or sends nothing for 15 s. The chosen set
  counts it at once, and refuses if others have taken its lead since it was measured. Creates that
  arrive together therefore spread as if they came one by one.
- **Bandwidth is spare** while the disks' queues are shorter than 250 ms, at most 2 placed uploads
  have yet to send a part, and no sampled set is over 4 times as fast.
- **Below 15% of free space** a set's share falls with the square of what is left.
- If the best set is nearly full, or degraded although it is not busy, up to 16 sets are measured.
  All are measured only if every one so far is unusable and one is full.

PutObject stays on the owner. It moves an empty key only if the owner is nearly out of room.

| Request | Cost, compared with a key that stays at home |
|---|---|
| Create of a new key | 1 register read, 4 x 12 load reports, a reservation and 2 register changes |
| Create of a key that was forwarded and is empty again | 1 more read and 1 more change |
| UploadPart, Complete, Abort, ListParts | None: the upload id names its set |
| GET, HEAD | 1 read of the home, unless the gateway has cached the owner |
| PutObject, Delete | 1 change on the home, unless the gateway has cached the owner |

### Resetting a lost set

Before `barrow admin reset-set` formats anything, it asks every other set which of the lost set's
keys it owns, and cancels their invitations, so that a paused gateway cannot adopt an old forward.
It checks the claims of the set's surviving disks against their homes. It then stores the corrected
records on the blank disks. The set never serves without its forwards, nor without the buckets, revoked
keys and expansions, which it gets in the same way.

Every other set must therefore accept writes, or be lost too with all 12 disks open. If no set has a
quorum, the surviving disks tell which sets exist. A blank disk that restarts during the reset loses
the corrected records, so it is not formatted, and the command must be repeated.

## Sample counts

Each run has one virtual machine with 8 AMD EPYC vCPUs, whose speed varies between runs. It runs 12
nodes with 24 sets of 500 kB/s disks on tmpfs, 3% stragglers, 200 clients and parts of 512 KiB. Shares
are of what the shard format allows. Each figure is one run, unless it is a mean.

| Load | Hash | 2 samples | **4 samples** | All 24 sets | Target |
|---|---|---|---|---|---|
| Steady after 5 generations, masters of 16-96 parts | 82.7% | 91.7% | **91.6, 92.1, 92.2%** | 92.7% | 97%, missed |
| Its p99 time per GB over the median | 3.5 | 2.7 | **2.5, 2.6, 2.6** | 2.5 | 1.3, missed |
| The same, for masters of 56 parts or more | 3.0 | 1.5 | **1.5, 1.5, 1.6** | 1.5 | |
| 2 sets at a tenth of their speed; share of the other sets | Did not finish | 93.1% | **92.4, 92.6, 92.9%** | 93.1% | 96%, missed |
| Its failed masters | | 5 | **0, 1, 3** | 7 | 0, missed |
| All clients start one master of 16-160 parts | 49, 58% | 64, 73% | **58%** (mean of 10; 49-66%) | 53, 60% | 70%, missed |
| Sets differ 2 times in speed and size | Did not finish | | **92.5%** | | 95%, missed |
| Sets differ 2 times in size; usable space filled at the first refusal | | | **96.3, 97.4%** | | 93%, met |

The two hash runs were stopped after 12 minutes. The steady scenarios delete the masters of their
warm-up unread, and verify the rest.

- These masters are 20 to 30 times shorter than real ones. Create and Complete each take a median of 4
  to 5 s on the saturated disks, in a master of about 60 s. With hashing, Create takes 2.3 s.
- With 4 samples, every failed master on the slow sets was its client's first. No set has a rate then.
- When all clients start at once, the busiest set gets 9 to 12 masters, and 13 to 16 with hashing. The
  set with the most bytes averages only 75 to 97% of its limit; the cause is not known.
