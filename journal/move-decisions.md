# A move advances, or status says why not

## Problem

Testers found 11 ways in which a drain or takeover stalled while status said that it would finish, or named a wrong cause. They had three causes. The state of
a disk was seven overlapping predicates. Two movers saw different clusters across a broken link. And status knew none of the mover's reasons for a drain.

## Decisions

The options were judged by reading.

**One condition.** `DiskCondition` has one order of precedence: a stall, working, catching up, full, read-only, down. It changed two cases. A full disk
with I/O errors is out of service, and a blank disk that is full no longer makes its set's other moves wait.

**Status shows the mover's result.**

| Option | Outcome |
|---|---|
| Status calls the mover's function | Rejected for drains. It lacks the timers, and the check of holders can take 15 s |
| The move record stores the obstacle | Rejected. Each change would be a write that invalidates other plans |
| **The mover's node reports its last pass** | Chosen. It is up to one pass old, and absent while status cannot reach that node |

A takeover is planned only after the delay, so status still predicts it with the mover's planner, and adds what only the mover can find.

**Relayed surveys.** A node that has not answered after 500 ms is also asked through 3 that have. Relaying only after the timeout would have doubled every
survey beside a dead node, to 6 s, which a command's 10 s of planning does not allow twice. A takeover still needs every node to confirm the silence.

**A full target.** Committing to it seemed unsafe, because it has yet to store the registers. But it has fewer shards than its source, so they fit if it is
as large. That argument fails if other files have filled it, which shows as a full target that should have room. Such a one is replaced like a failed one.

**A cancellation needs no record.** The timer that starts an automatic drain ends while the drain exists. A new mover starts its timers again anyway.

**A drain for tolerance does not give up its copy.** In a run of a saturated site, one began on a member that was still being refilled, and one timeout
committed it with 11% copied. The set's missing shards rose from 231 to 2,178. Such a drain now waits for the refill, and for a source that is only busy.

## Tests that were wrong at first

- The simulation's stall does not keep a disk from closing, so its test of a hung vacated disk passed without the fix. A cluster test replaced it.
- A disk with 2% errors gets a takeover and no drain, so the test of a cancellation uses a member that would improve the tolerance.
