# Keeping the simulation meaningful through the changes of 0.5.0

## Problem

Any change of the code changes what a seed does. After several large changes, two scheduled tests failed at some commits and passed at others, and one
marked branch had no hit in 450 seeds. A passing CI was partly luck.

## Tests that depended on their seed

`BARROW_SEED_OFFSET` runs every scheduled test under another schedule. Its first form also changed the cluster's configuration, and so reported a false
failure: 32 writers were refused by a seed's one permit and queue of one. It now keeps the configuration.

| Test | Failure rate | Cause | Change |
|---|---|---|---|
| `creates_and_puts_overtake_the_deferrable_changes_of_their_node` | 2 of 24 | [A defect](bugs/node_waits_for_its_own_ticket.md) | The product is fixed and the test is unchanged. 0 of 40 fail |
| `status_shows_a_holder_that_was_rolled_back_during_the_publication`, and `..._before_its_version_was_replaced` | About 15% of commits for the first | Each needed a state in 60 fixed seeds, which about 3% of seeds reach | They run the same 60 seeds with the same checks, and up to 1,140 more until one has the state |
| `undecodable_part_of_an_open_upload_is_reported_until_it_is_replaced` | 1 of 16, then 0 of 176 at a later commit | Unknown. The status was degraded, as for seed 540069 below, but 80 of those runs lacked that fix too | None |
| `concurrent_deletions_of_different_versions_do_not_outdate_each_other` | Reported as 3 of 12 at an earlier commit | Not reproduced in 56 seeds | None |
| `late_sets_do_not_multiply_the_reads_of_a_bucket` | 1 of 24 | It counted 5 reads instead of 3. We guessed that it counted the node's workers, but backtraces showed that all 5 were its own, and that one set's read took a second round. Presumably the interruption had left a proposal on some disks | The set-up reads every set once before the count starts, and requires that the change is still pending. The limits are unchanged. 0 of 120 fail |

Nearly the whole suite ran under only 3 other offsets, so a test that fails on under a third of its seeds may remain.

## Tests whose premise hints had removed

Eleven scheduled tests kept shards from some members by dropping `write.shard` and the claims of rebuilds. Gateways now deliver such shards as hints, so
the parts had 12 shards, and the tests' expectations of 9 failed. They now also drop the hints. Their checks are unchanged. The same is true of the
simulation's check of returning members and of `repair_order.rs`, which had kept passing with less to check.

## Parts in the formats of earlier releases

The simulation used to get parts without markers and blocks without cross-checksums from nodes at cluster version 2 or 3. That code is gone, but such data is not.

| Option | Verdict |
|---|---|
| Keep the old write path behind a switch | Product code only for tests |
| Rewrite files on the simulated drives | Disks cache their inventories, so it needs a restart and cannot race with faults |
| The simulation sends the shard streams itself | Chosen. It uses only public messages, and runs among all other operations and faults |

The first version passed 261 seeds while testing almost nothing. It sent shard `i` to member `i`, although the mapping rotates, so 11 of 12 parts failed, and
a failed part is legal under faults. Only the hit counts showed that. A part that fails without any fault now fails the seed.

| Hits of the marked branch | None, 136 seeds | First version, 261 | Fixed, 272 |
|---|---|---|---|
| A read with too few spare shards checks the whole part | 0 | 1 | 55 |
| A part without markers is replaced | | 3 | 199 |

It does not cover a client that resumes after an old gateway has died in mid-commit, because it aborts an upload with an unacknowledged part.

## Failing seeds

