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

## A confirmation shortens no period

After an outage the counted time lags by an unknown amount. If the wall clocks are behind too, as on machines that boot with the time of their shutdown, a new period
gets too early a start. It keeps its length while the lag lasts, but `confirm-clock` removed the lag, and so shortened it by up to the outage.

| Option | Verdict |
|---|---|
| Each period stores the clock's generation and lag at its start | Planned first. The starts are in 4 nested types and in the index, which have no optional fields. And a lag of 0 does not tell a period from before the outage from one under clocks that are behind by exactly the outage |
| The confirmation advances only by the smallest lead of the clocks | All later periods would end late for ever |
| Delay only if the set has seen the clocks step forward | Misses clocks that are corrected during a second restart |
| **The clock's register records outages, and a confirmation stores a delay for the starts since the first** | Chosen. No key record changes |

The register has the smallest lead over the counted time with which any period has started since the first outage. A writer starts no period below that lead, and lowers
it first if the clocks have gone back. The delay is what the confirmation advances beyond that lead, which is 0 after one outage under right clocks.

A node detects the outage because no member has a count, and stores it before it counts. That takes 9 disks. A peer that asks while the first counted time is being stored
waits for it; otherwise a new cluster would begin with an outage. A set whose first time a non-member has stored still does, which only costs lateness after a later one.

The count is stored once a minute, so the last minute before an outage is counted twice, and a start alone cannot show on which side it lies. Starting later periods
beyond that minute would have made them late after every restart. A start's lowest bit says it instead, which costs a period 1 ms.

Two outages cannot be told from one outage followed by a correction of the clocks. Periods that began between them therefore keep the delay of the second.
The register keeps 4 delays, and merges the oldest. A successor takes those of the old disks, plus one for the difference between their count and its own.

| Changed test | Why it is as strict |
|---|---|
| The set-up of the tests in `clocks` confirms the clocks, as two of them did already | It restarts all nodes, so every version began after an outage. In 3 tests, one then rightly stayed locked after a confirmation of a year. `jump_of_most_clocks_ends_no_retention_even_across_a_restart` now also requires that its two later versions stay locked |

A confirmation with the true time used to succeed while the clocks were up to 5 minutes behind. It erased the outage although the count still omitted it.
A second confirmation then deleted an object with a lifetime of 70 s after 31 s, and an expired key worked again.

| Option | Verdict |
|---|---|
| Keep the outage whenever the two times differ | Not built. A typed time always differs, so the record would stay for ever, and every later outage would delay all periods since the first |
| Keep it with a limit on the omitted time | Not built then. It needs a new stored field; see the next section |
| **After an outage, refuse a time that is over 1 s ahead of the clocks and the count** | Chosen. A time that was read before the command is never ahead of right clocks |

Left: a suspension of all machines stops the count without a restart, and looks like a jump of the clocks.

## A confirmed time that is too early

A typed time is always a little old. The count continued from it, and the outage was erased, so the set forgot that it still lagged. If the clocks fell
behind afterwards, a key outlived its expiry and a period got too early a start, each by up to that error.

| Option | Verdict |
|---|---|
| Refuse a time that is over 1 s behind the clocks | Not built. Nobody types that fast, and operators would pass `$(date)`, which confirms nothing |
| Delay all periods since the last confirmation by up to 5 minutes at the next one | Not built. It would also cover two wrong sources, but every period from before an outage would end late under right clocks |
| **The register keeps the difference between the two times** | Chosen. The count is a range: periods start at its upper end, and end by its lower end. Under right clocks the upper end is the wall clock, so no start is late |

The delay for the periods that began during the outage now reaches to the upper end too. Otherwise a second, exact confirmation would have shortened them.
Only a key from before the confirmation is evaluated at the upper end. A later one has an exact age, and would get 503 before its expiry.

If the clocks are behind and the given time is earlier still, every source agrees on a wrong time. That cannot be told from a right confirmation,
so the known issues list it among the cases that Barrow cannot fix. The error is then that of the clocks, no longer that of the given time.

## Keys on a set that counts behind

A key's creation has the latest counted time of all sets, but a node compared it with its own set's. After an outage of 80 s of one set, clocks that
were set back by 75 s revived an expired key on that set's 12 nodes.

| Option | Verdict |
|---|---|
| Store the earliest counted time | Not built. The key would expire early on all other sets, under right clocks |
| Always add the clocks' lead at the end of the outage to the count | Only for a set whose count the node could not read. A node of another set may have counted through the outage and stored its count, so the sum can be ahead |
| **While its set has an unconfirmed outage, a node also evaluates the other sets' counts** | Chosen. It reads them when it loads the key, for at most 1 s. They lead to 503, not 403, because the node may know a later count than the key's creator did |
