# One mechanism for the records that every set stores

The map, the revoked keys and the buckets each had their own write to all sets, background loop, step
in an expansion and step in a reset. Retirements would have been a fourth, and omitting a piece
compiled. Three defects came from that design:

- A gateway crashed during PutBucketTagging, and the bucket's home then lost its quorum. Every copy was
  frozen, so all writes on the healthy set got 503 for as long as the home was down.
- With frozen copies and a late home, each branch of a search asked the home: 327 calls per Create at
  48 sets, against 3.6.
- A reset restored the forwards from the survivors of other lost sets, but not the buckets.

## Options

| Option | Problem |
|---|---|
| One record with a version for everything, decided by one set | Changes are serial, every bucket is in each read, and the loss of that set needs its own procedure. Revocation must work without it. All stored records would migrate |
| A shorter timeout for frozen copies | Only the home can cancel, so its outage still stops every writer |
| **The existing registers behind one trait with a merge** | A bucket has two stored forms, for its home and for other sets |

Only the last was built. Records that no request of version 3 has changed keep their bytes, so old and
new nodes share them.

## Replication

If every set's coordinator finished stuck changes, their reads would be all-to-all. Only the home's
does. All others compare one of their disks with one disk of a random set, which takes a few calls per
pass for any number of buckets. 0.2.0 scanned the index of 24 disks per set every 3 s, and a scan forces
a checkpoint. A pass now scans one disk.

A pending copy is trusted, unlike a frozen one. A paused gateway could therefore give an added set a
bucket that had been deleted since (`TombstoneNotCopied` in the model). A changed bucket now keeps an
index row after its deletion, and a joining set copies it.

## Deletion

| Option | Problem |
|---|---|
| A writer cancels on the home, as in 0.2.0 | The whole scan of the bucket depends on the home |
| A write revives a bucket whose deletion is unfinished | A client sees 404, and then the bucket again |
| The bucket is deleted once every set has voted, with no decider | The failure of *any* set in the last round stops writers |
| **A writer cancels a proposal on its own set, and a prepared deletion on the home** | The failure of the home in the last round stops writers |

Some such state is unavoidable, as in any atomic commit. A set that has voted and is then alone cannot
tell whether a client has seen 404 or has stored an object. In that state the bucket is empty and about
to be deleted.

## The mixed period

A record of version 2 has no room for a pending value. New nodes first refused changes of settings and
DeleteBucket until the upgrade had finished, which broke working programs for as long as an upgrade takes.
They now run the freeze protocol of 0.2.0, in about 80 lines. Version 2 logs only one kind of refusal, so
`BucketNotEmpty` and `NoSuchBucket` are logged under an id that includes the kind, which old nodes ignore.

## What the model check found

Both concern the loss of the home during a change, and neither was noticed in the design.

- A writer read a bucket from the home and stored it on its own set after the successor had copied the
  records. It now reads the home again. A commit to all sets reads all of them again for the same reason.
- A delayed value of the lost home had the same revision as another value of its successor. Values are
  now ordered by the home's generation first, and a successor restarts a prepared deletion.

A third was first accepted by relaxing the model. The lost home can have finished a suspension of versioning that its successor still has pending, so a write used it while
GetBucketVersioning showed the previous state. A successor now supersedes such a record only once it has finished the change, which gives the same value as the lost home's. A
read of the settings can therefore recognize it, and finishes it first. The model has no exception any more, and also checks the home's answer.

The check covers 11 mixes of requests with up to 66,222 states, and catches all 13 weakened variants.

## Load on the home

Calls to the home per Create, in the simulation with 48 nodes: 80 concurrent Creates, less the calls of
an idle period of equal length, in one run each. "Late" pauses 5 of the home's nodes for 1 s. The
figures of 0.2.0 are from real processes.

| | No change | No change, late | Pending | Pending, late |
|---|---|---|---|---|
| 8 sets, 0.2.0 | 19 | 27 | 29 | 51 |
| 8 sets | 22 | 20 | 22 | 25 |
| 48 sets, 0.2.0 | 3.6 | 5.3 | 15 | 327 |
| 48 sets | 3.0 | 5.0 | 2.2 | 5.7 |

In an experiment on 0.2.0, bounding the search alone gave 45 in the last column, and not asking the home
alone gave 4.5.

## A new bucket needs every set

CreateBucket without object lock needed only the home, and waited 2 s for the other sets. If those were down and the home was then lost, an
acknowledged bucket was gone.

| Option | Verdict |
|---|---|
| Commit every creation on all sets, as with object lock | Not enough. rclone sends CreateBucket before each upload, so an existing bucket must succeed with a set down. The SDK's retry after a 500 would take that path, and be acknowledged on the home alone |
| Require two sets for an existing bucket | Fails rclone in a cluster of two sets while one is down |
| Create the bucket with a pending change of its settings to the same values | Chosen. It needs no new format, and the replicator and status already finish and report such a change |

The cost is 503 for a new bucket while a set is down, and a second round on every set for each creation.
