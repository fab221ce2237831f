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
