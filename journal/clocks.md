# Retention and signatures under wrong clocks

## Problem

In 0.2.0, 5 or 6 of 12 clocks that were a year ahead for 10 s deleted 10 of 10 versions under compliance retention.
One node that was an hour ahead refused valid parts with 403, which no SDK retries, and passed its health check.

## Retention

| Option | Result |
|---|---|
| Delete nothing while the members' clocks disagree | Not built. Nodes share a time source, so they can all be wrong together |
| Detect a jump against the monotonic clock, in memory | Not built. A restart forgets it, and a reboot is when clocks jump |
| A counted time per node, in a file on each disk, synchronized by a new message | Designed, then dropped. It needed rules for blank disks, rollbacks and outliers, which a register already has |
| A counted time per set, in a register | Chosen. No new message or file. With 1 to 12 clocks a year ahead, 0 of 10 versions were deleted |

An outage of the whole set looks exactly like a jump. Adopting small gaps at each start would have let every restart
move the time, so the count only runs 0.1% fast while it is behind, and an operator can confirm the clocks.

A jump backwards is as dangerous as one forwards: a default retention that starts a year ago has ended when the clocks
are corrected. Hence two bounds instead of one time.

Left: the count never slows down. A monotonic clock that runs fast, as while NTP slews a large error away, moves it
ahead until an operator confirms the clocks. That starts periods late, and weakens the protection by that much.

## Signatures

Answering 503 on the wrong node would have cost each client an attempt until the load balancer noticed. Checking the
signature against the peers' median costs none: 24 of 24 parts succeeded, 2 of them through the wrong node.
The node leaves the rotation only once a client confirms the peers. Otherwise a wrong majority would remove the
only nodes that can serve.
