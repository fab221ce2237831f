# Listing

Keys are hashed over all sets, so every page needs every set. A separate ordered index of each bucket
would avoid that, but every write would then need a second set and a transaction across the two. So
each disk indexes its own registers, and a listing merges them.

## Trusting an index entry

Reading each listed key's register would cost 12 calls per key. At the measured 4,400 small GETs a
second, 100,000 keys would take about 23 s. Instead the index rows carry the accepted ballot, and 8
equal ballots prove a row committed, as in a one-round read. Equal *summaries* on 8 disks would not:
they can come from different ballots, or from copies made by catch-up.

## Page cost

Asking every set for a whole page would move 12,000 rows per set, or 5.8 million at 480 sets. Each
set is asked for twice its share plus 4 rows, about 58,000 rows at 480 sets, and only the sets that
may have more are asked again, for 4 times as many.

The gateway still decoded and sorted each row 12 times. The members of a set nearly always send equal
bytes, so it now compares the encoded replies and decodes each distinct one once.

Milliseconds per page of 1,000 keys, from `barrow bench metadata --keys 20000` with all nodes on one
busy 32-core machine:

| | 1 set | 48 sets |
|---|---|---|
| Decode every reply (1 run) | 26 | 53 |
| Decode equal replies once (2 runs) | 14, 15 | 39, 45 |

With 480 sets, all 5,760 disks on one machine of 8 cores, a page takes 162 ms.

## Common prefixes

A disk returns the first key of a common prefix and seeks past the rest. 100 prefixes took 5.7 ms over
10,000 keys and 6.1 ms over 100,000. That first key is only a witness. If the members disagree on it
and it turns out to be deleted, the gateway lists that prefix in that set until it finds a live key.

## Slow disks

One call per node means that one stalled disk would delay the reply for its 11 neighbours. A node
therefore leaves out disks that take over 250 ms, and the gateway asks again, with 5 s, only for sets
that then lack 8 replies.

## The rules in 0.2.0

Each disk keeps an ordered index of the live objects, uploads and buckets in its registers. A page
takes one call per node, which asks each set for about twice its share of the page; sets that have
more are asked again. Disks seek past a common prefix, so its cost does not depend on how many keys
it has. Deleted keys are not in the index.

| Reports from the disks of a set | Result |
|---|---|
| 8 have the entry from the same ballot | Listed |
| 8 lack it | Not listed |
| Anything else | A read of the key's register decides |
| Fewer than 8 answer | 503, never a shorter list |
