# Mutation testing of the simulation

Reviews by reading found 41 defects that about 83,000 seeds had missed. A count of passing seeds therefore said
nothing about what the simulation can find. `tools/mutations` measures that with known defects.

## The list

It has 80 mutations: 8 edits that a review of 0.2.0 proposed, 21 reverted fixes of the `review-*.md` files,
47 reverted fixes of 0.3.0, and 4 removed safeguards of retirement and salvage. They were chosen
by their harm: lost data, a wrong answer, a false verdict, or an outage that the promises exclude. 73 were listed before
the first run. Seven of status were added later, four of them before they had run. None was removed.

| Left out | Why |
|---|---|
| Defects that their review rated low | Harm |
| A wrong count of a set's uploads, extra calls, an empty key that stays on its owner, a dead gateway's part that status calls at risk | They cost only balance, time or an alarm |
| Ownership defects 7 and 11 to 15, and those of orphans and reopened uploads | The reset that caused them is gone. The mutations of retirement take their place |
| The comparison of the root's inode | It is in `volume/local.rs`, which the simulation replaces |
| Repeated entries after a `null` version of 0.1.0 | The simulation has no data of that release |
| The early 200 of a copy, request signatures, access rights, the audit log | They are in the HTTP layer |
| Deleting a locked version, recording 8 holders, a second deletion with one `If-Match`, the expiry of unflushed versions, and further edits of status | Not selected. The first two only trip an assertion |
| Fixes from the reviews of 0.3.0 itself | They came after the list |

## The runner

| Option | Result |
|---|---|
| One build for each mutation | Not built. A build of the workspace's crates took 111 s with 8 jobs, and an hour has only about 50,000 seeds |
| **One build, with each edit behind a switch** | Chosen. Each edit must be an expression or a statement |

In the first full run, 40 of 73 mutations had a failing seed after 124 seeds each. Four of those failures had nothing
to do with their mutation, although their seeds passed without it: a mutation changes the schedule, which then meets
another defect. Two criteria were tried against that:

| Criterion | Result |
|---|---|
| No unmutated seed fails with the same message | It missed a mutation that failed many seeds, and counted at least three chance failures |
| **The failure rate exceeds the unmutated one by Fisher's exact test** | Chosen. A search stops at p ≤ 0.001, and counts at p ≤ 0.01. The unmutated program runs 4 seeds for each of a survivor, so a catch takes 3 failures, and more while unmutated seeds fail |

## What the survivors lacked

These additions were made with the list in view, so the share that is caught overstates the chance for an unknown
defect. Each draws its targets, sizes and times at random, but the final checks have a fixed order of steps.

| Lack | Addition | Mutations that it then caught |
|---|---|---|
| No upload outlived a replacement of most disks | Attempts that stall or are partitioned at a random step, then a rolling replacement | The 3 of markers, `undecided_part_is_omitted` |
| Under many faults, status is seldom healthy, so it is seldom wrong | Reports while only a few drives are slow or damaged | 6 of status and `can-stop` |
| At most 4 members had damage | Damage on all members, in different stripes | `bad_sector_fails_whole_shard` |
| Drives were all full or briefly full | One full drive, and repair beside several | `one_full_disk_is_storage_full`, both of unflushed versions |
| A seed's few changes fit into the existing pages | A register file in which every change needs a block | The 4 of full databases |
| Bodies were too small for any delay limit | Large parts from all nodes at once | `disks_confirm_any_delay` |

Workers that start late and requests to a node that has just restarted were added too. Their gain was not measured.

The runs found three defects in the product:

| Defect | Fix |
|---|---|
| On a full set, a flush reached only some disks. ListObjectVersions could not settle that register, and failed for good | A listing skips the registers that the key's record overrides |
| Status was healthy while scrub repeated a failed read | The first error counts |
| A corrupt shard that its object did not need was never deleted | The sweep looks for those too |

## Result with the comparison of messages

On 8d9a29e, with 32 idle cores and 54 minutes, the command counted 73 of 80 as caught. Its table supports at most 71, or 89%:

- The failures of `upload_expiry_reads_undecided_bucket`, `expiry_reads_undecided_rule` and `status_counts_discarded_part`
  do not fit their mutations.
- `status_trusts_unfinished_pass` failed many seeds, but was not counted, because one unmutated seed has the same message.
- `status_ignores_late_checks` and `version_ages_from_clock_read` count with one failure each.

