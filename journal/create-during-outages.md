# Create during outages, and headroom

## Problem

Create waited for one guessed set before it started. A stale cache entry made it wait for a failed set that it did not
need, and a gap in a set that it did need failed three attempts in 3 s. When placement found no set, it fell back to the
home. After an expansion that is full, and no client retries its 507. Overwrites got 507 on such a set too.

## Decisions, by reasoning; goodput was not measured

| Question | Rejected | Chosen |
|---|---|---|
| Which set to wait for | Guess better: home, owner and target are known only by trying | Repeat the operation with one nonce, and between attempts ping the set that the error names. Repeating without that would reserve and invite another set each time |
| When a write is 507 | Whenever a full disk is among the failed ones | Only if two disks lack room, which is also when a set stops taking data |
| Headroom | An absolute rule: after a small expansion, 400 clients would share one set and time out | 5%, while a set with twice the free fraction has under 32 uploads, four times a set's share of the peak. The last 2.5% is kept while any set has 5%: 400 clients on 12 new sets exceed 32 uploads, so every peak would use up the headroom, and then reach the same overload |
| Empty keys of a failed set | Let the home overrule the owner, which breaks P4 | Return them beforehand |
| Finding empty keys | A periodic scan of every set's claims, which survives a crash but is slow to react | A queue in the node that emptied the key. Losing it only leaves the previous behaviour |
| Loops that had a count | Only a timeout: one epoch of Complete can rebuild for longer than any | A timeout, and the old count as a minimum |

## Result

In the review's scripts, 0 of 6 Creates got 507 on an expanded cluster with a full first set, and the Create with a
stale entry took under 1 s instead of failing after 78 s.