The numbers only identify the runs. They do not repeat at another commit.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 520130 | One invocation got `RetentionUncertain` and then a success | The check was wrong. Clients get that error as 503, and the key does not log it | The check no longer treats it as final. A 503 must still have no effect |
| 520138 | `erase-retired` failed for ever with "not a directory" | A probe that an error interrupts leaves the file `uploads/probe`, and the erasure expected only directories there | It shares the helpers of a spare's erasure |
| 540008 | A second reset counted 3 old databases instead of 4 | Probably old drives of the first loss, which the simulated operator had left at a reused path | Unique paths. Not confirmed with this seed |
| 540069 | Status was degraded without any fault | A disk is unchecked from a failed read until its check, and status did not wait for that. Which read had failed is unknown; a missing file suffices | A node waits up to 0.5 s for such checks before it reports. A read that fails during this wait can still cause the false alarm |
| 550152, 550248 | A node panicked in status | The rating of a spare indexed a node of a later expansion | Already fixed in 0b433c3e. Not confirmed with these seeds |
| 560027 | Member 7 of set 0 still had the files of expired versions at the timeout | The check was wrong. That member's drive died 0.3 s before the check suspended the spares, so it kept its member | [The check waits for the takeover](moves.md#failing-seeds) |
| 560223 | After the check of moves, with drives that were briefly full, a listing failed until the timeout | Probably a bucket that a client had deleted, as in two later seeds with this symptom | [The check creates it](moves.md#failing-seeds) |
| 700014, 700507 | The events described none of a key's versions | The check was wrong. The simulation removes the notification rule before its last phase, and still expected events if that phase added a replication rule | It expects none after the removal. The check before it is unchanged |
| 2000003023 | A noncurrent version "has never been queued" for replication | A rule was deleted and put again while the version was pending, and its key still counted as scanned. It repeats at 85066b04 | [565d173d](replication.md#a-version-that-was-never-queued) |
| 3100124 | A dead disk kept its member for ever, because an open upload might need it | The simulation was wrong. A fault had prevented the abort of an upload with an unacknowledged part in the format of 0.2.0, which no node can tell from a part that has lost shards | It repeats exactly those aborts after the faults. That replaces the abort of all uploads for seed 2000001013 |
| 3100734 | 3 bodies started on a busy set, instead of 2 | The check measured the disks' rate with one tiny part, which no longer resets their window. By reading | It sends 3 parts. Its limit is unchanged |
| 2000100154 | An access key expired early | **A defect.** A node that had just started created the key before it knew of an added set, and so missed that set's later counted time | The creation refreshes the map first. A scheduled test fails without that |
| 2000100282 | ListParts omitted a part that had 8 shards | The check was wrong. All 12 members had lost state within 6 s. The 8 shards were those of an earlier attempt with equal content, which the lost attempt had replaced | It counts only attempts from the last acknowledged one on. The seed then passes |
| 132 | A node never wrote the newest version | The check was wrong. That node had been destroyed just after its start | It omits destroyed nodes. The seed then passes |
| 1000000135 | An interrupted deletion removed a later object | The simulation was wrong. The first matching network rule applies, and an expansion's short delay hid the one that cuts the gateway off. The deletion was therefore concurrent | That rule overrides all others. The seed then passes |
| 5100289 | A file remained in `tmp/` of a disk that had failed many operations | **A defect.** It repeats at 8899e1fd. A trace shows the write probe of a closed opening create the file just after the next opening has listed `tmp/`. Its removal failed, and only the closed opening knew of it | All openings of a volume share the flag that makes the current one list `tmp/` again, and a failed removal sets it. A unit test has that sequence |
| 6200077 | "The copies are out of order", at 9ff5f4fa | The check is wrong, and takes the order of version ids for that of the writes. All clocks jumped 8 days ahead and back, every version expired, and the empty key moved to another set, which numbers versions from the present time. The copies were in the order of their writes. The sequencers of events do move with the key | In 0.6.0, the check accepts a falling id if the first version was acknowledged before the second write began |
| 1016 | "A pending version is in the queue of its destination" was violated, at 8a011b75 | A false alarm of the product, which a server would log and count. A worker read that another node had deleted the pending version, and advanced the queue. That change continued this node's last round, so it first ran on the record from before the deletion. The members reject such a round, and the change runs again | **The check of invariants is changed:** the first run of a change that continues a round reports its violation only if it commits. Every other run reports at once, as before, and no run ever sends a violating value. The seed then passes with the same schedule |

| Commit | Seeds | Failed |
|---|---|---|
| bfce1827 | 136 | 0 |
| 955c04f3 | 84 | 0 |
| About 7deb11ee | 261 | 2 |
| The same, with the first fixes | 272 | 2 |
| About 8ce7c284, with hints | 258 | 2 |
| b87e7af9, with the wait of status and the withheld hints | 423 | 2 |
| 4c077a2e, with the disk scheduler | 684 | 3 |
| About a34b4a81, with the queue, lagging disks, findings and replication | 633 | 2 |
| a7d4986e | 1,000 | 2 |
| About 741d7327, all with moves | 300 | 2 |
| About d55b2574 | 351 | 0 |
| 07bd661f | 1,400 | 1 |
| About e302393d | 1,362 | 0 |
| 9ff5f4fa | 506 | 1 |
| 8a011b75 | 141 | 0 |
| 310b5708 | 1,651 | 0 |
| 510beecb | 848 | 0 |

## Left

- The last 4,508 fresh seeds had 1 failure, and one of CI's seeds failed once. Each had a new cause, so more are possible.
  A change of the code alters every schedule, but the result is the same on every machine, so run CI's seeds before a release.
- "A null version is replaced between the two reads of a lookup" had 7, 2, 1 and 0 hits in four batches with coverage, and 7 in 1,000 later seeds. It is the mark most likely to make CI run extra seeds.
