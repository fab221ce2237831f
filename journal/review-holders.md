# Review of Complete and holders

A model that wrote none of this code read it against the promises: part attempts, Complete, recorded
holders, repair and status. It found five defects. Each has a test that fails on the earlier code.

## What was promised

| Promise | Read in |
|---|---|
| P1, P2: 9 fsynced shards; the last acknowledged body wins; 503 never takes effect; a failed attempt leaves one body usable; a delayed part undoes no later one | `set_client/write`, `replica/write`, `protocol/versions`, `replica/catch_up/markers.rs` |
| P3, P4, P6: 9 holders of one manifest; any 8 serve it; one outcome; a repeated Complete repeats its answer | `gateway/completion`, `manifests.rs`, `put.rs`, `records/receipts.rs`, `disk/uploads` |
| Status 0 means that any 4 disks may be lost; open uploads count after 30 s; everything returns to 12 holders | `maintenance/repair`, `repair_queue`, `backfill`, `upload_tracker`, `set_scan.rs`, `set_summary` |

## A replacement that nobody protects hides a usable body (2 defects, medium)

Backfill, catch-up and status look only at winners. A replacement that could still win later was
therefore eroded by ordinary disk replacements, two at a time with a repair in between. Complete then
answered `InvalidPart` for both bodies. No completed object was affected, and the bodies must differ.

| Interleaving | Fix | Test in `replaced_parts` |
|---|---|---|
| The gateway is paused between Commit and Mark, 6 disks are emptied, and it resumes | A disk refuses the marker if under 9 committers are still in the same start. The gateway's own disks get it last | `paused_gateway_does_not_replace_…` |
| The gateway dies after one marker, 6 disks are emptied, and a ListParts during an outage of 4 lets it win | One marker suffices while 8 shards are known, so backfill settles it at once | `replacement_with_one_marker_…` |

This settles `known_starts` in `store_record`. It was redundant for counting replies, as the part model
had shown. It also withheld the acknowledgement in the first case, but the markers were stored all
the same. It is deleted, and the check now runs on the disks, before they store anything.

| Option for the first case | Why not, or why |
|---|---|
| Only a disk with the shard stores the marker | 5 to 7 remaining shards still win |
| Backfill also rebuilds attempts without a marker | It would keep every failed attempt at 12 shards |
| Refuse after any new start in the set | A rolling restart would cost retries their attempts |
| Refuse once the commits have lost their quorum | Chosen. A plain restart of a committer in that interval can cost one 500 |

My first test of the second case emptied 4 disks at a time, and passed on the old code: 4 silent members
and one marker make a winner during catch-up. The part model has no backfill, and cannot see either
case. It passes with the new rule for winners, and omits the refusal, which only removes steps.

## Status is healthy with missing holders (3 defects)

| Interleaving | Duration | Fix | Test |
|---|---|---|---|
| A disk's checks take over 1 s. The timeout was ignored, and it reported its outdated queue (medium) | As long as the backlog | The set is at least `degraded` | Cluster: `repair::pending_checks` |
| An upload with 9 shards is published after the scan of objects and before that of uploads (low) | One status | Uploads first, then objects. `can-stop` had the same order | Simulation: `…_published_while_it_runs` |
| A version with 9 holders is replaced, and its gateway stops before the flush (low) | Up to 12 s | Until the flush it counts for its key | Simulation: `…_has_only_committed` |

The last two need a delay of one message type or a crash between two rounds, which the relays of a real
cluster cannot schedule. For the first, counting a late disk as no holder would be exact, but 4 busy
disks would then give exit status 2. The counts can therefore still be too high, and `can-stop` still
uses them. How often peak load now shows `degraded` was not measured.

## A rollback during the publishing round is within P3 and P4

Nobody can tell a stopped disk from one that is stopped and rolled back, so a loss can be observed only
when the disk recovers. Every receipt precedes the prepare phase, which reveals every recovery before
it. At the start of that phase, each recorded holder therefore had the files or was down with a loss that
could as well have come later. That is P3. P4 counts surviving disks, and this one has not survived.

The check was weaker than this argument: once any drive had the record, any loss excused a member,
even one that never had the files or that a later round added. Now the member must have had every
file when that loss happened, and a round that named it must have begun before its recovery. The checks
of P1 and P3 no longer combine files from before and after a loss, or count a loss before the request.
This is still a check of simulated runs, and not an exhaustive model.

## The audit

