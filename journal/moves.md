# Moving members to other disks

## The problem

A dead disk left its set with 11 holders until someone exchanged it in its bay, and a dead node left every one of its sets so.
A disk could not be retired without a rebuild from 8 others, and a node not at all. The map fixed each member to one path, and
every label, address and slot repeated that. [docs/moves.md](../docs/moves.md) describes the result; this file has the reasons.

Objects stay on their sets. Several members per disk would repair faster, but more sets lose more to a correlated failure.

## Who decides

| Option | Outcome |
|---|---|
| Each set decides its own moves | Rejected. Two sets can take one spare, and the set that needs a move most is the one with the fewest voters |
| A cluster record, copied to every set | Rejected. A copy waits for every set, and a node must know the moves before it can find any set's copy |
| Inside the retirements, which labels and peers already spread | Rejected. Every move would look like a reset to the code that watches them |
| One register on set 0, spread by labels and gossip | Chosen |

The moves form a set that only grows, so any two views merge and gossip needs no order. A move is pruned once neither its member nor
its disks depend on it. A plan is a compare-and-swap of the whole record. The limits per node and rack therefore hold for what is
committed, and a cancellation cannot race with a commit.

## Fencing the old disk

The old disk may run on, with gateways that still count it.

| Option | Outcome |
|---|---|
| A node refuses callers whose moves differ from its own | Rejected. After each move, requests fail on every pair of nodes that hear of it at different times, also in sets without a move |
| The disk's id in the start number | Rejected. Ids have no order, and a member can return to an earlier disk |
| The epoch in the high bits of the 64-bit start number | Rejected. The nonce has 32 bits, and the rest is too small for both a counter of starts and a cluster's moves |
| A 128-bit start number, with the epoch above the old 64 bits | Chosen. Postcard's varints make epoch 0 the same bytes as before, so no format changed |

The first design fenced only `Tally`, and left inventories, listings and revocation reads to the rule that an old disk is one of 4
tolerated losses. That is wrong over time: after 8 moves, 8 old disks are a read quorum for a node that has slept through them.
So each address has the set's epoch, and a disk that has stored a later start refuses it. Any 8 disks include one that
has stored the start, by the same intersection that protects a write.

A disk that refuses old callers must be able to tell them the moves, also when all else is gone (P4). So it writes the move into its
label before it stores the start.

One surprise: a frozen database keeps its start numbers in a file name, and 12 of 128 bits exceed 255 bytes in hex. Those with epochs use Base64.

### Model check

`crates/consensus/tests/model/moves.rs` runs the production `StartVector` and `Tally` for one write on 12 members in groups of 4, 4, 3 and 1.
Old disks may answer, restart and catch up at every step.

| Scenario | States | Removed safeguard | Violation |
|---|---|---|---|
| 4 members move | 749 | No epoch in the start; the old disk adopts its successor's start | A write on fewer than 9 current disks |
| 8 members move | 14,167 | No check of the caller's epoch | A stale read from 8 old disks |
| 4 members move twice | 14,366 | The start is stored before the label | 8 survivors cannot serve |
| A move and 2 rollbacks | 10.8 million, in 54 s | The old disk adopts its successor's start | As in the first row. CI runs 1 rollback |

The model has no shards, planner or move record. The simulation covers those.

## When a spare takes over

A move turns a temporary outage into a loss of state, so every rule errs toward waiting.

- **Two silent nodes block all moves off silent nodes.** A rule by racks would need rack names, which are optional, and would miss partitions.
- **Silence is confirmed by every other node,** because the mover may be the one with the bad link.
- **A dead disk keeps its member while a part of an open upload needs it.** Published objects get their shards back from a vacated disk that
  returns. Parts do not, because the decision of which attempt has won counts only current members. So the move would make the part provably lost.
- **Only a disk that left because of its node is erased without an operator.** A disk that failed and recovered would otherwise become a spare and fail again.
- **A spare's files are erased only beside a marker.** A disk that has lost its label, and is mounted at a spare's path, is left alone.

Spares are not in the cluster map. They are the disk indexes after a node's mapped disks, so an existing cluster gets them with a restart, and
the map's format and digest are unchanged.

## Drains

The target copies shard files while it has no label, and then opens as a blank disk that reuses them. Keeping the source's incarnation would
save one change of each object's record. It would also need proof that the copy is complete, while the source goes on writing. The blank disk needs no new rule.

One run of a debug build on 8 cores, with 12 idle disks modelled at 180 MB/s and 10 ms per fsync, and 4 masters of 1 GiB in parts of 64 MiB:

| Filling 537 MB | Rate | Target |
|---|---|---|
| Drain | 134 MB/s | 175 MB/s |
| Takeover from a dead disk | 48 MB/s | 72 MB/s |

Both miss. The runs lasted only 4 and 11 s, and neither cause is known. A guess for the drain is that its 8 concurrent shards fall into step with the
target's fsync groups, so that the source waits. More concurrency costs up to 12 MiB for each shard and drained disk. Ingest during a drain was not measured.

## Adding and removing single nodes

An expansion without sets reuses the whole join protocol. Two assumptions had to go: the first epoch of a map was found as the nodes whose disks
are *all* in initial sets, which is true of a node without disks; and nodes without moves never asked for any, so a joining node would
have called only retired disks.

The test that replaces every node found a panic in status. A restarted node knew a move to a node that its map still lacked, and looked up that node's rack.

A removal could live in the configuration alone. Every node would then need the new file before it stopped waiting for the old one, and
a half-edited site would disagree about isolation. So the move record has it, and the file's `removed` serves only the commands.

