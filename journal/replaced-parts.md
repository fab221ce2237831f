# Replaced parts

## The problem

Two scheduled interleavings broke "the last acknowledged body wins", although no disk lost anything.

- A second body committed on 7 disks and got 503. It won with 5 commits but needed 8 shards, so
  Complete answered `InvalidPart` for both bodies. With equal bodies and one node down, Complete
  answered 503 until that node returned.
- A proxy delivered an abandoned request after its replacement was acknowledged. With the close
  200 ms behind the last byte, it replaced the acknowledged body in 8 of 8 trials.

The options below were compared by reasoning. Only the chosen ones were built, and the cost of the
extra round was not measured.

## Which body wins after a failure

| Option | Why not, or why |
|---|---|
| Complete takes any readable attempt with the listed ETag | No new round, but it accepts a body that an acknowledged one replaced |
| An attempt wins at 8 commits | An acknowledged attempt has only 5 after 4 disks roll back |
| Every attempt records that it won | One more directory fsync per shard, and a hard disk has no time for it at peak |
| Only a replacement records that it won | Chosen. A first attempt has nothing to hide, and keeps its round trips |

The record is the marker that catch-up already writes. Whether an attempt needs one must be visible
in its shard's name, also after a rebuild, and re-uploads of format 1 have none. A new field would
have changed names, footers and manifests. A range of the version counter changes none of them.

A retry with equal content pays for the round too. Its content is unknown when its version is chosen.

The model check found a mistake in the first design, which counted marker replies like commit
replies. After 4 state losses, every member but one had forgotten the start that voided an early
reply, and a part was acknowledged with 8 markers. A commit cannot get there, because its stream ends
when its disk restarts. A marker now counts only from a member that has not started since the commits.
Other quorums had the same hole; [start-numbers.md](start-numbers.md) has the general rule.

## Which request is later

Only the signature says when a client sent a request, in whole seconds and by the client's clock.

| Option | Why not, or why |
|---|---|
| Order versions by signing time | After a client's clock steps back, an acknowledged body loses |
| Refuse what was signed before the winner | That client can never replace the part, and its master fails |
| Accept if `amz-sdk-request` says that it is a retry | Retries are delayed too, and not every client sends the header |
| Refuse once, record it, and accept a later signature | Chosen. A client that signs again is still there |

The refusal waits 1 s for two reasons. A client's backoff can be shorter than a second, so its retry
could have the same signing time. And two abandoned attempts with one body would otherwise look like a
refusal and its retry; in that second, the close of the first cancels it.

In the two interleavings, Complete now accepts the acknowledged body in 3 of 3 variants, and the
delayed request replaced it in 0 of 4 trials.

## The rules for the winner in 0.2.0

Complete and ListParts read the inventory of every member that answers, at least 8. They examine
each part's attempts from the highest version down:

| Attempt | Evidence | Conclusion |
|---|---|---|
| Replacement | No marker is known; or 8 members lack one, and under 8 are known to have a shard | It was never acknowledged, even if 4 of them have lost state. The next one is examined. |
| Replacement | Otherwise, if under 5 markers and under 8 shards of its content are known | The answer is 503; see [review-holders.md](review-holders.md). |
| Replacement | Otherwise | It wins, and has had 9 shards. If under 5 markers are known, the reader stores them on 8 members before it answers. |
| First | 5 members have committed it, or one has a marker for it | It wins. |
| First | 8 members lack it, or have committed another first attempt | The next one is examined. |
| First | Neither, which is possible only while a member is silent | The answer is 503, unless the attempt has the same content as the winner below it. |

Backfill protects only winners, so a readable replacement wins with a single marker.
A winner with fewer than 8 known shards yields to a readable attempt with the same content.

A disk that catches up stores a marker for each winner, so an acknowledged attempt stays visible
while disks lose their state one after another. An undecided attempt gets no marker. Commit and Mark
replies carry start numbers, and the gateway does not count a reply from
before its disk's latest start, because that disk may have caught up before the attempt won. It
asks once more for each commit whose reply a start has voided.
