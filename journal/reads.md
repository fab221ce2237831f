# Reading: windows, hedges and read-ahead

## Problem

A GET of 200 GB must use constant memory, read megabytes per seek, survive disks that stall halfway, and never
send an unverified byte. Hedging must not waste bandwidth when every disk is slow, which is the normal state at peak.

Hard disks later got [larger windows](whole-shard-reads.md).

## Windows instead of long streams

One stream per shard and part needs the fewest requests. But replacing a slow disk then means opening another
stream in mid-part, and a slow client occupies disk-side resources. Independent windows make each decision local:
a window selects its disks, hedges, retries and ends. Rebuilding reuses them unchanged. Only windows were built.

Rig `cpu` profile, Zen 3, read MB/s, one run each:

| Variant | MB/s |
|---|---|
| 1 MiB per disk and window, 16 MiB of read-ahead | 9,601 |
| 256 KiB per disk | 6,696 |
| One window of read-ahead | 9,934 |

**Wrong guess:** smaller windows were expected to win by staying in the CPU cache. The cost per request
outweighed that. Read-ahead makes no difference on tmpfs beyond the noise of about 5%. It stays at two windows,
so that a hard disk has the next request queued.

## When to hedge

| Option | Outcome |
|---|---|
| Always read 9 or 12 shards | Not built: it wastes 11% or 33% of the disks' bandwidth. |
| A fixed delay | Not built: under saturation every read exceeds it. |
| 20 ms plus 3 times the latency of the other replies, and only if the spare disks can replace all late reads | Chosen. |

A read that loses the race is cancelled by closing its stream, which removes it from the disk's queue.

| Rig profile | Read MB/s | Limit of the disks |
|---|---|---|
| `healthy` | 586 (MinIO: 518) | 600 |
| `trickle`, with 36 clients of 5 parts | 509 | 551 |

On `healthy` the disks delivered 10.17 GB, which is the size of the masters: hedges wasted nothing measurable.
Raising the minimum delay to 2 s on the `cpu` profile changed nothing beyond noise.

## Corruption in more than 4 shards

The first version discarded a shard for the whole window when one block was bad. Five shards with one bad block
each, in different stripes, then made readable data unreadable. A window that fails because of bad shards is now
retried stripe by stripe. A cluster test corrupts all 12 shards and reads the object back.