## Creating sets

A set's id is its index in the map, and the map came only from the node list of the configuration file. A set of spares has no place in that list.
Every stored format of the map and of an expansion is released, so none could gain a field.

| Option | Outcome |
|---|---|
| The expansion record names the 12 disks, and gets a phase `Reserved` | Rejected. It needs a second gossip message beside the released one, and the file must repeat all disks before a later node can join |
| Created sets get ids from a range of their own | Rejected. Status, the clients and the retirements index by id |
| List the set first, and format it then | Rejected. Every listing needs every listed set, so a crash in between would stop them |
| An expansion without nodes, and 12 moves that give the members their disks | Chosen. No released format changes, moves already decide who gets a spare, and labels already spread them |

The map's entry for such a set repeats the disks of the least tolerant set. Only its concentration is ever read, because each member has a move.
A file needs just the numbers of these expansions, and only once later nodes join, so `cluster expand` writes them.

Two registers decide: the expansion gives the id, and the move record the disks. `crates/protocol/tests/model/set_creation.rs` runs both
production records with two movers that may pause, added nodes that want the same number, and a takeover.

| Removed safeguard | Violation |
|---|---|
| Added nodes may replace the proposal of a created set, as they may any other | The set's id has both their disks and the moved ones |
| The moves precede the proposal | The same |
| A takeover ignores the reservation | One spare has two members |
| A paused mover proposes at the latest number, instead of the reserved one | A final proposal without disks blocks all later expansions |

The record stores only how many sets are wanted. A stored plan would need a rule for each disk that fails during days of copying, whereas a plan
from the current pool needs none. That is only safe if it converges. A greedy choice for one set after another could strand a later one, and add drains in each pass.
So the planner selects for all sets at once, under the limits per node and rack times their number. Those limits nest, so any greedy order finds a largest selection, and
dealing it out in the order of racks and nodes keeps each set within its share. The tests check that a second pass adds no drain.

What "surplus" means is a choice. A share of the members, such as 3%, would refuse the new set of a 13th node with 12 disks. A node's `spares` also has the
disks that `--as-spares` added for growth. So `cluster.kept_spares` counts those that were configured with `--spares`. It is not in `[repair]`, because status
compares that section between nodes, and an expansion would have made the files differ.

A cluster of 4 racks with 3 disks of each set in each cannot grow by one node in one of them: no rack can have over a quarter of the disks. The command says so.

## Defects that an independent test found

| Seen | Cause | Change |
|---|---|---|
| After `drain` of two nodes that were only down, ListParts omitted an acknowledged part | The command committed the moves of dead disks itself, without the mover's check of open uploads | Both use that check |
| `delete-lost` deleted an object whose eighth shard was on a node that was only down | After the takeover, no member was silent, so the loss counted as proven | Vacated disks count as possible holders |
| 4 vacated and 4 rolled-back disks served a superseded body after a power failure | A node kept its own disk's move only in memory | The vacated disk's label stores it |
| `drain --wait` released a spare, which then got a member | A disk without a member had nothing to wait for | The drain of a spare is refused |
| A slow disk's long drain kept a failing disk in service | One automatic drain ran at a time | Disks with errors wait only for those of their node |
| Status announced a takeover that an open upload prevented | Only the mover knew that reason | Status derives it from the set's uploads |
| `drain --wait` sometimes reported a cancellation | Status combined the nodes' disks with a later or an outdated move record | It uses the record that it read before it asked the nodes |

## Tests

- 20 cluster tests in `spares`, 6 scheduled simulations, and a final phase of the random seeds in which disks and nodes die under faults and drains.
- `choose_survivors` in the simulation asserted that a set is spread evenly over its nodes, which a move can end. It now takes the first 8 disks
  after sorting by the chosen nodes, which is the same choice for an even spread.
- Two older scheduled tests depend on their seeds, and failed when the mover changed the schedule. Neither was edited.
  `concurrent_deletions_of_different_versions_do_not_outdate_each_other` fails for 1 of 12 seeds with the mover, and 3 of 12 without it.
  `status_shows_a_holder_that_was_rolled_back_during_the_publication` needs an event that 2 of 180 seeds have, both with and without it.
- `disks_that_an_open_upload_needs_keep_their_members` first withheld 3 shards by dropping calls, which hints can make up for. It now stops those 3 nodes,
  restarts all gateways, and asserts that the parts are unreadable without the dead disks.
- Two faults looked a member's drive up again when they ended, and would have left the old drive impaired for good. They keep the drive now.

A reset counts a disk from `--from` only if its start has the member's latest epoch. Start numbers alone almost suffice, but the target catches up
from 8 peers, so exactly 3 others can miss its start. With the vacated disk, they would be the 4 databases that a reset trusts.

## Left to do

- `create-sets`: members move to surplus spares, and the freed disks form a new set. The planner rates fits already, but
  a set's first disks must come from a record and not from an expansion's nodes.
- The target decodes all missing shards itself, and so reads 8 bytes for each that it writes, over one link.
- A vacated disk that is read-only cannot store its move. The node's state file could, as it does for retirements.
- The drain of a very slow disk copies at that disk's speed. It should commit and rebuild once that is faster.
- Moves need 9 disks of set 0. If it has exactly 8, only a replacement in the bay helps.
- An open upload's parts cannot be restored from a vacated disk, which is why they block a move.
- A starting node that reaches no peer adopts the moves in its labels. A label from a generation that the cluster has since forgotten could then spread outdated ones.
