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

## No period ends early

Two conveniences let wrong clocks shorten a period. The clocks were trusted within 5 s of the counted time, at both ends of a period, and
the counted time approached them at 0.1%. Clocks that stayed a year ahead thus took 2 hours off a retention of 90 days.

| Option | Verdict |
|---|---|
| Keep the 5 s, and end every period 10 s late | Planned first. It makes every retention wrong in the other direction, also under right clocks |
| Always use both bounds, and remove the slew | Chosen. Under right clocks the bounds differ by the time of a message, so nothing is visibly late |

A duration needs no margin even if the counted time lags. It starts no earlier than the counted time and ends by it, so the lag cancels.

The cost is that the delay after an outage stays until `confirm-clock`. That exposed a second cost: while the two times differed, every write
read the clock's register, which the slew had ended within a day. A node now reads it once a second, and `confirm-clock` waits that second
before it answers. The periodic store also polls the members, so that the nodes' counts converge.

The simulation had allowed 5 s, 10 s and 0.1% under wrong clocks. It now allows only the 1.1 s that it allows under right ones.

Left: after an outage, clocks that are behind give a new duration too early a start, and no node can know by how much. A later `confirm-clock`
then shortens that duration by up to the outage. So can a reset or a key's move, if the two sets have counted different outages.
