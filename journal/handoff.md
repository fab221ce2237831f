# Hinted handoff

This file has the reasons and numbers of the first version. [lagging-disks.md](lagging-disks.md) has the second, and what is still missing.

## The problem

A master needs 9 disks that each have every part. Release 0.4.0 discards the shard of a slow or absent disk, and getting it back costs
8 reads and a write. When a fault moves between disks, each part misses one of its final 9 holders with probability 0.75, so goodput is
at most 11 / (11 + 0.75 x 9) = 62%. We measured 60%, and every master was published with 9 holders. If the gateway keeps the shard
instead, a part costs 12 transfers on 11 working disks, and the limit is 92%.

## Results

One set, 12 nodes, 8 cores, a development build against the release build of 330f5a2e. **Each figure is one run**, and up to four of the
scaled cases shared the cores. The scaled cases have parts of 128 KiB on capped tmpfs, and a budget of 8 MiB, which is 512 shards.

| Workload | 330f5a2e | With hints | Target |
|---|---|---|---|
| 8 x 1,000 parts; a disk at a twentieth of its speed moves every 7 s | 60%; 9 holders; Complete 35 s; 7,715 shards rebuilt | 86%; 10 or 11 holders; Complete 8 s; none rebuilt | 88%; 11 or 12; 5 s |
| 8 x 300 parts; one dead and one slow disk; another stalls for 5 of every 12 s | 71%, from an earlier run | 92%; Complete 6 s; none rebuilt (A) | 93% |
| The same with 400 parts, which evicts 2,138 hints | 70%; Complete 11 s; 1,495 rebuilt | 90%; Complete 13 s; 2 rebuilt | |
| A disk returns after 40 s, at saturation | No upload has 12 holders after 121 s, from an earlier run | All 8 have 12 within 106 s; 12 shards rebuilt. Ingest falls to about 45% meanwhile (A) | 120 s |
| `steady.py --variant degraded`, SATA, budget 1 GiB | 62%, readers 17% | 66%, readers 16%. Runs of 330f5a2e range from 60 to 72% | No loss |
| `steady.py --variant moving-slow --window 90`, SATA, budget 4 GiB | 62%; 9 or 10 holders; Complete's median 4.0 s; 100 rebuilt | 65%; 9 or 10 holders; 9.5 s; 10 rebuilt | 82%; 11 or 12 |
| `bench sweep --seed 5095` | 32%, from an earlier run | 47%; 2 of 261 masters failed with 500; Complete's p99 67 s; 9 or 10 holders (C) | 82%; none failed |
| `bench sweep --mode rolling-restart --seed 2`, beside a disk with high latency | 92%; 9 holders, from an earlier run | 94%; 8 of 10 masters have 11 holders; 35 shards rebuilt (C) | 88%; 11 or 12 |

A and C are other versions of Complete's wait, which are described below. `moving-slow` and seed 5095 are clear misses. Without faults
the hard disks reach 80%, so their limit is 73% until the disk scheduler improves. The failures of seed 5095 were not investigated.

## Decisions

### The disk grants, and the gateway polls

| Option | Outcome |
|---|---|
| A fixed number of hints in flight per gateway | Rejected on paper. The share of a disk would grow with the number of gateways: 13% with 12, and 37% with 47 |
| `IoClass::Repair`, which has 12% of a saturated disk | Rejected on paper. The share is fixed, and the write meter would count hints as slowness |
| Streams that wait at the disk for their turn | Rejected on paper. Waiting hints cannot be evicted, and block more urgent ones |
| **An offer every 200 ms, answered by a number of bytes** | One message also tells the disk which shards not to have rebuilt, and tells the gateway which uploads are awaited |

Offers make `ClaimShard` answer `Busy`, so backfill, repair and Complete needed no knowledge of hints to avoid duplicate work. Listing
hints in `Inventory::in_progress` would have been simpler still, but those entries count against a loss, and a hint must not.

### Catching up slowly is faster

The first idea was to give a returning disk its hints before newer shards. At saturation that halves the set's rate for as long as the
fault has lasted, and with a moving fault it does so all the time: 50% by arithmetic, which is below 0.4.0. With a share of a twelfth, all
recovered disks catch up at once and the set pays once. The price is memory: 5.5 periods of one disk's shards.

A single fault gains nothing from that, and a twelfth would take 480 s for an outage of 40 s. The share therefore grows with the time since
the last new fault. The 3 minutes come from the target of 120 s. No other value was measured.

### Complete's wait

| Version | Moving fault, scaled | `moving-slow` on hard disks |
|---|---|---|
| A: every awaited disk gives half of its rate to the upload's hints | 86%; holders 9, 10, 11 for 1, 2, 5 masters | 57%, with 28% idle disks. The budget was 2 GiB, so memory pressure also raised the share |
| **B, the current one:** only the disks that the quorum needs do | 86%; holders 10, 11 for 6, 2 masters | 65%; holders 9, 10 for 5, 6 masters; Complete's median 9.5 s |
| C: B, without waiting for disks that cannot finish in time | 86%; holders 10, 11 for 4, 4 masters | 63%; holders 9, 10 for 8, 2 masters; 5.0 s. Dropped: it is one more rule, and costs holders |

