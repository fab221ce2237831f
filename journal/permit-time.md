# Sharing a node's permits by time

[set-queue.md](set-queue.md) decides when a set takes a body. This is about which of the granted bodies gets a permit of its node. [admission-rules.md](admission-rules.md) has the later changes, and the gains of the exceptions.

## The problem

The shares and evictions had grown to about 19 rules, each from one bug report, and none with a measured gain. Five slow senders could still take every permit.

## The rules

A free permit goes to the sender that has recently held permits for the least time. That cannot help a request that arrives after others have taken all permits
for minutes, so some shares remain. Each row turns one rule off in the model of `crates/admission/tests/queueing`, with one seed. Goodput is that of the fast clients, unless it says
otherwise. The one-node rows have 32 permits and 4 fast clients, and use kinds of request that only a scratch copy of the model had.

| Rule that is off | Workload | With it | Without it |
|---|---|---|---|
| 1. Least permit time first | 4 clients at 500 Mbit/s and 4 at 10 Gbit/s; goodput of all | 98% | 74% |
| 2. Small bodies have a lead | 200 uploads wait for permits; mean wait of a PutObject of 1 kB | 0.17 s | 0.96 s |
| 3. A retry near its timeout goes first | 5 clients at 130 Mbit/s on one node | No master fails | 2 fail |
| 4. The oldest uploads go first if not all can be kept alive | Permits are the limit, with 250 s in flight | 70% | 10% |
| 5. A set gets half | One node; the other set stalls for 100 s at a time | 50%, none fails | 7%, 3 fail |
| 6. A source of copies gets half | One node; 64 copies of 120 s | 96% | 89% |
| 7. A contended key gets a quarter | One node; 128 writers that each take 20 s | 96% | 64% |
| 8. Possibly slow bodies get three quarters | One node; 5 clients with 16 slow streams each | 58% | 23% |
| 9. A new sender or a last attempt gets one permit beyond that | One node; a new upload beside 24 slow streams | It finishes | It fails |
| 10. Bodies that cannot be evicted leave a sixteenth | One node; 40 clients with one slow stream each | 22%, none fails | All fail |
| 11. Eviction, below the minimum rate | One node; 32 uploads trickle | 43%, none fails | All fail |
| 11. Eviction, above it | One node; 32 parts of 224 s | 69%, none fails | 23%, 4 fail |

In the one-node rows a permit is held for 0.5 s after its write, so the set needs about 9 permits. With clients of 1, 10 and 100 Gbit/s it runs at 99%, with or without rule 1.

Removed: the shares of slow clients and of copies with their exceptions for last attempts, the equal shares of sets, the rule that let slow clients exceed their share after a fifth of the timeout,
the three waiting times before an eviction, and the weights of seniority.

## What failed

- **The set's deadline planner, run on every node**, let slow senders keep the permits. They lowered the measured rate, which made every request urgent, and the order became first come, first served.
  With 16 clients at 180 Mbit/s beside 4 fast ones the set ran at 37%. The planner now decides only if it must give up uploads.
- **Retries first**, the old order, gave 36% there, and failed 27 masters when permits were the limit at 90 s in flight.
- **A memory of 10 s** for permit time gave 50%, because a slow sender that had waited for 40 s looked new. One minute gives 75%.
- **A sender below the minimum rate evicted nothing.** A test then failed, because a fast program shared its address, key and `User-Agent` with a stalled one. A client counts as slow at most.

## What remains

- Those 16 slow clients still cost 25 points. Their retries reach their deadlines together, share one link, and so hold their permits several times longer than one at a time would.
- With 32 permits, at most 30 streams run, and 28 of one client. The last 4 of those start only shortly before their timeout.
- Other slow bodies get at most three quarters of the permits, even on an otherwise idle node.

## Changed tests

| Test | Change | Why it is as strict |
|---|---|---|
| `client_above_the_minimum_rate_keeps_only_its_share_of_the_permits` | The client first sends one fast body | An unknown client now gets only 3 of the 4 permits. The fast body restores the state in which it holds all, and the assertions are unchanged |
| The model's tests | The model runs the set's queue, and has links and retry quotas | The workloads and limits are the same. The clients' timeout of 60 s was lost at first, and a review restored it. The one with 118 s expected a failure, and now requires that exactly one of the first 8 masters fails |
| The scheduler's tests of delay limits, and `waiting.rs` | Replaced by `set_queue.rs` | They tested the prediction, which is gone. The tests of the shared timer and of a requeued request's rank are restored |
| The scheduler's tests of shares | Unevictable bodies get the last 4 of their 28 permits near their deadline, a new upload gets its second permit after a fast body, and they expect one permit for a third source of copies instead of none | `slow_streams_of_many_clients_leave_a_permit` expected a failure, and now passes |
| `slow_client_gets_free_permits_beyond_its_share_until_another_client_waits` and one similar test | Removed with their rule | `slow_upload_exceeds_its_share_only_with_a_last_attempt` and the exemption of small bodies cover part of it. A tester showed that 27 streams of one client then failed beside free permits, which `unevictable_bodies_leave_an_eighth_to_other_senders_and_small_bodies` now covers |
