# Review of ownership, buckets and expansion

A model that wrote none of this code read it against the promises below. Each defect was then
scheduled as a test. All but the last of those were seen to fail before their fix.

## Promises examined

| Source | Promise |
|---|---|
| P4, P9 | Any 8 holders serve a forwarded object. A store that cannot tell answers 503, not 404 |
| Placement | One owner per key. A stale cache or a paused gateway never causes a 404 or a second owner. A reset set never serves without its forwards, buckets, revoked keys and expansions |
| Buckets | No write is acknowledged in a deleted bucket. A live copy is current |
| Listing | It shows every change acknowledged before it, also while keys move and the map grows |
| Expansion | Every step can be repeated. One of two competing expansions wins. Old nodes need no new file. An active set is never formatted |

## Defects

| | Severity | Defect | Test |
|---|---|---|---|
| 1 | High (availability) | Added nodes crashed unless their expansion was listed within 3 s | `added_nodes_keep_running_while_a_cluster_of_two_sets_cannot_decide` |
| 2 | Medium (wrong answer) | A restart during a reset lost the forwards: 404 for an intact master on a healthy set | `disks_that_restart_during_a_reset_do_not_serve_without_the_forwards` |
| 3 | Low | Without any quorum, a reset overlooked the added sets, or was refused for good | `reset_learns_of_added_sets_from_surviving_disks` |
| 4 | Low | A bucket's generation repeated after the reset of its home | `bucket_created_after_a_reset_does_not_inherit_the_versioning_of_a_deleted_one` |
| 5 | Low (known) | A slow node was not compared with the nodes of later expansions | `added_nodes_count_as_peers_but_never_withdraw_all_earlier_nodes` |
| 6 | Low | Added peers were not resolved ahead of a resolver outage | `an_added_node_is_resolved_before_the_first_call` |

**1.** Bucket synchronization scans the node's own set, and `get_set` indexed the latest map, which
lacks that set until it is listed. Two things hid the panic. The task skips a cluster of one set, from
which every expansion test started. And a debug build loses only the task, while a release build
aborts. `get_set` now knows the configured sets too, and every cluster test fails if a node's log has
a panic. None of the other tests had one.

**2.** A reset stores its records on blank disks and then formats them, but a disk without a label
discards its registers when it opens. In the test 9 disks restart between the two steps, and the other
3 are emptied before they serve.

| Option | Result |
|---|---|
| Keep the registers of an unlabelled disk | Registers of unknown origin would vote |
| Read the records back before formatting | Only shortens the interval |
| `FormatDisk` names the incarnation that the sender saw | Chosen. It also voids a paused joiner's call that meets a replacement disk |

**3.** The map came only from a quorum read. With the old file the reset succeeded although the added
set was down. With the new file it failed, because no set could confirm the expansion. It now reads the
expansion records of the surviving disks. With no survivor and the old file, nothing can tell.

**4.** A reset restores only the buckets that exist, so a deleted one started again at generation 1.
Keys on healthy sets remember the versioning of that generation: an unversioned bucket got delete
markers, and could not be deleted. A generation is now at least the creation time. A tombstone in the
index would need no clock, but would keep every deleted name for good. The first version of the test
passed without a fix: the same gateway created the bucket within 1 s, skipped the prepare phase, and so
restored the revision from its memory.

**5.** Sampling the whole map, the obvious fix, is unsafe. Load balancers learn of added nodes only in
the last step of the procedure. Until then those nodes are idle, and at peak a queue of 11 s counts as
far slower, so every node that a balancer knows could withdraw. One faster peer must now be as old as
the node.

## Other state from the start of a node

| State | After an expansion |
|---|---|
| `Cluster::map` | Used only for homes, the node's own disks and its own expansion |
| Peers, idle connections, isolation, status, version reports, notifications | Read the latest map each time |
| Admission, read credits, revocation reads | Keyed by set id on first use |
| Observations of bucket copies | Include the number of active sets |
| The handshake | Compares only the first map |
| Admin commands, load balancers, Prometheus | Need the new file, as documented |

## Ruled out by reading

