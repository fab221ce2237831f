# Retiring a lost set instead of reviving it

## Problem

Until 0.2.0, `reset-set` merged the survivors' registers onto the blank disks and corrected them with a hand-written
round of Paxos, whose ballot came from the wall clock. Nothing told the two histories of the set apart. 17 entries of
the review journals needed a reset, and a further review reproduced 7 more cases. In the worst, the runbook's own
recovery deleted every master written after the reset. Each fix had closed one path for old state.

## The successor's identity

| Option | Verdict |
|---|---|
| A lower bound on the set's ballots | 12 old disks agree with each other, so they would undo the reset |
| A new set id | Needs no change of the envelope, but the id indexes the map, homes, forwards, status and metrics, and retired ids leave holes in all of them |
| **The same id and a generation** | Chosen. It fits above the member index in the address, so a set that was never reset keeps its bytes on the wire |

A counter alone is not enough. If all 12 disks of a one-set cluster are replaced twice, both resets would choose 1, and
a disk of the first successor would join the second. A generation therefore has 24 random bits, and starts at the
current second. The clock orders only generations that no disk of the cluster remembers; equality fences either way.

## Concurrent resets

With all sets lost there is no quorum to decide between two resets, and "the higher generation wins" lets a paused
reset retire a successor that has served since. The 12 disks are therefore a lock that any reset may take away. One
round of locking looked sufficient and is not: B locks disk 0, A locks all and formats disk 1, B locks disk 1, sees one
formatted disk, and later retires A's finished successor. A second round proves that a reset held all locks at once.

If several sets are lost, resetting one from the survivors of the others made the result depend on the order. The
last reset now fills all successors. That delays the first set's return until the operator has decided about the others.

## Salvage

| Option | Verdict |
|---|---|
| Upload conditionally, as a client does | Changes version ids and dates, and `If-None-Match` cannot see a deletion |
| Copy each old shard to the same member, then repair | Built first, and failed its test: with exactly 8 old disks, one successor disk that is down or full leaves 7. Survivors also needed twice their space |
| **Decode from the old disks; survivors link** | Chosen. All bytes pass through one node |

A deletion of a key that the successor does not know must still win. A time of deletion in the record would depend on
clocks, and a tombstone register stays behind when the empty key moves to another set. The key's record instead has a
small log, in generations, that moves with the key.

## What an independent review found

| Defect | Fix |
|---|---|
| A second reset copied only keys with versions, so it dropped the log of a deleted key, and salvage then resurrected the object | Such a log has an index row, and a reset copies it first |
| The log's overflow meant "all older versions are deleted", also for the next reset. After 33 deletions that reset dropped live versions | Entries have a generation and merge into ranges. A key's own new versions are not logged |
| Sequences came from the clock, so a later write superseded an unknown version whose clock had been ahead | A successor adds an offset from its generation. Between two successors that covers 24 days of error for each second between their resets |
| A rule removed a delete marker that seemed to be alone, and salvage made the deleted object current | The log keeps the marker |
| A DELETE in a bucket that had lost its versioning superseded all old versions, even held ones | It becomes a delete marker |
| After a total loss, rclone's CreateBucket outranked the old bucket and its object lock. Revocations and empty buckets returned only together with an object | Salvage lists and restores records by themselves |
| A version from outdated survivors never got its lock | Salvage adds it |
| Salvage filled a bucket that had been deleted and created again | The bucket's record has its deleted generations |

## Ballots

Ordinary proposers took their first ballot from the wall clock only to avoid a rejection. They now use one logical
clock per node, which follows monotonic time and jumps to every ballot that a rejection reports.

## Disks from before a reset by 0.2.0

Their labels look like those of disks that were merely away during the upgrade, which must rejoin without an operator.
Comparing start numbers would also refuse a disk that crashed while it started. Release 0.4.0
[records the disks that serve](bugs/disk_from_before_0_2_0_reset_undoes_later_writes.md). The rules for orphaned versions stay for sets that 0.2.0 has reset.

Five reproductions of that reset's defects depend on its messages, or on old disks that serve. These tests cover their cases now:

| Case | Test |
|---|---|
| An old disk makes a second owner; old disks destroy later masters | `old_disk_at_its_position_is_refused_until_it_is_erased`, and `return_old_drives` in the simulation |
| A refused request discards an old master | `salvage_restores_the_disks_from_before_concurrent_formats` |
| Disks lose their database again during a reset | `disks_that_restart_during_a_reset_do_not_serve_without_the_forwards`, and the model check with two further losses |
| A reply to a failed reset arrives during the next | The model checks of two resets, and the simulation's concurrent resets with late calls |

## Model checks

| Check | States | Safeguards whose removal it catches |
|---|---|---|
| Two resets | 6,501 | The second round of locks; the lock itself; resuming a formatted successor |
| Two resets, and two further losses | 176,876 | A new generation for a successor with under 8 disks |
| Two resets of a home, with 3 writes | 209,673 | Restoring forwards, and only to unchanged records; cancelling and requiring invitations |
| The same of an owner | 115,204 | Asking the home; renewing its forward |
| Late resets and salvage, with writes and deletions | 11,517 to 65,094 | The log of changes |

## What the simulation found

Its last phase loses sets, resets and salvages them under faults, and expects every key as if nothing had been lost.

| Failure | Fix |
|---|---|
| A listing omitted the noncurrent versions of a salvaged key, because it took the set from the upload id | After any reset it asks for the key's owner |
| Two resets that were repeated in step took each other's locks for ever | Locking is retried with a random backoff |
| An added set could not be reset after an older node had reset the first set without knowing of it | A configured set can always be reset |
| One set's reset activated another successor, of which one survivor had not been retired and so stayed refused | It waits for that set's own reset |

## Old disks at the start of a node

3 of about 25,000 seeds read a stale or missing version from a node with a newer disk, after 11 old disks had returned.
The check was right. The start of a node had four gaps:

| Gap | Fix |
|---|---|
| Only the node's disks waited for its labels. Its gateway already sent the first generation to old disks elsewhere | Every call to a member waits. A late S3 listener would not have covered the workers |
| A starting node answered peers before it had read its labels, and asked them without having done so | Both read the labels first |
| It took the first 4 replies of 8 peers, and so usually missed a single node that knew | It waits for 16 replies, or for all peers |
| A pause of 1 s used up the timeout (found by reading) | The timeout passes in 10 steps |

Asking all nodes would make a cold start of 480 nodes all-to-all. The timeout stays, because a stalled disk must not stop
its node. The simulation now also starts the informed node after the old disks serve, and reads from it at once.

After those fixes, 1 of about 26,500 seeds still failed in the same way. The only newer disk was slow, and took over 1 s to give its
label. The timeout for labels is now 10 s, with which that seed passes. It remains a limit: without a timeout, one stalled disk
would keep its node's other 11 out of service.
