# Model checks

## Problem

We knew of 11 interleavings that break simpler protocols, and our first protocol had only been partly
checked. A model in another language would drift from the code, so the proposer, the acceptor, the
key and bucket records and the version rules have no I/O, and `stateright` drives those same types.
The order of steps within a request is restated in the models; the simulation covers the real one.

A check that cannot fail shows nothing. Each therefore has variants with one safeguard removed, and
the test fails unless the checker finds a violation in every variant. The variants live in the test
harness, so the product has no switch that weakens it.

## Coverage

| | Interleaving | States | Variant that is caught |
|---|---|---|---|
| 1 | Collection sees no reference, then the gateway commits | 5,641 | `AbsencePermitsDeletion` |
| 2 | Restarted disks copy a minority Complete, a GET sees it, Abort commits | 1,049,262 | `CopiesVote` |
| 3 | A paused attempt outranks its acknowledged retry | 6,422 | `OpenIgnoresUncommittedVersions` |
| 4 | A retry fails definitely, then the first proposal commits | 35,326 | `RefusalOnlyReads`, `TimeoutIsDefinite`, `FailureLeavesEpochRunning` |
| 5 | A retry's outcome has left the log | 7,364 | `RetryAfterExpiry` |
| 6 | A blank disk crashes during catch-up | 116,700 | `NoBlankMarker` |
| 6 | A paused proposer counts disks wiped since | 1,112,320 | `NoStartVectors` |
| 7 | Reads pre-empt a Complete | 6,062 | `ReadsAlwaysWriteBack` |
| 8 | A write is acknowledged in a deleted bucket | 1,217 | `BucketCheckedOnlyBeforeCompleting`, `ObjectsScannedBeforeUploads` |
| 9 | Deletion follows the wrong one of two manifests | 5,641 | `DeletionFollowsNewestManifest` |
| 10 | An attempt on one disk hides the acknowledged one | 788,369 | `AnyCommitWins`, `AnyCommitIsMarked` |
| 11 | Successive rollbacks make a part look absent | 510,722 | `NoMarkers`, `CommitsIgnoreStarts`, `CommitsAfterSevenPeers`, `MarkerRetrySendsNoStarts` |

Writers can pre-empt each other forever in any Paxos model, so that half of 7 is a matter of backoff.
A cluster test covers it, and [metadata.md](metadata.md) has the figures.

## What was wrong in the first protocol

**The margin of 9 over 8 does not cover successive losses.** A disk accepts, is wiped, and catches up
from peers that the request has not reached yet. The proposer still counts its reply. Only one disk
has lost state at a time, yet the acknowledged value has fewer than 9 copies. The fix follows the
idea known as crash vectors: starts are numbered and stored on peers, and a tally drops replies from
before a start that any other reply reveals. That was enough for wipes. For rollbacks the checker
refuted four versions in a row, each with three rollbacks on 3 members:

| Version | Counterexample |
|---|---|
| Next number = highest known + 1 | A disk that rolls back twice asks other peers the second time, and reuses the number |
| The clock as a lower bound on the number | The one peer that stored a start rolls back too |
| Claim only that two rollbacks per accept phase are safe | The reused number comes from a rollback before the phase |
| Store the start on 8 peers before voting in changes | Two disks catch up from different peers and miss each other's start |
| **Merge 8 peers before voting in changes** | None in 7,636,087 states |

The cause was the same each time: a disk and 7 peers are a read quorum, which does not mask 4 losses.
A restart of exactly 8 disks needs that rule, but only for reads. A change needs a ninth disk anyway,
so the stricter rule costs no availability while the disks can reach each other.

**Eight equal votes may not permit deletion.** An unacknowledged Delete on exactly 8 disks can be read,
and then vanish when 4 roll back. The object would return without its shards. Deletion and refusals
now need 9 votes (`WriteQuorumEqualsReadQuorum` is caught). A plain read has the same anomaly, and it
cannot be removed: 8 disks cannot tell whether a ninth had accepted, and they must serve.

**A marker must be proof of a win.** If catch-up marked every version that it saw, one commit would
spread until it hid the acknowledged attempt.

