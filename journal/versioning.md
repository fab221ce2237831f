# Versioning, object lock and lifecycle

## Problem

The shards of a master were gone 15 s after `aws s3 rm`. Keeping versions threatens the one rule that
permits deleting files, which read a single record with a single object. Repair, status and the index
assumed one object per register too.

## Where versions live

Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| A list in the key's record | Every change sends the record to 12 disks. With 10,000 inline versions it has 120 MB |
| Copy the current version to its own register before the swap | The copy is outdated if a lock or another write comes between, so concurrent writers make each other start again |
| Each version's register decides its own deletion and lock | Deleting the current version races with deleting the previous one across two registers, which needs a freeze that a paused gateway leaves behind |
| A linked list of registers | Deleting from the middle changes three of them |
| **The key's record decides, and flushes to one register per version afterwards** | Chosen: each change stays one swap, and a write never retries |

The cost is that a change of a noncurrent version acts on an earlier read. A log of the last 32
evictions tells the swap whether that read still holds. Comparing a single counter would have failed
every request that overlaps a background eviction, which follows each deletion.

A noncurrent object has an index row in the scope of objects, under a bucket name that no listing can
ask for. Repair, status and `at-risk` thus find it with the scan that they already had.

## The model

Three requests out of 12 (writes, a write with outdated settings, deletions, expiry, holds and sweeps)
run on three versions, with every flush and eviction delayed arbitrarily: 117,061 states. It passed at
its first run. It finds a violation if eviction precedes the flush, if a flush ignores its revision, if
the sweep reads the version's register before the key's, or if a read never becomes outdated. It does
not cover listings, DeleteBucket or a key that changes its set.

## The simulation

One seed left a version unexpired. The clocks of all three nodes had jumped by hours, so the set had
dated it in the future. That is the documented limit of the set's clock, and the scenario now moves all
clocks past those dates before it expects expiry.

## Time

| Option | Why not |
|---|---|
| The gateway's clock | One fast clock ends every retention. One slow clock dates a new object in the past, and a rule expires it |
| The highest time that a key has seen | One wrong reading stays for good |
| **The median of 9 members** | Chosen. It takes one call without I/O, at most once a second per gateway and set |

Objects in buckets without rules are dated this way too, because a rule may be added later.

## Measurements

One client, 1 KiB objects, 3 nodes with 4 disks each in memory, debug builds, on a machine with a load
average near 100 on 32 cores. The two sides alternate request by request. Figures are the median
milliseconds of each third of the run, so only the comparison within a row means anything.

| Operation | Key with 1 version | Key with 10,300 versions |
|---|---|---|
| PutObject | 11.4, 19.2, 18.4 | 10.3, 19.4, 18.1 |
| GetObject | 2.7, 3.3, 2.9 | 3.0, 3.2, 3.1 |
| Delete the newest version | 17.0, 26.1, 26.0 | 18.0, 23.8, 26.3 |
| GetObject of the oldest version | 2.8, 2.9, 3.1 (it is current) | 4.0, 4.6, 4.9 |

| Bucket without versioning | Before | After |
|---|---|---|
| PutObject | 5.4, 12.0, 10.4 | 5.6, 11.6, 10.5 |
| GetObject | 2.2, 2.7, 2.7 | 2.3, 2.6, 2.6 |
| DeleteObject | 2.8, 4.9, 4.1 | 3.3, 5.8, 4.7 |

DeleteObject is 14 to 18% slower, because it now reads the bucket's settings: one round without a
write. A cached setting would let a node destroy an object after versioning had been acknowledged, and
a lease would make that depend on clocks.

## Clients

- Of the 79 tests of ceph/s3-tests that `-k '(version or object_lock or delete_marker) and not logging
  and not lifecycle'` selects, 72 pass and 1 is skipped. Two set ACLs. Four delete on a condition on
  size or time, which AWS has only in directory buckets. `garbage.lifecycle_day` was `10s`.
- rclone names a version by its time, so the versions of a key get distinct milliseconds.
- The first runbook used `rclone copyto --s3-versions` with the path of a version. rclone 1.60 copies
  nothing and exits with 0 if the key is in a directory; at the top of the bucket it works.