| Interleaving | Why it is safe |
|---|---|
| A reader follows a forward to a set that has not adopted the key, or has released it | The key was empty at some time between the two reads |
| An invitation is reused, or a release arrives late | A forward's generation leaves the home only after its invitation has ended |
| A forward is read from 8 disks and lost | Adoption uses only a value that a change has committed |
| A gateway invites before the scan of a reset and adopts after it | The scan cancels the invitation |
| A writer against DeleteBucket, with joined, replaced or cancelled changes | The epoch precedes the read of the copy, and every freeze precedes the scan |
| A key is missed by both scans of DeleteBucket | A key never loses its history |
| A bucket changes while a set joins or is reset | The copy is read after the set is listed, or the change cannot freeze it |
| A set is asked for the map before it has joined, or two expansions behind | It is refused, and records are stored in the order of their numbers |
| Competing expansions with equal layouts | Names come from hosts, so other machines conflict. The loser exits before it adopts the map |
| A failed reset, after which old disks return | The stored records contain every acknowledged change that 7 survivors have |

A crash of all nodes just after the decision was also scheduled, and the expansion resumed.

## Left open, not reproduced

- An added node adopts `Active` just before it stores it. If a master completes in that interval, of
  about 1 s, and then only 8 disks of its set remain, the check of revoked keys answers 503.
- If a home and an owner are both emptied and reset, and the owner's old disks return afterwards, they
  claim keys that the home does not forward. Listings can then show those objects.
- An expansion that is decided but listed nowhere is invisible in status. If its nodes are removed, the
  next expansion must reuse their names and addresses.
- A node that has just started and cannot read the map within 500 ms reports only the first sets.
- The simulation runs no expansion and no reset. Defects 1 to 4 were all there.

## Second review

Another model that wrote none of this code repeated the review, and decided the open cases. The
simulation now runs an expansion and a reset in three scheduled tests (`expansion_tests.rs`), because
these defects need single messages to be late. Each test below failed before its fix.

| | Severity | Defect | Test |
|---|---|---|---|
| 7 | High (data loss, rare) | A late `RestoreRegisters` of a failed reset reached a later replacement disk. With a fast clock its old forward outranked a master written after the reset: 404 | `late_records_of_a_failed_reset_do_not_reach_a_replacement_disk` |
| 8 | Medium (two owners, very rare) | A paused reset renewed a forward between a transfer and its adoption. The release of the new generation left the old invitation standing | `key_has_one_owner_after_a_late_renewal_of_its_forward`, on the records only |
| 9 | Medium (P4, open case 1) | An added set took a master before it had stored `Active`, so its 8 disks alone answered 503 for good | `eight_disks_serve_a_master_although_their_set_was_activated_late` |
| 10 | Medium (open case 4) | Status was healthy while an added set had 7 disks, if its node had an outdated map | `status_of_a_node_with_an_outdated_map_does_not_miss_a_lost_set` |

**7.** The call now names the disk's incarnation, as `FormatDisk` does. The first version of the test
passed without the fix: it restarted the node, whose old connection then delivered nothing.

**8.** A release now ends any invitation. At worst a late one sends a new upload to the key's home.

**9.** Storing `Active` before adopting it is not enough: with two added sets, a node can read it from
one and place a key on the other. A further phase would work, but changes the record and every reader.
Instead each node makes sure once per set, before its first invitation, that the set has stored it.

**10.** Reporting `unknown` after every refresh slower than 500 ms would raise false alarms at peak. If
the known sets turn out to have quorums, status now finishes the refresh. `at-risk` and `usage` had the
same gap, and now confirm the list of sets. That part has no test of its own.

| Other open case | Decision |
|---|---|
| Old disks return after the reset of both a home and an owner | Outside the fault model: the owner must lose all 9 copies of its claim, and the home its quorum. Not fixed, and now among the limits in `docs/promises.md` |
| A decided expansion that is listed nowhere | Its sets have no keys, so status omits nothing that is stored. `cluster expand` shows why it waits |

Not reproduced: if a reset formats enough disks for a quorum but not all, the others stay blank, in the
same incarnation, until they have caught up. A late call of an earlier reset could reach them then.

Nothing was found in DeleteBucket, the bucket copies, the new settings, listings, or the code that
indexes by set or node.

## Third review