**The copied flag was stricter than necessary.** A copy at the disk's promised ballot equals an accept
request that arrived late, so it may vote. Otherwise, after 5 disk replacements, the first read of
every key would have to write.

**Shard commits need start numbers too.** At first they had none, and the part model excused that by
counting a disk as lost until the attempt in flight had ended. Without the excuse it fails: 4 disks
commit, roll back and catch up before anything has won, 5 more commit, and the part is acknowledged
with 5 shards and no marker. Commit replies now use the register's `Tally`. The first model of that
fix left out the rule that a disk needs 8 peers before it counts toward a write quorum. The checker
then found a start number used twice, so commits follow that rule as well.

## What is not covered

The part model counts a disk as lost until its markers are decided. No model combines the register
with the upload protocol.

## Cost

Skipping members that are in the same situation as a lower one halved one check (75,601 to 35,326
states) but cut the largest by only a quarter (1,412,781 to 1,049,262). Two attempts with three
losses on 12 disks did not finish in 3 minutes, so it is split into two attempts with one loss and
one attempt with five, of which at most three precede the acknowledgement.

## The safeguard that each check removes

| Check | Safeguards that it depends on |
|---|---|
| `concurrent_changes_and_a_read_are_linearizable` | Intersecting quorums |
| `change_that_skips_the_prepare_phase_is_linearizable` | Later steps respect promises |
| `copies_of_a_minority_proposal_do_not_satisfy_a_read` | The copied flag |
| `refusal_fences_an_earlier_minority_proposal` | Refusals commit; a timeout is not definite |
| `retry_never_applies_a_change_whose_outcome_has_left_the_log` | The outcome log |
| `reads_never_preempt_a_change` | Reads write nothing before their timeout |
| `rolled_back_members_catch_up_before_they_vote` | Catch-up |
| `change_survives_the_rollback_of_every_member_in_turn` | 8 peers before voting in changes |
| `durable_read_survives_a_rollback` | 9 votes instead of 8 |
| `blank_member_stays_blank_when_it_crashes_during_catch_up` | The blank flag |
| `paused_proposer_does_not_count_replies_of_members_wiped_since` | Start numbers |
| `reply_does_not_count_after_the_start_that_voids_it_was_erased` | A reply must know the starts of the other senders |
| `erased_start_number_is_not_used_again` | The nonce in a start number |
| `member_does_not_reply_with_a_start_number_that_few_peers_know` | A disk that learns of a higher number of its own takes a new one |
| `garbage_collection_never_deletes_files_that_are_published_later` | Absence never permits deletion |
| `deletion_follows_the_manifest_that_was_published` | The record names the manifest's hash |
| `complete_against_abort_ends_one_way` | Publication is a conditional swap |
| `complete_fails_only_after_its_epoch_has_ended` | A failing Complete ends its epoch |
| `holders_of_another_manifest_are_not_recorded` | Holders are added only under the published hash |
| `holders_that_started_again_are_not_recorded` | Start numbers in manifest replies; acceptors reject outdated ones |
| `write_is_never_acknowledged_in_a_deleted_bucket` | The order of both sides' steps |
| `paused_attempt_never_outranks_its_acknowledged_retry` | Uncommitted versions count |
| `failed_replacement_leaves_one_body_usable` | A replacement wins by markers; 9 commits come first; a reader stores missing markers |
| `attempt_committed_on_few_disks_never_hides_the_acknowledged_one` | 5 commits win; only winners get markers; 9 votes instead of 8 |
| `acknowledged_part_never_looks_absent_after_successive_rollbacks` | Markers; start numbers in commit replies and marker retries; 8 peers before a commit counts |

The register checks use sets of 3 and 4 members and up to 3 clients. The checks of parts and start
numbers use 12 disks that act in 4 groups. They are exhaustive within those bounds only.

The `ownership` model in `crates/protocol/tests/model` runs the production records through
concurrent transfers, PutObjects, sweeps, reads, listings, rollbacks and resets, and then removes 15
safeguards in turn. The simulation moves keys under random faults, and the
`placement` cluster tests cover the rest.
