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

## The rules in 0.2.0

A GET is cut into windows of 16 stripes: 8 MiB of the object, and 1 MiB from each of 8 disks. On disks
that read under 400 MB/s, the windows of a fast client then double up to 64 MiB, or one part. A disk
runs one such read at a time, and small reads do not queue behind the others.

| Situation | Behaviour |
|---|---|
| Healthy | Only the data shards that overlap the range are read. Nothing is decoded or copied. |
| A disk is known to be slow or dead | It is skipped, and the window is decoded from 8 others. It is still used if fewer than 8 others answer. |
| A disk is being refilled | It is skipped in the same way, if 9 others are not writing. |
| A reply is late | After 20 ms plus 3 times the latency of the other replies, parity is read too. The read that loses is cancelled. |
| A block is corrupt or missing | It is decoded from parity, and the shard is reported for repair. Each stripe needs 8 intact blocks; they need not come from the same disks. |
| Fewer than 8 disks answer | Before the first byte, the answer is 503. Later the node retries for 20 s and then breaks the connection. |
| The key is overwritten or deleted | A lease keeps the files until the GET ends (`read.lease_duration`). |

A GET holds the window that it is sending, and reads two windows ahead. Windows shrink for a slow
client, after one that took over 8 s, and when their memory budget is short. A node caches up to 64 MiB of manifests.

Rebuilding a shard uses the same windows, of up to 32 MiB while the set has no clients. Each window is read once, however many shards are rebuilt from it.
