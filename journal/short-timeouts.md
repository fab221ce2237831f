# Clients with short timeouts in the queue of a set

## The problem

Two bugs had one root: the planner's picture of how long a client lasts was wrong, and the error spread to other clients.

- [A pause](bugs/short_pause_fails_masters_minutes_later.md) made it halve the timeouts of patient clients for good.
- [The SDK for Rust](bugs/short_timeout_clients_starve_boto3.md) counted as needing a part every 15 s, so 15 s of its backlog took the whole set.

All figures are from the model in `crates/admission/tests/queueing`, with one seed and 5 minutes. A part takes 50 ms, so each client adds 0.8 s of backlog.

## Who has timed out

| Option | Verdict |
|---|---|
| The queue's node guesses from any body that leaves (0.5.0) | Bodies also leave when a gateway changes the host, or seems silent |
| A flag in `FinishGrant` | Changes a released message. And a restarted proxy closes connections too, so the mark would still stick |
| A guard around the wait for the set's grant | Built first. It also fires when the gateway itself refuses the body, and the overload test fell from over 90% to 88% |
| **A guard around the whole wait for a permit, and a new advisory call** | Only the client's leaving cancels that future |
| **The observed time instead of a half, until a body outwaits it** | Also serves timeouts of 15 and 20 s, which the half did not. A wrong estimate ends by itself: if it matters, the set has a backlog, and a body then waits for longer |

Planning with the whole observed time failed 44 masters of clients with 20 s, because the model's client also counts the 4.5 s at the disks. Three quarters fail none.

## The SDK for Rust

It leaves a body that is unread for 6 s, so it can be served only in windows of 5 s. Whitespace in a refusal keeps it waiting, but outside the queue.

| Option | Verdict |
|---|---|
| Plan with the 60 s that it lasts | Every part beyond 10 s of backlog needs a third attempt, which costs its retry quota for good. By reasoning |
| Extend the first refusal to 50 s too | The parts of a common start return together, three times, and most miss all three windows. By reasoning |
| Extend it by a random 5 to 95 s | Spreads them, but a stall of 5 s then costs up to 95 s, and a response outlasts the queue timeout |
| **A placeholder keeps the turn, and the refusal ends at its grant** | The queue clocks the retries. The grant stays reserved for 2 s, or it would pass through all placeholders at once |

A refused retry still lasts for the whole timeout. A stalled set grants a probe every 2 s, so a second placeholder could use up the last attempt within seconds.

## The planner

These are 30 older masters of the SDK for Rust and 25 of boto3: 44 s of backlog. Each row adds to the one above.

| Rule | Parts of boto3 by attempt | Of Rust |
|---|---|---|
| Placeholders; clients with the full timeout get their equal share first | 1,268, 313, 204 | 2,596, 2,473, 25 |
| Each group plans with the capacity that the other leaves | 830, 891, 0 | 3,014, 2,034, 110 |
| A grant that reaches no disk does not count in the rate; the later group goes first | 2,909, 0, 0 | 330, 3,640, 0 |
| Lateness is compared without the margin of 20% | 2,800, 0, 0 | 661, 3,418, 0 |

The first wrong guess was that counting placeholders twice in the rate was the only cause. With the disks' true rate, boto3 still needed 232 third attempts. The plan starts a body as late
as it can, assuming the whole set, while each new body with a short deadline goes ahead of it. The third row refused 3 parts of a single Rust client at an ordinary peak, which the last row ends.

## What remains

- With 88 s of backlog, of which 48 s are of the SDK for Rust, boto3 needs a third attempt for 872 of 2,438 parts. No master failed in 5 minutes, but their retry quotas would run out.
  A placeholder lasts for at most 50 s, and its retry then goes first, so that SDK takes twice its share. `sdk_for_rust_leaves_others_their_two_attempts_at_twice_the_peak` is expected to fail.
- Beyond 75 s of backlog, the SDK for C++ gets only what the others leave. With 32 s of its own beside 60 s of boto3, 55 of its masters failed, including restarted ones.
  Sharing by age instead failed none in 5 minutes, but gave boto3 1,941 third attempts.
