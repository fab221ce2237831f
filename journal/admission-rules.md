# Which rules of admission pay

## The problem

[set-queue.md](set-queue.md#the-order) and [permit-time.md](permit-time.md#the-rules) gave a gain for 21 rules, but their exceptions and tie-breaks had none. Many unit tests had never been seen failing.

## The method

A temporary patch put every condition of the set's queue, the planner and the permits behind a switch: 67 in all. The pools and read credits were left out. With each switch off we ran the crate's tests.
Those without a recorded gain also ran in about 15 of 60 workloads of the queueing model, with one seed against two or three of the base. The workloads beyond those of `tests/queueing` were in a scratch copy.

**No test noticed 26 of the 67 switches.** After the changes below there are 68, and each fails a test.

Unless a row names other nodes, slow clients share one node of 32 permits with 4 fast ones. Each has 16 parts in flight, and a percentage is the goodput of the fast ones.

## Deleted

| Rule | Workload | With it | Without it |
|---|---|---|---|
| A slow sender's last attempt gets a permit beyond the share, at once | 32 clients with parts of 224 s; 30 slow clients | 73%; 17 masters fail | 84%; 3 fail |
| The oldest upload is never given up | One client with 130 s in flight | 6 masters fail | 3 fail |
| No retry goes first while the node's plan gives up uploads | All 15 | The same | |

## Changed

| Change | Workload | Before | After |
|---|---|---|---|
| Only a body that is about to fail for good exceeds the slow share. Before, any near its timeout did, and the fast clients then evicted the second attempts that it had joined | 32 uploads trickle; 32 clients with parts of 224 s | 52%; 49% | 71%; 73% |
| A sender is not proved fast within 2 minutes of a slow body. A slow client's body that has the link to itself ends quickly, and its next 16 then took any permit | 16 clients at 180 Mbit/s; 10 at 140 | 39%, 2 masters fail; 74% | 62%, none fails; 82% |
| The same | 30 clients at 180 Mbit/s | 8%, 1 fails | 21 to 27%, **7 to 14 fail** |
| A full queue refuses first attempts first, but no longer second ones before third ones. Every part had climbed to its third attempt, which used up all retry quotas | 12 queues of 64 overflow for 5 minutes; goodput of all | 37% | 93% |
| Fewer uploads share a set equally as its queue grows | Arrivals at twice the capacity: completed masters, mean time of one | 90%, 110 s | 106%, 101 s |
| The same | 24 clients that abandon parts after 30 s: second attempts | 128 | 194 |

The 30 slow clients are beyond what one node can serve, and 17 failed before all three changes. Over 100% is possible because masters that were half done at the window's start complete in it.

## Kept

| Rule that is off | Workload | With it | Without it |
|---|---|---|---|
| Nothing is refused if one attempt covers all | 24 clients on 12 nodes, 45 s in flight | No second attempt | 572 |
| The oldest uploads need no third attempt | 8 clients, 110 s, 1 hour | No master fails | 7 fail |
| The bodies ahead of a near deadline hurry too | Masters of 64 parts, 250 s; goodput of all | 98% | 90% |
| The plan has a margin of 20% | 8 clients, 130 s; the same | 95% | 90% |
| Only grants with a backlog measure the rate | 24 clients with 90 s start after 25 quiet minutes | No third attempt | 48 |
| The oldest uploads share equally | Time of a master of 300 parts beside those of 3,000 | 362 s | 659 s |
| A PutObject is among them | Its wait beside 24 clients | 15 s | 41 s |
| A stream has one attempt | 8 streaming clients beside 100 s in flight | None of 168 is refused | 49 of 54 |
| A wait counts against permit time | 16 slow clients | No master fails | 8 fail |
| Permit time decays | 5 slow clients | 1 third attempt | 24 |
| A last attempt precedes a second one | Permits are the limit, 90 s in flight | No master fails | 1 fails |
| A body that is about to fail exceeds the slow share | 27 streams of one client | None fails | 3 fail |
| Not so below the minimum rate | 32 uploads trickle | 72% | 67% |
| A slow sender without a permit returns its set's grant | The same | 72% | 27% |
| A sender that has proved fast exceeds the slow share | One client with 64 parts of 4 s each | 50% | 42% |
| Above the minimum rate, eviction needs an exceeded share | 32 clients with parts of 224 s | 73% | 26% |
| It spares a body that cannot be sent again | 40 streaming clients | 20 fail | 161 |
| It spares one near its end | 10 slow clients | 73% | 67% |
| Only a faster sender evicts | 2 uploads below the minimum rate, alone | 15 fail | 25 |
| A client is slow at most | A fast program shares its address and key with a stalled one; its wait | 12 s | 29 s |
| An eviction counts as an attempt | Parts of 224 s without an attempt header | 2 fail | 16 |
| A full queue refuses first attempts first | 1,200 parts arrive at one node at once | None fails | 13 |
| It refuses those of the busiest set | Goodput of another set | 100% | 3% |
| It refuses the newest upload | Goodput of all, before the change above | 37% | 16% |

The model lacks the conditions of the remaining rules: unequal slow disks, late reports, empty bodies, SSDs, and senders that change their speed. Their only figures are those of their unit tests, or of the bug that each has fixed.

| Rule | With it | Without it |
|---|---|---|
| The plan uses the disks' rate if that is higher than the rate of grants | The newest upload starts before its timeout | It is given up |
| The reverse; a probe; other uploads pass one that waits for a slow disk | A body starts within 2 s | It waits for a delay that no longer holds, or is not its own |
| An idle queue forgets its report; a first return to the queue has no backoff | No wait | 2 s; 0.5 s |
| The target delay is at least 1 s | 500 bodies of 1 ms start at once | About 128 |
| A retry keeps the wait of its earlier attempts | It is the next to start | It is the last of its upload |
| Retries are evicted after first attempts | None of 24 retries | 8 |
| A stream never proves fast, and a speed expires | 2 of 8 permits stay free | None |
| A slow body does not count for its key or set | A ninth writer starts beside 8 that trickle | It waits |

## What failed

- **Counting the permits that a slow sender holds now**, so that each would keep one body going. 5 slow clients then left the fast ones 75% instead of 88%, and needed 38 third attempts instead of 5. A body keeps its permit
  for 5 s at the disks after it has arrived, so one at a time leaves the link idle, and the retries then come due together.
- **Last attempts first, however far their deadline.** It saved every master of 30 slow clients, but three quarters of their parts then used a third attempt, and 10 slow clients left 61% instead of 73%.
- **The oldest uploads strictly first beyond 256 parts.** It finishes masters as early as the gradual rule, but the clients with timeouts of 5 and 25 s had 27 parts refused at peak instead of none.
- **No sender ever proves fast.** This is the simplest, and best with 30 slow clients, of which none fails. But a single fast client then has only 24 of 32 permits.

## Five slow senders and `bench --link-speeds`

With parts of 512 KiB, one or two of the five slow masters failed in 6 of 6 runs, and in 7 of 9 with variants of the first change. We first blamed the bench's chunks of 64 KiB, and then the rule that a sender below the minimum rate
gets no help at its deadline. Without that rule, 3 of 3 runs failed too.

A trace of every grant showed the cause. **A body ended 62 to 66 s after its arrival, whether it got its permit after 6 s or after 44 s.** A client sends its body after 1 s without `100 Continue`, and the sockets' buffers
took the whole part. So the 16 parts shared the link equally, with or without a permit, and none could end within the timeout of 50 s. All 80 then needed a permit in the same second, and three attempts with 24 to 28 permits do not cover that.

That is an effect of the scale. The buffers hold about 1 MiB, which is 2% of a part of 64 MiB, and a body that needs a minute for 1 MiB is far below the default minimum rate. With parts of 4 MiB and the smallest receive buffer, the
unchanged bench fails no master, also before these changes: see [the targets](set-queue.md#the-targets). We left the bench as it is, so the run with 512 KiB still fails.

## Changed tests

| Test | Change | Why it is as strict |
|---|---|---|
| `slow_upload_exceeds_its_share_only_with_a_last_attempt` | The last attempt gets its permit near its deadline instead of at once | That is the deleted rule. It now also requires that the other two get none then |
| `unevictable_bodies_leave_an_eighth_*` | It loses the case of first attempts that can be sent again | They no longer get the extra eighth, which `slow_share_grows_for_no_retryable_body_*` requires |
| The model | A stalled body falls below the minimum rate, and is evicted without waiting for its chunk. Three limits are higher | The workloads are the same |
