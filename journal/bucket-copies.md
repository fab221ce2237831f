# A copy of every bucket on every set

With two sets and 5 disks of one failed, 40 PUTs went into each of 7 buckets. Six buckets took 14 to
24, as expected. The seventh took none: every write read its bucket's register, and that was on the
lost set. On a site of 48 sets, any one lost set would stop all ingest into 1 bucket in 48, and the
studio uses few buckets.

## Options

| Option | Problem |
|---|---|
| Cache the bucket on each gateway under a lease | Safety would depend on clocks |
| Commit at the register, then update the copies | A gateway that crashes in between leaves versioning on according to the register and off on some sets, where an overwrite then destroys a version. The model's `NoFreeze` shows it |
| The bucket's register on a quorum of sets | A write reads several sets, and a cluster of two gains nothing |
| **Freeze every copy, commit, update** | A change needs every set |

Only the last was built. A copy is just the latest value of the register that a set has received, with
a revision number, so freezing, updating and repairing are one idempotent merge. The home set has no
copy, which leaves a cluster of one set as it was.

A writer cancels a deletion but not a change of settings: it reads the register instead. Otherwise a
busy bucket could never be configured. Writers also do not install copies, because 400 clients would
all try at once. One disk of the home does that every 3 s.

## What was wrong at first

- The update after a commit chose its sets when it was sent. A gateway that creates a bucket and
  pauses could, after a deletion and an expansion, give the new set a live copy that no change had
  frozen. The sets are now chosen before the commit (`SetsChosenAfterCommit` in the model).
- A reset of the home restarts the revisions at 0, so no copy would ever accept another update. The
  register now adopts a copy that is ahead of it, which also saves buckets that a reset used to lose.
- A node kept the last committed round of a register by its id alone, to skip the next prepare phase.
  With one id on many sets, it would have continued one set's round on another.

The model covers 5 mixes of 4 concurrent requests with up to 22,852 states each, and catches all 5
weakened variants.

## Cost

A write still makes one read of 12 disks for its bucket, now on its own set. The latency of small
PutObjects was not compared.

## The rules in 0.2.0

[Cluster records](cluster-records.md) has replaced these.

A bucket's register alone decides its state, and every other set has a copy. A write reads only the
copy on its own set, and a GET of an existing object reads none. A change of settings or a deletion:

1. Freezes the register, and then the copy on every set of the current map.
2. Commits at the register, unless someone has cancelled the change.
3. Updates the copies.

A copy that is not frozen is therefore current, and a reader whose copy is frozen or absent asks the
register. Every 3 s, a disk of the bucket's home set supplies the copies that are missing, as after an
upgrade or an outage. It cancels a change that has been frozen for a minute. If the home is reset, its
buckets are restored from the copies.

| Request | Sets that it needs |
|---|---|
| A write or a deletion in an existing bucket | The key's own |
| HeadBucket, or CreateBucket of an existing bucket | Any one |
| CreateBucket, and the answer `NoSuchBucket` | The bucket's home |
| DeleteBucket, or a change of settings | All |

DeleteBucket must also make sure that no object appears afterwards:

| Writer | DeleteBucket |
|---|---|
| 1. Commit `Completing` on the key | 1. Freeze the bucket |
| 2. Read the bucket; cancel any deletion | 2. Scan the uploads; reopen each `Completing` one |
| 3. Publish, if its epoch still runs | 3. Scan the objects; fail if there is one |
| | 4. Delete the bucket, unless that was cancelled |

At least one side sees the other's mark and ends the other's attempt. Open multipart uploads do not
prevent the deletion. They are aborted, and cannot be completed in a later bucket of the same name.
