# A congestion window for each remote

Barrow cancels a body that arrives at under 128 KiB/s if another waits for its permit. A sender with 96 parts in flight
for each master fell below that on a narrow link, and its own next parts were the waiters. The figures are for two
masters of 320 MiB over 40 Mbit/s, from `narrow_link_stops_replication`, one run each. The link alone needs 135 s.

| Option | Result |
|---|---|
| 0.5.0 | 5 MiB stored after 257 s, with 1,227 MiB on the wire |
| 0.5.0 with `transfers_per_node = 8` | 136 s and 644 MiB. The right value depends on the link and the number of nodes |
| Count `RequestTimeout` as throttling in the window of each attempt | Not built alone. That window forgets with each attempt, multiplies by the number of pending keys, and does not cover PutObject |
| Start with a small window | Not built. Every fast link would pay for it after each pause |
| Exempt replication from the remote's minimum rate | Not built. It would occupy the permits of the remote's own clients, and help with no other server |
| **A window on each node, for all bodies to one remote** | 156 s and 711 MiB, with 108 cancelled parts |

The window starts at `transfers_per_node`, so a link without failures behaves as before. It halves once for each round in
which a body fails. Any failure but a refusal counts, because a server that cancels a body also closes the connection,
and its answer may be lost. The window then grows by one for each round. An outage would thus cost 64 rounds, so a body
of 1 MiB/s or more adds one by itself, which doubles the window in each round.

The window never falls below one body for each node. A link of under about 1 Mbit/s for each node can therefore still
lose parts, if the source has more nodes than the remote has permits, and many keys are pending.
