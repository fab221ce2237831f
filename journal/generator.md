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
