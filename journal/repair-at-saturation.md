# Repair and `can-stop` on saturated disks

## The problem

At the [saturated dense site](time-at-the-dense-site.md#restarts-and-the-recovery-under-load-again), 58 spares refilled at 11% of a disk's rate, where an earlier build had 39%.
After a rack cut and a power loss, the holders to restore did not fall, goodput stayed at 70%, and status said that repair could not finish.

## What the samples showed

| Seen | Meaning |
|---|---|
| While the spares refilled, 67 to 102 rebuilds began each second, and 38 ended | A disk limited only rebuilds of shards from 1 MiB. It began up to 2,048 smaller ones, of which its share served one a second |
| Each failure was "7 usable disks" or "could not be written", in sets with 12 | Reads and writes had waited in repair's queues until their timeout of 50 s. Two in a row made status say "cannot finish" |
| The earlier build's pending bytes rose to 832 MB, and this one's to 467 MB | The 39% was gross: those spares skipped new parts, and rebuilt them later. The 11% omits the shards of open uploads |
| Pending bytes rose although shards were restored | An object counted in full until its first attempt, and open uploads count only once they are published |

So the metrics could not say whether the site was catching up. We reproduced it with 4 sets on 12 nodes, at the site's scale: parts of 256 KiB, disks capped at 200 kB/s, and 11.5 clients for each set.
The measure is the number of shard files that are missing on the disks.

## The limit

A shard's file has a footer of 4 KiB, so a disk that is always busy reaches 88.9% of the roofline at this scale. The disk that catches up must also write every new part, now or later.
**Goodput and the net rate of catching up therefore add up to at most 88.9%.** A refill at 40% would leave a saturated set 49%, and the target for ingest beside a refill is 78%.
Repair's weight, with the share of hints, only divides that sum. So we kept the weight, and looked for the time that was in neither figure.

## Changes

| Option | Outcome |
|---|---|
| A fixed limit for small shards too | Rejected. 32 at a time wait for 37 s at the site's scale, and several disks that repair add up. A limit that is low enough would starve the groups of a hard disk |
| A limit from the disk's measured write rate | Rejected. An idle blank disk has no rate, and the sources' queues depend on the other members' repair |
| **A window that follows the duration of the rebuilds** | Chosen. It replaces the limit and its exception. With a target of 12 s, a saturated modelled hard disk at half speed refilled at 22.1 MB/s instead of 23.5. With 20 s it has 23.5 |
| **The window starts the most urgent object's shards first, and pending bytes omit stored shards** | Chosen. A master that lacks 3 shards no longer waits behind one that lacks 3,000 |

The window ended the failures, but the missing shards still stopped falling. Our first guess was that repair's reads made the sources lag, because 14% is just above the 13% that a disk may be slower.
Counts for each disk refuted that: nearly only the returned disk got hints. The cause was on that disk. **Each round audited every object that it attempted**, which reads up to 32 footers at the priority of metadata.
Rounds that only wait for hints follow each other every second. The disk lagged, was skipped, and got more to repair. Storing the manifest audits the shards anyway, so repair now audits only after a failure.

Each row is one run, over 100 to 200 s from about 20 s after the disk's return. The machine was overloaded by other work. Percentages are of the roofline, or of one disk's rate.

| Fault | Build | Goodput | Rebuilt | Net catch-up | Useful time of that disk | Failed repairs |
|---|---|---|---|---|---|---|
| A node dies, and 4 spares take over | Before | 62, 64% | 12, 11% | 6, 1% | 76, 73% | 10, 16 |
| | The window alone | 64% | 10% | 10% | 83% | 0 |
| | And no audit while shards are missing | 61% | 16% | 21% | 92% | 0 |
| | And none before a failure | 68% | 11% | 16% | 94% | 0 |
| A node is paused for 60 s | Before | 58, 60% | 15, 12% | 18, 12% | 85, 81% | 2, 34 |
| | No audit while shards are missing | 62% | 13% | 17% | 88% | 0 |
| | None before a failure | 61% | 20% | 23% | 94% | 0 |
| The same, and all nodes are killed at its end | Before | 56, 65% | 22, 14% | 13, 10% | 78, 85% | 15, 13 |
| | The window alone | 65% | 16% | 8% | 82% | 0 |
| | And no audit while shards are missing | 62% | 22% | 18% | 89% | 0 |
| | And none before a failure | 69% | 10% | 25% | Over 100%, so some disk had lost its cap in the restart | 0 |

What stands in the way is that disk's bandwidth: it is useful for 94% of the time. In these runs, parts under 1 MiB also paid for a sample of footers in each Complete, which real masters do not.
The end of a catch-up is slow. In one run about 50 hints for each disk kept circulating, because each Complete defers new shards while it waits for old ones.

## `can-stop`

The check needs every set of the node to have 9 other durable shards of each part that precedes it. It waited for running writes, but refused at once if the shards were hints. The next check
met newer parts, so with 58 sets it rarely passed. It now has those hints written first, as a Complete does, and waits for them within the same 15 s. It still counts only durable shards.

We restarted nodes in turn at saturation, with a stall of 1 to 5 s in each set every 20 s. Both builds ran at the same time.

| Sets of a node | Seconds for each node, before | After |
|---|---|---|
| 10 | 2, 10, 31, 68, 91, 33 | 2, 23, 36, 27, 55, 39, 13, 31 |
| 12, one build after the other | 7, 15, 5, 7, 55, 18, 45 | 29, 11, 7, 10, 5, 51, 6, 29 |
| 16, at a load average of 300 to 500 | 8, 18, 57, 57, 23, 44, 148 | 12, 22, 24, 28, 43, 106, 101 |

The mean fell from 37 to 31 s, which these runs cannot tell from chance. Far fewer checks refuse, but each takes longer: a stall of over 3 s makes its set begin again without that disk.
With 58 sets for each node, the [dense site](time-at-the-dense-site.md#restarts-and-the-recovery-under-load-a-third-time) then had 9 to 32 s, instead of 5, 53 and 160 s.

## A broken link of the mover

An independent test cut the link between the mover and one node outside set 0. That node counted as silent, so no spare took over from its dead disk, or from any dead node.
Relaying the survey through another node would need a new message, and would double the time of each survey beside a dead node. Instead, the mover asks the others once a silence has lasted for
`repair.spare_delay`, and fails if one of them reaches the node. That starts the next mover, as for any failing coordinator, and status names the cause. It costs the delay a second time.

A later test found three remainders, which are in the known issues. A node with only spares never counts as silent. At most two movers run. And two movers that cannot reach each other keep replacing the
target of a drain, so two at a time are not always harmless. All three have one cause: a survey has only what the mover itself can reach. The relayed survey would have removed them, and was the better choice.

## Tests

`refill_from_saturated_disks_queues_no_read_until_it_times_out`, `can_stop_waits_for_a_hint_that_permits_the_stop` and `spare_takes_over_from_a_dead_node_although_the_first_mover_cannot_reach_another`
fail without their changes, and pass with 7 seeds each. The saved audits have no test. No fault test was changed.

## Every row of the target for moves

"Release" is the release build of 8a011b75, with 12 nodes on an overloaded machine and boto3 with 3 attempts, as in [the first runs](moves.md#the-targets). Other runs used the optimized debug build of 9ff5f4fa.

| Check | Target | Measured |
|---|---|---|
| A disk dies; a node dies | 12 holders with no command | A disk: `spare_replaces_a_dead_disk_and_is_one_of_eight_survivors`. A node: 3 of 3 with the release, and 0 of 53 masters failed. 58 members at the dense site |
| The refill beside a light load | 40% of a disk in each set | 4 sets at once, the slowest at 88, 88 and 81% of disks capped at 5 MB/s, with the release |
| The same at the brief's peak, 39% of the disks | | Capped disks, mean of 4 sets: 40, 42 and 47% by rebuilds, and 49, 50 and 52% with hints. Ingest kept 90, 86 and 82%. A modelled hard disk: 98 and 100 MB/s of 200 |
| The same at saturation | | **Missed:** 10 to 20% by rebuilds, and 16 to 25% net with hints. The disk is useful for 94% of its time, so [the rest is ingest](#the-limit). A modelled hard disk: 23.5 MB/s, with 81% of the ingest |
| Draining an idle modelled hard disk; at the peak | 175 MB/s; 95% of ingest | 181 MB/s; 100%, in three earlier runs each. The same in one run of 510beecb |
| A rack is cut off | No spare is used | None in 3 runs with the release, and 0 of 127 masters failed. None at the dense site |
| All nodes are replaced | No master fails, status exits with 0, the space is usable | 0 of 168 masters failed, 36 of 36 exits with 0, and 4 times the space, in 3 runs with the release. The key of a full set: `key_of_a_full_set_gets_the_space_of_larger_nodes` |
| One node joins 12 | A new set, one disk of each set per node | 13 sets on 12 nodes each in 3 runs with the release, and 0 of 44 masters failed |
| 14 simulated days | No loss, and an early alert | `spares_outlast_fourteen_days_of_dying_disks_and_status_warns_early` passes |
| A fault at each step | Every promise holds, and 8 disks serve | The 36 cases of `move_steps.rs` pass. Three kinds of lasting broken links stall a move, as above, and lose nothing |
