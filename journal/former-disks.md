# One search for the shards that are not on members

## Problem

Spares and drains gave a shard more places to be. GET, `at-risk`, the resolution of parts, salvage and the copy of
claimed shards each looked in other ones, with their own rule for a disk that does not answer. Testers found 11 bugs
with that cause, from unreadable masters after single outages to masters that `delete-lost` destroyed.

## Decisions

**The member forwards the read.** GET, rebuilds, repair and diagnosis all read through `ReadShard`, so one fallback in
the replica covers them, with no new message. The other options were judged by reading:

| Option | Why not |
|---|---|
| Readers call former disks themselves | It saves a hop, but the fetch plan, the hedging and the health all count members |
| Take over only with 8 refilled peers | One lost object or a full set would block takeovers for good |
| Skip a former disk while it is late | It may have the eighth shard. Hedging already avoids it if others suffice |

A silent former disk gives `Stalled` instead of `NotFound`. The reader then uses other members at once, and repeats the
call if it needs this one. Meanwhile the member searches again, so it needs no periodic calls to dead disks.

**Former disks are listed before the members.** A shard travels from a former disk to its member, and the former disk is
then erased. The other order can miss both copies. The members are asked first anyway, to see whether a search is needed,
so that case takes their inventories twice.

**Giving up a disk is a cause of its move.** The first design had an optional field in the move record. But every gateway
needs the fact, and the survey carries the record without optional fields, so that needed a second message. A reset of
set 0 would also have lost it. The membership is already gossiped and stored in every label. `Abandonment` compares
greatest, so the existing merge keeps it, and it ends when the disk gets another member. It cannot be revoked, which
matters little, because a disk that answers counts anyway.

**The mover gives up nothing.** The first design gave up a drained disk once its successor was complete. But that disk
may lie on a shelf with an eighth shard, and the usual ends of a drain, a new file system or `remove-node`, give it up
anyway. What remains is an empty bay, which `delete-lost` names.

**Former shards are no votes.** They change only whether the winning attempt of a part can be read. If a silent former
disk counted as a silent member, an attempt that was never acknowledged could win.

**A listing is trusted for objects, but not for a failed Complete.** Nothing discards a damaged shard on a former disk.
After a failed rebuild, Complete reads those shards, so that it ends with `InvalidPart` and not with 503 for ever. For
`at-risk` that would mean reading whole masters, so the disk's node [remembers the failed reads](bugs/at_risk_overlooks_damage_on_vacated_disk.md).

## Silent spares

A reset of set 0 erases the drains of a cluster with fewer than 3 sets, so nothing says which spare has a copy. The options were judged by reading:

| Option | Outcome |
|---|---|
| The node remembers what its spare had | Rejected. It may be the node that is silent |
| Every silent spare counts, always | Rejected. Without a reset, the spare erases its copy when it returns, so it restores nothing |
| Every silent disk without a member counts after a reset | Rejected. Each takeover leaves a dead disk, which could have only its own member's files |
| A silent spare counts as one more member | Rejected. It saves an operator's command only for objects with under 7 shards, and needs a second kind of count |
| **After a reset, a silent disk that may have been a target counts for every member** | Chosen |

A former disk can be replaced, and then become a target. The mover records that as the move's cause `Reuse`, which outlasts a reset like an abandonment.
Without it, a position that was given up once would have hidden every later copy.

An operator must be able to give up a dead spare. That cannot be a cause, because a spare has no move, and it must end when the spare answers again. So it
is an optional field of the move record, which only commands read. A reset that loses it only keeps more objects. A target of a drain that ended under
0.5.0 has no `Reuse`, so a silent one at a former position counts only for its earlier member.

## Simulation

The phase with moves destroyed at most one drive of a set, its refills took milliseconds, and its oracle saw only the
members. The seeds from 3,000,000,000 pause repair, and count the different shards on every drive after each outage,
unmount, drain or loss. The first 24 pass. With the forwarded reads removed, or with an unmounted disk taken for an empty one,
the second seed fails. With former shards ignored for parts, the fourth does.

The seeds from 4,000,000,000 drain disks beside full drives, and reset the set during a drain. One disk at a time is then absent during `delete-lost` and
the check of `erase-retired`, and salvage must restore whatever the drives have. With silent spares ignored, the third seed fails.

## Changed tests

- `returned_disk_restores_masters_that_have_too_few_other_shards` required 12 copied shards. A claim that precedes the
  search is now granted, and its rebuild reads the returned disk through the member. The test counts the files instead.
- The digests of released formats leave out the appended cause, which has its own digest.
- The check of recorded holders also accepts a loss of a member's earlier drive, which was wiped before the move.
