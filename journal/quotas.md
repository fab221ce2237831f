# Quotas

## The problem

No bucket had a limit, and `usage` omitted open uploads. At the brief's peak those hold up to 80 TB, so a limit without them would be
passed by that much before it noticed anything.

Only the chosen options were built, so the others have no measurements.

## Counting

| Option | Why not, or why |
|---|---|
| A counter in the bucket's record | Every write would change one register on one set, which ends both the scaling and "a request needs only its own set" |
| Each set enforces an equal share | Masters go to the best of 4 sets, and a bucket may have fewer masters than there are sets |
| Every node polls every set | A member must first bring its index and its uploads up to date, which 48 nodes would request 10 times a second |
| **Each set's coordinator pushes its share to every node** | Chosen. It refreshes both every 5 s for backfill anyway. With 48 sets and 48 nodes that is 460 small calls a second, and none without a quota |

The quota is an index entry of the bucket's record, and a group of the [index totals](index-totals.md). A coordinator therefore
knows from memory whether any quota exists.

## Storing the limit

The first version was a new kind of pending change. The test of the released formats forbids a new variant in a stored enum, and a pending
state only serves settings that protect data. The home now changes the quota in one step, after every set has the previous revision.

A separate record by bucket name would have outlived its bucket, and surprised whoever reused the name.

## Refusing

A write checks the sum in memory. Only before a refusal does it read the bucket, so that an operator who raises a quota for a waiting
render need not wait for the next report.

A PutObject can fill the bucket and lose its response. Its retry would then get 403 for an object that exists, and its client would report a
failure. So the refusal first asks the key whether that invocation has published anything.

UploadPartCopy is a part, not a copy: refusing it would break a promotion that has begun.

## A node without reports

A restarted node accepted 35 masters in a full bucket during 3 restarts, because no report and no quota looked the same.

| Option | Verdict |
|---|---|
| Sets also report that no quota exists | 460 calls a second in every idle cluster of 48 nodes, and each start would delay writes by up to 5 s |
| The node's own disks say whether a quota exists | They are outdated after a pause, and a node may have none |
| **The bucket's record says it** | Chosen. Every write reads that record anyway, so the node remembers for 20 s that it had no quota. Only the first write after an idle time reads it once more |

With a quota, the node asks its peers for their reports, which also gives it the last figure of a set that is down. It first counted only the other sets if no peer had one,
because a 503 would stop all ingest into the bucket for as long as one set is down.

Those 10 s used to pass without any question to the peers if no write arrived meanwhile. The node then accepted 5 of 5 objects at 4 times the quota.
It now omits a set only after it has asked. A node that has had that set's report since its start does not ask, so a set's failure delays no write there.

## A set that stays down after a restart of the others

All reports were in memory, so after a power failure from which one set did not return, a full bucket accepted writes again.

| Option | Verdict |
|---|---|
| 503 while a figure is missing | Right, but alone it would stop ingest after just that power failure |
| Each set stores the others' figures in a register | Not built. A write on 12 disks of every set each 5 s during ingest, and a reader must still compare all sets, because its own may have been down longer |
| **Every node stores the reports in its state directory, and 503 remains for a figure that no node has** | Chosen. At most one small write a second for each node, and none while no usage changes |

A report has its set's counted time, because ages do not survive a restart. A node asks all nodes instead of those of its set, once after its start.

## The usage of a prefix

The totals are by bucket. A scan of each set's index would be faster than a listing, but it has to apply unflushed versions, page around
the call timeout and choose a current member, and the listing does all that already. It needs an admin key, because sizes by prefix reveal
names one character at a time.

## Left to do

- A prefix of 100 million frames takes as long as their listing.
- Status does not name a bucket that is over its quota; the alert and `usage` do.
