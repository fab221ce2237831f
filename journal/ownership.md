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
  2.5.** Placement itself changed only in taking the backlog from the write delay. Not diagnosed.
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
