# Another node repeats a failed delivery

In 0.5.0 only a set's coordinator repeated failed events and copies. If its own link, clock or configuration was wrong,
they waited for good: 24 of 24 versions after 120 s, while 11 nodes could have sent them. A node cannot tell such a
fault from a target that is down. Even a 403 can be either.

| Option | Why, or why not |
|---|---|
| Fail the coordinator's worker, so that the next member takes over | This was the first design, and needs no message. But only two members try, and they can share a node or a rack. Every outage of a target would list two failing workers for each set. Queues of events have no claim, so two coordinators would send each event twice when the target returns |
| Every member retries old queues | 12 times the requests and register reads during an outage, and the same duplicates |
| Classify errors, and fix each cause | It misses the causes that nobody has thought of |
| **One scheduler, and any node as its delegate** | Chosen. The rate of attempts, the slots and the reported error stay with the coordinator. It needs one new call |

The options were compared by reading; only the last was built.

After any failure, the scheduler draws another node at random, and it stays with one that succeeds. Refusals count too,
since a wrong key or clock looks like one. With a fraction `f` of broken nodes, a queue needs `1 / (1 - f)` attempts on
average, and later queues need one. A gateway's quick retries take the same path, so a gateway without a link costs its
copies 50 ms instead of 6 s.

Two things keep the attempts of a queue from overlapping.

- The delegate claims the queue under its own name, and answers `IsDeliveryRunning` until its writes have settled.
- A node used to assume that a claim in its own name belonged to an attempt that had ended. Now it may be running one
  for a peer, so it counts its tasks for that queue first.

A delegated attempt takes no slot on the delegate. Two nodes that delegate to each other would otherwise wait for each
other's slots.
