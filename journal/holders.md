# Binding holders to their files

## The problem

Four interleavings, found by reading the code and then reproduced, recorded 12 holders with a healthy
status while 7 to 9 disks had the object. 36,543 requests under random faults had shown none of them.

| Interleaving | Cause |
|---|---|
| Two identical Completes choose different attempts; the loser adds its late disks | `update_holders` compared only the upload id |
| Disks are rolled back and catch up while Complete waits for its ninth reply | Manifest replies had no start numbers, and a disk trusted the record |
| Shards are truncated before Complete | Storing a manifest only listed the directory |
| Disks without labels return in each other's slots | Repair reused files by name |

## Start numbers

| Option | Result |
|---|---|
| Compare the start numbers of the manifest replies with each other | Not enough: all 12 replies can predate the rollback. Kept, because `Tally` does it anyway |
| Ask the holders again before publishing | Not built. It costs a round, and the gateway can pause after it |
| Acceptors reject a change that ignores a start; the prepare phase may still be skipped | Built first. 1 of 600 seeds failed |
| The same, always with a prepare phase | 2 of 1,500 seeds failed. A sharded PutObject takes 4 register rounds instead of 3 |
| The same, and the gateway's own disks get the accept only after another member has accepted | Chosen. 1 of 2,000 seeds failed |

The wrong guess was that a member which misses a start is rare. The disk of a paused gateway always
is one. It accepted the outdated holders that the other 11 rejected, and Paxos made the retry adopt
them. The model has atomic registers and cannot see this; the simulation did.

## The remaining interval

If a holder is rolled back and catches up between the prepare and accept phases, and a member that
missed its start accepts, the holder is recorded. The fence is now checked inside the register
writer, so a start that waits in the same queue is no longer missed. A partition still causes it: with
a fault directed at it, 3 of 600 seeds failed the check that a holder may lack files only if a drive
had the record before it recovered.

No acceptor can pass that check. Let X be the first to accept and H the holder. Compare two runs in
which X is cut off from H: in one X accepts and then H is rolled back and catches up, and in the other
the order is reversed. X and H receive the same messages in both, so every disk ends in the same
state. The first run is a loss just after the publication began to spread, which any protocol must
tolerate. A further round before the accept only moves the interval.

| Option | Result |
|---|---|
| The retry removes the holders that it knows to have started again | Not built. Any reader can commit the record first, and a plain restart would remove a good holder |
| Record a start number with each holder | Not built. Every restart would invalidate every record of the disk, and its own check of the files says more |
| Make the effect equal to that of a later loss (chosen) | See below |

The two differed in one way. A disk that is rolled back later gets the record in its catch-up, and
checks its files before status counts it. H had caught up before the record existed. If it also missed
the accept, status counted it and was healthy until anti-entropy delivered the record. H now remembers
the uploads that were open at its catch-up, and reads their committed records before it reports to
status.

600 random seeds did not notice the removal of that check, and neither did the first directed test:
the retry's backoff let anti-entropy deliver the record before Complete returned.
`status_shows_a_holder_that_was_rolled_back_during_the_publication` now blocks it, and fails without the check.

The simulation's holder check now also excuses this interval, and only this: a member must have
accepted the record in a round that began before the recovery, without knowing a start that the round
lacked. The completion model has atomic registers and was not extended; the argument above and the
simulation decided this case. [review-holders.md](review-holders.md) makes that check stricter.

## Which footers are read

The times are estimates at 8 ms per seek; no hard disk was measured.

| Option | Complete of 10,000 parts | Cold inventory pass |
|---|---|---|
| Every footer | 80 s per disk, above the 30 s timeout | One seek per shard |
| Every footer when a disk without a label opens | Nothing | Nothing, but a full disk would not serve for hours |
| Every size, a sample of footers, and all after a mismatch (chosen) | 0.3 s and the inodes | One more seek per object |

A sample suffices if a directory never mixes two members' shards, so the first commit to an existing
directory reads one footer. A single file that someone copies between disks can escape the sample of
an object with over 32 parts. Reads and scrub find it, as they find a flipped bit.

## The check when a record first names a disk

To spare small PUTs a database read and a disk job, the first version trusted the check that had
stored the manifest for 1 s if the object was below 1 MiB. The new audit phase deleted the shards of a
7 KB object within 0.8 s, and status stayed healthy. The exception was removed. Its cost to small
sharded PUTs, and that of the prepare phase, were not measured.

## The checks against the old behaviour

| Check | Reverted | Result |
|---|---|---|
| Completion model | The hash in `update_holders` | Counterexample of 6 steps |
| Completion model | Start numbers | Counterexample of 5 steps |
| Simulation, earlier faults | Both | 0 of 300 seeds fail, so a directed fault was added |
| Simulation, with a rollback before the publication | Start numbers | 3 of 300 seeds fail |
| Audit | Release 0.1.0 | 12 recorded and 8 real holders in 3 of 3 cases; status exits with 0 |

No simulated seed reached two Completes with different manifests; only the model covers that. Under
random faults the audit still excuses a disk that lost state during a request, because it cannot
tell whether the publication came first. Its directed phase excuses none.

## Suspicions

- **Repair from an uncommitted record with another manifest.** Real: it is the model's 6-step
  counterexample. The hash in `update_holders` closes it.
- **Every shard but no manifest, after successive wipes and backfill.** By reasoning, it was real: the
  replies of all wiped disks counted. Each wipe is a start, so Complete now stores the manifest again.
  It still needs the remaining interval above to cover the loss of every holder.
- **A publication on 8 disks that is read, and then lost for good.** By reasoning, real, and it cannot
  be closed. A reader that reaches only those 8 must serve the object, which may be acknowledged with
  its ninth disk down. After 4 of them roll back, a reader of those 4 and the other 4 sees exactly the
  state of an unpublished upload, and must serve that too. A write-back by these 8 then outranks the
  publication, and Abort succeeds. The Complete got 500, so no acknowledged object is lost.

## The footer sample in 0.2.0

A footer costs a hard disk one seek, so a disk reads up to 32 per object before it becomes a holder,
and one in later checks. For parts of 8 MiB or more, it skips the 32 while it is itself adding shards
to the upload, because it has then made the check below. After a mismatch it reads them all. It also reads one before it first adds a
shard to an existing directory, so the shards of another slot never hide among its own.

## Why a rollback during the publishing round is tolerable

A member that missed the disk's restart cannot tell that rollback from a loss just after the publication,
and a later round must keep what that member accepted. The effect is the same too: every recorded
holder had the files at some time during the request, status does not count the disk, and repair
rebuilds it.
