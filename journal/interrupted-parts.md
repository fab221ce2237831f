# Parts whose client or gateway dies

## Problem

A disconnect cancelled the write after `StageAndCommit` was sent, and disks that had not staged gave up.
In 24 of 40 client crashes a part stayed on 5 to 7 disks. ListParts showed it, Complete refused it, and
status said "at risk".

Finishing the commit in its own task removes the client as a cause. It costs the writes of attempts whose
clients have timed out after their last byte. A gateway that dies still leaves that state, and shards alone
cannot tell it from an acknowledged part that has lost 2 to 4 of 9.

## Options, compared by reasoning

| Option | Why not |
|---|---|
| Ignore every unreadable part in status | It hides real losses |
| Markers before every acknowledgement | Complete, also for power failures, but another file and directory fsync per shard at peak |
| Two phases for first attempts | A round trip more, and Commit can still reach only 6 disks |
| Confirm the acknowledgement to the disks in memory | A round trip more per part, and a new stream format |
| **Disks record that their commit can never count** | Chosen: no cost without a fault, and the existing refusal file is the format |

A missing refusal errs toward "at risk". That remains when fewer than 4 of the disks that had not reported
survive the gateway: in a power failure, or at times when the gateway's node has 3 or 4 disks of the set.

The first draft was unsound in two ways, both found by reading. A failed opening was repeated under the same
version, and a standby stream could follow a failed one to the same disk. Either gives an acknowledged attempt
4 refusals. The repetition now has a new attempt id, and a disk accepts one stream per first attempt.

The model `part_versions/crashes.rs` has 848 states, and catches each of its 5 removed safeguards.

After a power failure, a disk could turn the temporary files of first attempts into refusals. That is unsound: a disk that
is rolled back has such files of parts that were acknowledged later, and 4 of those would hide a real loss.

## A listed part with 8 shards

In 1 of 21,900 seeds, a part got 500, ListParts showed it, and Complete answered `InvalidPart` after it had found one of its
shards damaged. The simulation excused `InvalidPart` only after two losses, which is right for an acknowledged part with 9 shards.
It now also excuses a part that was never acknowledged, if a member had a loss and the drives have under 8 of its shards.

ListParts could first rebuild a ninth shard instead. That was not built: it cannot work while only 8 disks serve, and backfill
already does it at the clients' priority.
