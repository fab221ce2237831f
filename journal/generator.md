# One generator for the simulation

## Problem

The reviews list 55 defects, and 47 of them needed an operation, a fault or a check that no seed had.
Seeds ran in two modes with fixed weights. Settings never changed, drives were never full or damaged, an
fsync took no time, and no operator ran a command.

## The oracle for versions, locks and rules

| Option | Verdict |
|---|---|
| Add versions and settings to the search for a linearization | Not built. Each expiry is one more step of unknown outcome, and the search is exponential in those |
| Check the committed records as they cross the network | Not built. It would share the product's view of a record, and the product now asserts its transitions |
| Intervals: a version must be seen until something may have removed it | Chosen. It is polynomial, and an object without versioning is a `null` version |

Keys without settings also keep the search. One seed of the larger workload ran out of memory. We took the
search for the cause without confirming that, and it now accepts a key after 2 million steps.

## Reaching rare interleavings

| Mechanism | Why |
|---|---|
| A fault can start at a message, with a probability that falls with the count of its type | A list of methods would go stale, and a uniform choice picks periodic pings |
| Disk jobs are coroutines | An fsync must take time for group commit to run, and a job must be able to hang halfway. Register files are excluded, because redb holds mutexes |
| One request stalls after its n-th wakeup | The retry of a `null` lookup ran in none of 400 seeds. With stalls and an operation for `null` versions it ran 5 times in 300 |
| Whole operations run while a node is paused | Several defects need three requests between two steps of a worker |
| Half of the seeds use one group of operations, and prefer the faults that concern it | In a full mix, some deletion or rule explains nearly every missing version |
| A sixth of the rounds has no fault | Only then is any `NoQuorum`, or a status other than healthy, a violation |

Independent draws were not enough. In a first run, 33 of 73 mutations survived 124 seeds each. Some operations
now bring their own fault or second client, with random timing: a slow read with a deletion, a write during
a partition, a deletion during a clock jump, and an owner who stops an expiry. They were written for
survivors, so catching those says less about unknown defects than the first run does.

The changes between the two runs were made together, and were not measured singly:

| Mutation | First run | Seeds until it was caught afterwards |
|---|---|---|
| `group_commit_skips_fsync` | Survived | 1 |
| `waiting_read_has_no_lease`, `interrupted_change_is_refused` | Survived | 4 |
| `unreadable_progress_fails_disk` | Survived | 12 |
| `shared_read_is_stale`, `pending_settings_need_home` | Survived | 24 |
| `wall_clocks_are_trusted`, `client_crash_cancels_commit`, `retention_uses_wall_clocks` | Survived | 28, 39 and 43 |
| `status_trusts_outdated_index` | Survived | About 60 |

## Defects that it found

| Defect | Outcome |
|---|---|
| Status was healthy although shards of an open upload had been truncated while their node was down | Fixed |
| `can-stop` counted 9 holders for a part with 8 | It now counts only durable shards |
| Overlapping attempts made status `degraded` without any fault | Fixed |
| A gateway with a wrong clock let a delayed part replace a later one | Fixed |
| A first attempt that is delayed across the rise of the cluster version is applied again | Documented, because a forked client's call looks the same |

## Wrong guesses about the checks

- A default retention was applied to delete markers, and a change of unknown outcome counted as proof that its version existed.
- Clients chose dead nodes, so a read from 8 survivors timed out in a large cluster.
- The queue's timeout was measured from the start of the request, which includes a lookup.
- The network lacked the handshake's exchange of versions, so an added node logged calls in the old format.
- Repeated answers differ in a hot key's date, and in the deletion of a unique id on a busy key.

## Cost

A seed took about 0.7 CPU seconds before and 1.3 after the first version, on a loaded machine. The profile is flat:
the largest part of the product is redb's commit at 9%, and the clients and checks take 4%.

## Independent review of the relaxed checks

A reviewer who wrote none of this compared the checks with those of 0.2.0. A relaxation stayed only if the old check
demanded more than the promises. With the restored checks, CI's seeds and 1,070 others (from 50,000) passed.

| Relaxation | Verdict | Reason |
|---|---|---|
| The search accepts a key after 2 million steps | Counted and bounded | It was silent. It happened for 1 key in CI's 574 seeds, and 2 in the other 1,070. CI fails above 5, which is 1% of 500 seeds. Those keys get only the check of intervals |
| P4 is one of several final checks | Restored | It had fallen from 300 seeds to a fraction of 200, and addressing to a tenth. 300 further seeds now check both. Checking P4 before each final check would have given that check only restarted nodes |
| 200 seeds instead of 360 | Restored | At least 500 now run |
| P8's wait starts at queueing | Kept, and tightened | The old check started there too. But each return to the queue restarted the check's timeout, and no longer does |
| ListParts may omit a lost part | Kept | The old check required it to list an unreadable part. The new one needs under 8 shards on the drives, and 2 members with losses |
| Repeated answers lack the date | Restored | Only the S3 layer computes the visible date, so the stated reason was wrong. A date can differ only beyond a key's newest 128 answers |
| Repeated answers lack the delete-marker flag | Restored below 32 calls on a key | The product omits such an answer only from 64 answers, and the repetition changes nothing. That is now documented |
| `can-stop` ignores unreadable bodies | Kept | The check is new, and the command speaks only of readable data |
| `can-stop` ignores files lost while a node was down | Kept | The product counts a disk before its whole pass, which the limits now say. The check is wider than that: it excuses the member until the round converges |
| One deletion at 0 free bytes | Kept | The check is new, and the limits promise only the preallocated blocks. It does not prove the documented 96 KiB for deletions |
| 11 minutes if most clocks are wrong | Kept for durations, 310 s for a client's date | A duration can start 5 minutes early and end 5 early, and a restarted node's count can lag by 1. The manual said 5, and was wrong. The bound is derived from the code, not measured |
| No bound in upgrade and expansion seeds, and the time is stored first | Kept | Only if 5 clocks of a set were wrong, and a set without a counted time has no reference. The limits now say so. The check is wider than that: it also excuses the older sets of an expansion, and later rounds |
| Upgrade seeds use random ids | Kept | The old seeds had only unique ids. An answer from 0.2.0 has no attempt number, and the manual limits the promise accordingly |
| The isolated set waits for the upgrade | Kept | The check is new, and until version 3 a frozen bucket needs its home, as documented |

One more difference remains: the search for a linearization omits configurable buckets, which the main bucket is in 55% of seeds.

**The audit's rule for ListParts** (1ca608b) is accepted. The old rule required an unreadable part to be listed. An
omission now needs state losses that leave a possible winner under 8 holders before any recovery, by the same predicate
as P1's rule. A wrong body is still a violation, and Complete must now agree with the listing.

**Ended uploads** (99e047d) is accepted. The flag is set only after a quorum read finds the upload closed, and a status
with a barrier ignores it, so that status is as strict as before. The flag is never cleared. If a Complete or Abort that
got 500 is read and then disappears, the dashboard omits that upload, while status still counts it.