Its first run with TLS and 3 sets did not recover. Two parts were acknowledged with 11 shards, all nodes
were killed 1.5 s later, and 4 holders were rolled back before backfill's first poll. Status was right to
call them lost, but the audit knew only lost objects. It now aborts such an upload and checks the cause.

## Ruled out, by reading

- A slow identical Complete, a late manifest or a late `ReleaseFiles`: trimming needs the published hash.
- A re-upload against a joined or a later epoch: each inventory follows the join, and the part's last
  read follows its win.
- Late holders and repair recording an old incarnation: the fence drops it, and the disk compares its own.
- Wrong clocks: they cost a stale part one retry, and the wait for stragglers is clamped.
- Shards that commit between a manifest's audit and its write: only the disk's own writers add them.

## Not reproduced, and left

- A long pass trusts a record that the disk accepted itself. After a rollback, a further change of that
  record and a second restart before its check, the loss shows only when the pass reaches the object.
- A disk that is rolled back during a publishing round checks only the current version for status. If
  the object is replaced at once and the disk misses both records, it counts until anti-entropy, about 6 s.
- Up to 4 members that miss every start can still store a paused gateway's marker. It wins only while
  other members are silent.
- UploadPart's last read uses 8 disks, so it shares the documented limit of such reads.

## The second review

Another model found two new defects, and reproduced two of the cases above. Each test fails on the
earlier code. None of the four affects the bytes of a completed object.

| Interleaving | Fix | Test |
|---|---|---|
| The third case above, without a pause: a replacement's only marker is on a disk that is down while 6 others are replaced. It then wins in an outage of 4, and both bodies get `InvalidPart` (medium) | With under 5 markers and under 8 known shards it is undecided | `replacement_whose_only_marker_was_offline_…` |
| New: a part has 4 live shards while 3 disks are down. It is undecided, so status omitted it and said `degraded` (low) | Undecided parts count with their known shards | `part_with_four_live_shards_…` |
| New: `can-stop` missed a part that was acknowledged within 4 s of the upload's last examination, and said yes (low) | It first examines every changed upload, and says no if that takes too long | `part_that_was_acknowledged_since_…` |
| The second case above: status was healthy (low) | The check follows the version, current or not | Simulation: `…_before_its_version_was_replaced` |

A fence cannot prevent the first, because that marker was stored in time. Such a reader cannot tell the
eroded attempt from an acknowledged one, so P9 requires 503. The part model forbade that answer while 8
disks have the earlier body. It now permits it only for a later attempt with 9 commits, of which the
reader sees under 8. That attempt won before, but Complete could not use it either.

- **The long pass** (first case) is real by reading, and neither scheduled nor fixed. It needs a durable
  record, written before the disk votes, that its checks are unfinished. The limits now state it.
- **UploadPart's last read** (fourth case) goes wrong only if a reopening that got 500 is read and then
  disappears, which is the documented limit. The object still has the ETags that its Complete listed.
- **Standby streams** pass the same checks as any stream that opens late. A commit that is requested
  again is reported from the disk's files, so a disk that has lost it answers `NotFound`.
- `can-stop` learns of uploads from one member's index, which can lag a Create by about 6 s. Not scheduled.
- The audit excused a lost upload by any part with an unknown outcome, even a failed replacement. Beside
  an acknowledged attempt, that now needs 2 state losses. The other changed tests were as strict as before.

## The third review

A third model found no new defect, also in the resumed Complete and in the deferred markers. It
scheduled and fixed the two cases that the second had left. Both are low, and each test fails without its fix.

| Interleaving | Fix | Test |
|---|---|---|
| A rolled-back disk copies a record, accepts a change of it, and is reopened before its check. Its long pass counted it for the lost file | It removes the file `checked` before it votes, and creates it once its checks are stored. Without that file it counts only after a whole pass | `rolled_back_disk_that_is_reopened_…` |
| The member that answers `can-stop` has missed a Create, and says yes for a part with 9 shards | It first compares its open uploads with those of 4 members, and says no while it lacks one | `upload_whose_create_the_reporting_disk_…` |

A flag in the damage record would need free space before the first vote, which a removal does not. A
permanent flag on each copied register would make a replaced disk check every file at every start. The
chosen flag costs a whole pass after two starts in quick succession, and after the upgrade from 0.1. A disk
that misses change notifications during its first checks waits for the whole pass too, which has no test.

The part model had become weaker than the rule. It permitted 503 for any later attempt with 9 commits and
under 8 visible shards, even without a marker or with 12 replies, where it would block Complete for good.
It now also requires 1 to 4 visible markers, and enough silent members for 5. The unit test of replacements
has gained five rows at the thresholds of shards and markers.
