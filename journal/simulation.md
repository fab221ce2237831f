# Deterministic simulation

## Problem

The model checks cover the pure state machines. Most of the code is around them: caches, a
write-ahead log, retries, background tasks and fsync order. A real cluster cannot lose unsynced
writes on one machine, and does not repeat a failure.

## Where the seams are

| Option | Verdict |
|---|---|
| Replace whole disks with a model | Not built. A missing fsync, or a defect in the register storage, would be invisible. Both kinds were later found or injected. |
| Replace TCP (`turmoil`) | Not built. It would cover `rpc`, but the data path uses `splice`, socket options and vectored writes, which would need a second code path. |
| Replace the file system, the job executor, the frame transport and task spawning | Chosen. redb runs unchanged through its storage backend. A seed costs about 0.45 CPU seconds. |

`tokio::sync::watch` wakes its receivers in random order, so biased `select!` alone is not
deterministic. The runtime's own generator is seeded, which needs `--cfg tokio_unstable`. A test runs
24 seeds twice and compares the next random number.

## Defects that it found

| Seeds that failed | Defect | Fix |
|---|---|---|
| 3 of about 300 | A marker stored during a PutObject was never deleted | The sweep also examines single-part objects |
| 5 of about 4,000 | A temporary file stayed for good if its removal failed | All temporary files share one retry list |
| 3 of 64 | With the new write-ahead log, the read cache could return a register from before a checkpoint. This broke safety. | The cache follows checkpoints |
| 2 of 2,400 | After a clock jump, timestamps in the future kept an upload of a deleted bucket alive | A time far in the future counts as idle |
| 2 of 8,000 | A commit reported an error but deleted an object. Repair never heard of it, and status stayed degraded. | Each inventory pass rechecks the known deficits |
| 1 of 8,000 | Four disks lost state, and served again while too few peers answered to decide their markers. Three more lost state, and an acknowledged part looked absent. | See below |

In the last row, 7 disks had lost state and not finished catching up, which is outside the fault model.
The defect was that status did not say so. Such a disk now reports that it is behind, and retries every
2 s instead of every 24 s. We looked for a way to answer correctly even then:

| Option | Why not |
|---|---|
| The disk does not serve until its markers are decided | One stray commit of an open upload would keep 8 survivors from serving any object (P4) |
| The disk durably records its doubt, and counts as silent for that attempt | A commit on one disk, a power failure and a staggered restart leave the same records. ListParts would get 503 until the part is sent again |
| A doubted attempt wins | In that same history, an unreadable attempt would hide the acknowledged one |

Each harms a history inside the fault model, for a part that has fewer than 5 shards either way.

The first change to the simulation made it wait for the disks' report before the next loss. The
[audit](audit.md) objected, rightly: every other check lost those schedules too. The original timing is
back. ListParts may now differ for one part only if more than 4 disks were behind at once and that
part has fewer than 5 shards on the drives, and the run counts each such case. With successive losses
in every round instead of 15% of them, it applied in 1 of 8,000 seeds, and no seed failed.

A seed reproduces its failure only on the commit where it was found, because any change to the code
shifts the schedule. [One generator](generator.md) has since replaced the modes that this page measured.

## Runs of 100,000 seeds

| Commit | Result |
|---|---|
| `288424d` | 99,998 passed. Seeds 18,494 and 52,717 failed |
| `1f42e81` | Interrupted after 98,600 seeds, which all passed |
| `fb09950` | 99,999 passed. Seed 6,151 failed. The ListParts exception applied to 5 parts |

In all three failures the test was wrong. The first two had one cause. After 5 or more state losses, a tiny part had 7 shards left and
was still readable, because its bytes fit in fewer than 8. The test took "readable" for "repairable".
It now requires status to report such an object, and a model that had not written that change
reviewed it.

In seed 6,151, a client gave up on a DeleteBucket that a paused gateway held. The gateway resumed 39 s
later and deleted the empty bucket, just after the convergence check had confirmed that it existed.
The check now requires such a history to be linearizable, and creates the bucket again. The seed
passes with the same schedule.

## Can the checks fail?

Each row is one edit to a scratch copy of the product.

| Edit | Seeds that failed | Caught by |
|---|---|---|
| No fsync of a shard file | 300 of 300 | Fewer than 9 drives had synced an acknowledged part |
| No fsync of the upload's directory | 300 of 300 | The same |
| No fsync of that directory's parent | 300 of 300 | The same |
| No fsync of manifests and labels | 299 of 300 | 8 survivors could not serve, or the set never returned |
| No fsync of the register log | 17 of 300 | Lost uploads, leaked files, histories that are not linearizable |
| A part is acknowledged at 8 commits | 44 of 300 | Fewer than 9 drives had synced it |
| A register is read from 3 disks | 94 of 3,000 | Histories, lost uploads |
| A register is read from 4 disks | 20 of 3,000 | Histories |
| A register is changed on 6 disks | 1 of 3,000 | Histories |
| Complete skips the intersection of holders, on the gateway and on the disks | 8 of 300 | Fewer than 9 drives had every part |
| A disk serves without catching up | 13 of 300 | Missing parts, lost uploads, histories |
| An inline PutObject does not confirm its bucket | 147 of 300 | Histories |

Two edits passed at first, and each showed a hole in the simulation:

- **No catch-up** broke no promise in 300 seeds. Quorums of 8 and 9 mask 4 lost disks by themselves,
  and the faults never exceeded 4 between two repairs. Disks now also lose state in turn, up to all 12.
- **Reading from 4 disks** passed 3,000 seeds. Clients sat in timeouts during a fault, so few reads
  saw its middle. A hundred reads per round now start at random times, whatever the others do.

A change quorum of 6 still intersects a read quorum of 8, and the 300 seeds of a test run would miss
it. That is why a protocol change needs thousands of seeds.

## Wrong guesses about the checker

Some seeds never ended and took over 10 GB. That looked like a livelock in the store, but was the
linearizability search, twice. Each timed-out request, and each concurrent read, doubled its states.
It now applies a request of unknown outcome only where that changes the state, applies equal ones in
order, and skips a read that spans an equal read.

## Timeouts that the simulation caused

| Seeds on a81ea16 | Cause | Fix |
|---|---|---|
| 30356, 110351, 200819 | The removal of a lock got 500 just after full drives were freed. The check never repeated it, and waited for the version to expire | It is repeated until it has an answer |
| 80662 | At least 25 locked versions needed as many consecutive HEADs without a failure, while 1 of 6 gateways could send nothing | Each HEAD gets 4 attempts |
| 80771 | A job was suspended in a retired register database with the overlay's mutex, which deadlocked the seed's one thread | Register files are exempt in every directory |
