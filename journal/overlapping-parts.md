# Overlapping attempts of one part

## Problem

Without any fault, concurrent pairs got 503 in 15 of 40 cases with clocks 2 s apart, and 500 in 7 of 40 with
different bodies. Both errors protected a live request from a delayed one: its retry then won.

## Options, compared by reasoning

| Option | Why not |
|---|---|
| Acknowledge both, and let the later arrival win | A delayed request silently replaces a retry that is still running |
| Give the earlier signature a lower version | If the other gateway dies at 6 commits, its unreadable attempt hides an acknowledged one |
| Wait for the other attempt | A stalled client stalls this one too |
| Order by the nodes' clocks, or by monotonic ages | A wrong or paused clock would drop an acknowledged body |
| **Both commit, and then choose which marker to store** | Chosen |

An attempt that has noticed another reads the inventories after its 9 commits. It marks an overlapping attempt that
was signed later and has won, instead of itself. If only earlier signatures have overtaken it, it marks its own content
under a higher version. Readers already use any readable attempt with the winner's content, so no format changes.

"Overlapping" must mean above every version that may have won at the opening. Otherwise an acknowledged body loses to its
predecessor, which the model `part_versions/overlaps.rs` (3 attempts) shows.

## Requests that wait in the queue

At first, a request that opened after a later signature had won got 503, even if it had been queued all that time. At peak,
a request spends most of its life there. The monotonic ages of commits could prove that overlap, but a paused machine would
then drop an acknowledged body. A queued request therefore reads the part after 0.1 s, which costs 12 small calls that the
disks answer from their cache. Their effect on goodput was not measured by itself.

That read only replaces a refusal: such a request is acknowledged if it can mark the later one, and never wins itself.

## A correct signature that looked like a wrong clock

In 3 of 21,900 seeds, a request that was delayed by under 2 s replaced a body with a later signature. A timely request
ignores a predecessor that was signed in the future, and "future" had no tolerance. In all three, that body had been signed
under 0.2 s before the request arrived, and a reading of the set's clock lags by the latency of its replies. That cause comes
from the logs' times and the code. The comparison now adds the duration of the reading and 2 s. A client whose clock is ahead
by less than that can cost another client one 503.

## What remains

- A first attempt is visible from 8 commits on. So ListParts can show B, then A, then B while both run.