Goodput and holders at publication conflict when masters are short. Those of the rig take about a minute, or 2 to 3 periods of the fault.
A disk that was out for 25 s of such a minute needs the set to run at 35 / 60 = 58% to be a holder at publication. We chose goodput: the
hints arrive afterwards, and repair then records the holder without a rebuild. How soon it does was not measured.

### A rebuild waits only for hints that are sooner

The first version let every offer block the rebuild of its shards. A tester found two cases in which that delayed redundancy.

| Case | Before | Change | After |
|---|---|---|---|
| A slow disk under load grants no bytes, and a master has 9 holders | 0 of 20 shards in 80 s | Offers to a slow disk block nothing | 20 in 16 s, as without hints |
| One gateway's link to the disk carries 100 kB/s | Complete and repair had about 50 of 200 shards after 45 s | A delivery that takes 3 s more than twice the write delay discards the gateway's hints for that disk | Complete 10 s, repair 10 s. Without hints they take 2 and 5 s |

After both changes, the scaled moving fault gave 86%, and the brief stalls 90% with a Complete of 12 s. The other results above predate them. Neither case has a test in the repository yet.

### Memory

Lagging streams keep a separate eighth of the budget, at most 256 MiB as before, because each also costs a connection and memory on its
disk's node. The former 1 GiB for the frames of retries is now part of the budget. Hints fill whatever running parts leave.

A stream that fails midway has already sent some frames, so only retaining all 12 shards gives it a hint. That costs 96 MiB for each part of
64 MiB, and defeats the reuse of buffers in the CPU cache. It is therefore done only at a write delay of 0.25 s or more. The CPU cost was
not measured. The first version copied only the shards of skipped members, and lost 8 of 80 hints: a refusing member is tried anyway, and its
failure can arrive after the body has begun. Now every unhealthy member gets a copy.

## Markers on a full disk

A full disk gets no shard of a part, but still gets its marker. The sweep skipped a published upload of which such a disk had no shard, so
900 markers stayed after 3 masters. It now counts markers and refusals too, and none stays.

## Changed tests

- `prepare_rebuilds` and `create_uploads_with_seven_holders` in `completion_rebuilds.rs` now restart the gateway before the disks return. Their tests are about rebuilds, which hints had made
  unnecessary. Their limits and workloads are unchanged. Other tests that were written for rebuilds may now pass through hints, such as
  `stragglers::long_rebuilds_for_complete_do_not_make_their_target_slow` and `backfill_restores_common_holders_before_complete`. They need the same restart.
- `hints::stopping_gateway_delivers_its_hints_first` first had 0.8 MB of hints, which is less than a new disk's first grant. It now has 8 MB.
  A version that waited for `hint_count` in status timed out, because status itself waits while arriving shards can improve the health.
  The field was seen falling from 60 to 6 in a manual run, and no cluster test reads it.
- The tests in `hints.rs` read metrics that 0.4.0 lacks, so they cannot pass on it. No mutation yet removes a single rule from them.

## What remained

1. **Holders at publication on a saturated set.** Try giving the largest share to the disk that would be the tenth holder, and delivering
   the hints of the uploads with the fewest holders first. Measure the time that masters spend below 10 holders, not only the count at publication.
2. **`moving-slow` on hard disks.** Disks are idle for 21% of the time. Find how much of that is the wait until a newly slow disk is classified,
   during which its delay stops admission. With hints, a wrong exclusion is cheap, so classification can be quicker.
3. **Not measured:** 10,000 parts, long masters on the rig, absences of 10 minutes, 40 new seeds of the sweep, `degraded-peak`, many sets,
   lasting faults that miss three budgets, and the CPU cost. Absences beyond the budget need hints on other disks, which were not built.
4. **No rule was deleted.** Candidates: the lag tolerance of `select_members`, the monitor's lost-time and confirmation rules, the client
   priority of backfill, `is_budget_scarce` now that a dropped stream leaves a hint, and the separate queues of standby streams.
5. **PutObject leaves no hints.** Its trigger would be the publication.
6. **Eviction does not check that an upload keeps 9 complete members.** It relies on the order of uploads being independent between members.
7. **`can-stop` ignores hints.** A stopping gateway delivers those of healthy disks only, so the hints for a disk that is still catching up are lost,
   and so are those that outlast `cluster.drain_timeout`.
   The text form of status does not show hints, and a disk that is down reports none.
8. Backfill can reach a returning disk up to 0.8 s before the first offer, and rebuilds a few shards in that time.
9. The simulation delivers, evicts and loses hints through its existing faults, but has no scheduled test of a late hint of a replaced part.
10. `barrow demo` has no moving fault.
