# The last acknowledged body of a part lost

**Found by** the history tester, a model, in a recorded history without faults.

**How it showed.** Attempt A was half sent when B was sent and acknowledged. A then ended and got 200, but ListParts showed B,
and Complete with A's ETag got `InvalidPart`.

**Cause.** [Overlapping attempts](../overlapping-parts.md) were all acknowledged, and ordered by signature or arrival.

**Fix.** The last step before a 200 reads the part from 8 disks. If other content is above the attempt, the attempt stores a
higher marker and reads again, or it is refused. Letting it always win would let an abandoned request undo its client's next
one, so it is refused in two cases:

- It was signed in an earlier second than the other, and has run for 1 s or arrived late. Its client [may have given up](abandoned_part_wins_within_five_seconds.md).
- The other began after its body had ended. A client that has lost the response sends such a request.

The higher marker keeps the counter of the version that it outranks. With the next counter, a marker that a pause has delayed
could outrank a later retry. A draft also outranked every earlier signature, and the model showed that this can pass a retry too.
The read of a queued request is gone: it only served to acknowledge a body that lost.

**Cost.** Two more rounds of 12 small calls per part, and three for a replacement. A draft skipped one for bodies that took
under 250 ms, and then refused attempts that could have won. Overlapping attempts with different bodies can wait 2 s, or get 503 or 500. No format changes. A
gateway of an earlier release keeps the old order until it is upgraded.

**Tests.** `s3_api::part_attempts`, above all `last_acknowledged_of_two_overlapping_attempts_wins`, and the model
`part_versions/overlaps.rs`. They replace tests and a model that required the later signature to win.