The other survivors are `reset_ignores_disk_lock`, `key_precedes_activation`, `expiry_ignores_suspension`,
`corrupt_damage_record_is_trusted`, `status_ignores_repeated_part` and `status_ignores_returned_disk`.

## Additions after that run

These too were written with the survivors in view. To save time, the counts are from seeds that were forced to select the
addition, which 3% to 11% of random seeds do. They include only failures that fit the mutation, and are too few for the test above.

| Addition | Mutation | Failed seeds |
|---|---|---|
| Competing commands while the calls of random methods are late | `reset_ignores_disk_lock` | 1 of 23 |
| Repeated stops of an expiry on a quiet key, under a rule with one action. Before, the other action explained every removal | `expiry_ignores_suspension` | 2 of 23 |
| Paused writes under a rule, beside a reader. Stalling at a random wakeup gave 0 of 23 | `version_ages_from_clock_read` | 1 of 46 |
| Concurrent parts while fsyncs fail on all drives | `failed_flush_is_not_shared` | 3 of 10 |
| Status with late messages may be at worst degraded. Without an earlier sample by the dashboard it gave 0 of 23 | `status_counts_discarded_part` | 2 of 42 |
| Status while members return but get no shards | `status_ignores_repeated_part` | 1 of 45 |
| The same | `status_ignores_returned_disk`, `status_ignores_late_checks` | 0 of 45 each |
| `can-stop` after the restart of a disk with unrepaired damage | `corrupt_damage_record_is_trusted` | 2 of 23 |
| A Create during a slow expansion, after which the set must have its activation | `key_precedes_activation` | 1 of 46 with an expansion. The Create then had to use another key, and 190 random seeds gave 0 |

Copies and conditional deletions were added too. The simulation joins the read to the write itself, as the S3 layer does.
It copies a random range, also for CopyObject, because the model identifies a body by its MD5.

`upload_expiry_reads_undecided_bucket` and `expiry_reads_undecided_rule` need a value on exactly 8 disks that is read and
then lost. A change of a bucket now rolls forward, so they may be equivalent, but that is not proven.

## Result with those additions and the test of failure rates

On 3bfa977, with 87 mutations, 32 idle cores and 49 minutes, the test of failure rates counted **66, or 76%**. None of the 2,633
unmutated seeds failed. Each survivor got only about 659 seeds of 2.4 s, and a catch takes 3 failures, so the run shows only defects that
fail about 1 seed in 200. Counting any failure would give 77, or 89%. Both miss the target of 90%.

| Failed seeds | Survivors |
|---|---|
| 2 | `key_precedes_activation`, `null_absence_is_not_confirmed`, `corrupt_damage_record_is_trusted`, `object_is_dated_by_gateway` |
| 1 | `commit_skips_map_refresh`, `can_stop_counts_running_writers`, `fsync_ignores_running_fsyncs`, `part_loses_to_predecessor`, `starting_node_calls_retired_disks`, `status_ignores_repeated_part`, `status_counts_discarded_part` |
| 0 | `reset_ignores_disk_lock`, `upload_expiry_reads_undecided_bucket`, `status_ignores_late_checks`, `version_ages_from_clock_read`, `expiry_reads_undecided_rule`, `status_ignores_returned_disk` |
| 0, but random seeds had found the original defect | `clock_reading_has_no_tolerance`, `frozen_change_displaces_answers`, `can_stop_ignores_unavailable_part`, `status_misses_discard_after_barrier` |

Cheaper seeds would help every row. They were not profiled for this run.

## Seeds that fail without a mutation

| Commit | Failed seeds | Causes |
|---|---|---|
| 8d9a29e | 11 of 4,075 | Four still failed on a81ea16, and were diagnosed there. The timeout of seed 3043 was not replayed |
| a81ea16 | 23 of about 21,900, and one hang | [Status and `can-stop`](status.md), [concurrent fsyncs](integrity.md), [old disks](retirement.md), [delayed parts](overlapping-parts.md), [bucket answers](invocations.md), [full disks](full-disks.md), and [wrong checks](simulation.md) |
| 3bfa977 | 2 of about 26,500 | [An interrupted repair](status.md#a-repair-that-a-crash-interrupts) and [a slow label](retirement.md#old-disks-at-the-start-of-a-node) |
| ea86777 | 1 of 2,838 | Not diagnosed: in seed 2001442, a damaged shard remains after the faults |

A fix changes the schedule of its seed. The two of 3bfa977 were therefore checked with the fix enabled only shortly before the failure.