A third model that wrote none of this code found two defects of one kind: after a reset, a single disk
could hold a ballot that no quorum had promised. A write that missed this disk was acknowledged with a
lower ballot, and the old record replaced it once the disk returned. Both need a reset and a wrong clock.
Each simulation test failed with a 404 for an acknowledged master before its fix.

| | Severity | Source of the ballot | Test |
|---|---|---|---|
| 11 | High (data loss, very rare) | A failed reset, by a late call to a disk that is still blank (the second review's open case) | `late_records_on_a_disk_that_a_reset_left_blank_do_not_replace_a_later_write` |
| | | The same without a late call: the failed reset had reached only one disk | `records_that_a_failed_reset_left_on_one_disk_do_not_replace_a_later_write` |
| 12 | High (data loss, very rare) | A survivor's own record, if the formatted disks catch up from each other without it | `record_of_a_survivor_does_not_replace_a_write_after_the_reset` |

| Option for 11 | Result |
|---|---|
| Ballots without the clock | An old disk that returns would outrank the corrected records |
| A token for each reset, which clears the blank disks | Needs a way to clear an open database, and a swap of tokens against competing resets |
| A prepare phase on all blank disks | Chosen. Four calls per batch instead of one |

For **12**, the blank disks now copy the survivors before they are formatted. A lower bound for all
ballots of a set would also cover old disks, but changes the stored state of every member. The copy
first added a defect: a failed reset left an outdated claim on the blank disks, and with its survivor
lost, the next reset did not correct it. A reset now scans all 12 disks
(`claim_that_a_failed_reset_copied_from_a_survivor_does_not_make_a_second_owner`).

`at-risk` and `usage` now have a test, `reports_with_the_old_file_include_the_added_set_or_fail`.
Nothing was found in DeleteBucket, the bucket copies, listings or expansion.

Two cases remain, both found by reading and both with a wrong clock:

- An old disk that the reset never saw returns with a higher ballot. It is among the limits in
  `docs/promises.md`.
- A failed reset leaves a forward on one disk, the other blank disks restart, and a paused gateway
  releases the key before the next reset, which therefore does not correct that register.

## Fourth review

A fourth model that wrote none of this code scheduled the second remaining case, and found another
schedule of its kind. One blank disk held a ballot that the next reset neither copied nor corrected.
Each simulation test needs a failed reset and a wrong clock, and failed with a 404 for an acknowledged
master before the fix.

| | Severity | Source of the ballot | Test |
|---|---|---|---|
| 13 | High (data loss, very rare) | The forward of a key that a paused gateway releases between two resets | `forward_of_a_released_key_on_one_disk_does_not_replace_a_later_write`, `late_forward_of_a_released_key_does_not_replace_a_later_write` |
| 14 | High (data loss, very rare) | A survivor's record that only one blank disk had copied before that survivor was lost | `record_that_one_disk_copied_from_a_lost_survivor_does_not_replace_a_later_write` |

| Option | Result |
|---|---|
| An index row for each forward, so that the scan finds it | Misses 14, and costs every Create a row |
| Reopen the blank disks first, which discards their registers | A repeated reset loses its progress, and competing resets share incarnations |
| The blank disks also copy each other | Chosen. Equal disks exchange only their digests |

An outdated forward that spreads this way is harmless: a reader finds the key empty, and a writer takes
it back to its home.

| | Severity | Defect | Test |
|---|---|---|---|
| 15 | Medium (wrong answer, very rare) | A blank disk lost its database after the reset had stored the records, and was formatted with a new one. With 7 outdated survivors, the set answered 404 for a master on a healthy set | `disk_that_loses_its_database_during_a_reset_does_not_serve_without_the_forwards` |

**15.** The incarnation stays the same when only the database is replaced. Formatting now fails if the
digests of a blank database have changed between two of its openings.

`late_records_of_a_failed_reset_do_not_reach_a_replacement_disk`, which the third review changed, still
fails with a 404 if `RestoreRegisters` ignores the incarnation.

Two cases remain, both found by reading and not scheduled:

- A labelled disk whose database was corrupt keeps its incarnation across a restart. If it loses the
  database again and restarts, both during one reset, the check for 15 misses that.
- A reply that a failed reset had requested from a survivor reaches one blank disk after the next reset
  has copied that disk. The survivor must be lost in between, within the call's timeout of 10 s.
