# Moving members to other disks

## The problem

A dead disk left its set with 11 holders until someone exchanged it in its bay, and a dead node left every one of its sets so.
A disk could not be retired without a rebuild from 8 others, and a node not at all. The map fixed each member to one path, and
every label, address and slot repeated that. [docs/moves.md](../docs/design/moves.md) describes the result; this file has the reasons.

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

### Where the time goes

`tools/rig/drain.py` drains about 2 GB of 8 MiB shards, on modelled SATA disks at half speed, with the optimized debug build. Rates are those of a
full-speed disk. The limit is the media rate of 200 MB/s. With one short seek and half a revolution for each shard, it is 179 MB/s.

| Change | MB/s | Source: transfer, positioning, idle | Seeks per shard | Target: transfer, idle | Shards per commit |
|---|---|---|---|---|---|
| Before | 137 | 75%, 22%, 4% | 8.8 | 69%, 11% | 3.0 |
| The source's scheduler knows the size of each read; 256 MiB in flight instead of 8 shards | 166, 166 | 84%, 15%, 1% | 1.5 to 1.9 | 81%, 1% | 5.0 |
| The next read starts before the previous one ends | 167 | 87%, 12%, 1% | 1.5 | 84%, 1% | 5.6 |
| Shards are read in the order of their inodes | 177, 168 | 86 to 91%, 5 to 6%, 3 to 7% | 1.0 to 1.3 | 85 to 88%, 1 to 2% | 8.0 to 9.4 |
| 384 MiB in flight, after other changes of the scheduler | 173.4, 176.4, 176.9; on shared cores 172.3, 174.8, 176.3 | 86 to 95%, 4 to 11%, 1 to 5% | 0.6 to 2.5 | 86 to 91%, 1 to 2% | 8 to 12 |

The first guess had been the target's fsync groups. The larger cause was on the source: its reads went through the path of salvage, which declared no size.
The scheduler therefore ran 8 at once, and the drive alternated between them.

A trace then showed that the shards of all uploads lie back to back in the order of their arrival, while the drain read one upload after another. A directory
listing has the inode numbers for free, and they follow that order. Modification times would be exact, but need a read of each inode, which takes minutes on a
saturated disk. Sorting a whole disk would take about 250 MB for each drain, so 32 uploads are sorted together, in the order of their creation. The rig's disk
is new. On one with many deletions, inodes and blocks agree less, which was not measured.

What stands in the way now is the target, which positions for 8 to 12% of its time. It commits about 10 shards together, in several directories.

At the brief's peak, the source gave 48 MB/s before and 64 MB/s after the first two changes, and ingest kept its rate in both runs. That is less than the 78 MB/s which
the disk then receives, so a drain gains on its source only below the peak. It commits once its passes stop shrinking, and the target fetches the rest.

### A very slow source

A rebuild reads 8 times as much as a copy, so it is faster from about an eighth of the peers' rate down.

| Option | Outcome |
|---|---|
| The target rebuilds before the commit, which keeps 12 holders | Not built. Rebuilds address members, and the list of files would still come from the slow disk |
| Commit once the source's read rate is below that eighth | Passed with a cap on bandwidth, but never fired on a modelled disk at 1/200 speed. Its listings timed out, so it read no shard and had no rate |
| The same, or once a pass ends with a timeout, for 20 s | Chosen. 2.2 GB took 117 s, where the copy would need over an hour |

After the commit, the target still prefers the vacated disk. It used to stop that for 20 s after each slow copy, and to wait for the next one. Now a claim is granted
as soon as any read has taken 2 s, and the rebuild competes with the copy. That replaced a rate and a timer by one threshold.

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
| `drain --wait` failed for every disk that was over half full, and a drained node took a set down to 9 holders | Repair called itself blocked if its pending bytes exceeded the free space. But an object counts in full although the drain has copied its shards | The bytes are compared with the capacity. A disk that really fills up reports its errors |
| `create-sets` never ended on a full cluster | A vacated disk waited for a healthy set, and a full disk keeps an object at 11 holders for good | It waits only until its own successor has everything. A disk whose repair is blocked is no donor, and a set at risk is shown as the obstacle |
| A slow disk that had ever moved blocked every drain of its set | The guard for the previous move took any later backlog for that move's | The mover remembers finished moves, and waits for no slow disk |
| After a rack had returned, status said that repair could not finish | Errors from the outage stayed until the repair succeeded, which is slow under load | A member that answers again clears them. The first version took an expired failure for a return, and so cleared true errors |
| Under load, status showed uploads with 0 holders | Uploads that were not examined yet counted with their lower bound | The text calls them "still being checked". The JSON keeps the bound, and says which they are |

## Tests

- The cluster tests in `spares`, the scheduled simulations in `moves.rs` and `move_steps.rs`, and a final phase of the random seeds in which disks and nodes die under faults and drains.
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

### Failing seeds

All were defects of the simulation's phase of moves. Two binaries were rebuilt at the failing commits to see that.

| Seed | Symptom | Cause | Change of the check |
|---|---|---|---|
| 560027 | A member had leaked the files of expired versions | Its drive died 0.3 s before the check suspended the spares. Status did not show that yet, so the dead drive stayed a member | It also waits until no member's drive is dead |
| 600173, 600547, and probably 560223 | A listing failed until the timeout | A fault had interrupted a client between DeleteBucket and CreateBucket, so `NoSuchBucket` was right | It creates the bucket first, as the check of convergence does |
| 41022, and probably 600490 | The limit of 180 s of real time. They first seemed merely heavy, but 139 simulated seconds had cost only 5 CPU seconds | A check read the cluster records through the gateway of a destroyed node, and waited for ever | `choose_node` omits destroyed nodes |
| 2000000039 | A node had not learned of a created set | It was destroyed | That node is exempt |
| 2000001013 | A vacated disk was never erased | An unacknowledged part in the format of 0.2.0 had 7 shards. Such a part passes for a lost one, so its set was at risk and rightly kept the disk | The operator aborts that upload, with the checks that convergence applies to it |

None of these removes a check of the product. `move_steps.rs` injects 4 faults at each of 9 steps, and found a real defect: a node that had just started
did not know the cluster version yet, and reported an empty move record as current. `create-sets --wait` and `drain --wait` could have ended wrongly.

## Leads of the independent test

| Lead | Change |
|---|---|
| A vacated disk that cannot write its label votes again | The node's state directory has the moves. They are ignored after a later reset, which may have lost some |
| A delayed survey brings an earlier record, and a target erases days of copying | The target reads the record from set 0 before it erases. No test |
| `drain` commits without a copy if the disk is opening, or only its own node is cut off | An opening disk is drained normally, and other nodes must confirm a silence. No test |
| A spare that is barely large enough fills up, and its set stays at 11 holders | A full disk that is smaller than its peers is drained to a larger spare |

The alert `BarrowSparesLow` waited for a day, because drains hold spares for hours. A bad batch can use the other half in that time, so it now counts
reserved spares as present, and waits for 15 minutes.

## The dependence on set 0

The record was first one register on set 0. With a rack and one more disk of that set out of service, no member of any set could move, although
spares matter most then. Set 0 could even have filled a spare from its 8 disks, but could not decide to.

| Option | Outcome |
|---|---|
| Set 0 decides its own moves with 8 votes | Rejected. Two such quorums share only 4 disks, which may all roll back. Two spares could then get one member in one epoch |
| The same, with a spare that was named in advance as a further voter | Not built. It is safe on paper and would help a cluster of one set. But it needs quorums of their own in the register and its catch-up, and helps no other set |
| Another set decides the moves of set 0 | Rejected. Both would take spares and number epochs without seeing each other |
| **Paxos over the registers of sets 0 to 2** | Chosen. Each register is an acceptor that never rolls back, so the protocol is the plain one |

Two objections had first kept it from being built:

- **The third set needs a reconfiguration.** It does not. Set 0 changes the record alone only while it has promised no ballot, and a round needs set 0 until a voter has accepted one.
- **A reset erases an acceptor.** Until it has accepted a ballot again, a successor counts only beside both others. That restores its value, but not its promises,
  with which a paused proposer could overwrite a decided move. So a ballot begins with the voters' generations, and any round that knows the successor outranks those.

A read needs no write if two voters have accepted the same ballot and promised nothing since. Without the second condition, a plan that only
the third voter has could take effect hours after its survey.

`crates/protocol/tests/model/move_votes.rs` runs the production rules with two proposers, a node that knows only set 0, and a reset of any voter.
It finds a lost change for each of three removed safeguards: the generations in the ballot, the rule for a successor, and the check of promises on set 0.

With one or two sets, no two of three exist, so set 0 still decides alone, and may take the last spares. A replacement in the bay works without any decision.

## What repeating the measurements found

| Seen | Cause | Change |
|---|---|---|
| A drain of 20 s took 10 minutes on XFS hard disks, and its target kept failing with "the file does not exist" | The commit with one journal write flushed the drive through the label, which the target of a drain lacks. No cluster test has a disk that seeks | It flushes through the opening's token |
| In 1 of 3 runs, `remove-node` was refused right after `drain --wait` had succeeded | A new disk lacked a new object for a moment, which passed for its refill | The command repeats its survey for 10 s, and remembers each disk that lacked nothing. It has no test of its own |

`repair_that_has_failed_during_a_partition_is_not_reported_after_it` fails without its fix for only 1 of 10 seeds, and uses that one. Why the others
clear the error in time is unknown. It did reliably show the first version's defect.

## The targets

Clusters have 12 nodes on one busy machine, with the optimized debug build. "boto3" is a client with 3 attempts that uploads and verifies masters of
20 MiB throughout. Each row has three runs, and a simulation's runs have different seeds.

| Check | Target | Measured |
|---|---|---|
| A disk dies | 12 holders without a command | 3 of 3, under load, in `spare_replaces_a_dead_disk_and_is_one_of_eight_survivors` |
| A node dies | The same. Its sets refill in parallel, each at 40% of a disk's rate | 4 sets at once, the slowest at 87%, 86% and 78% of disks capped at 5 MB/s without seeks. 0 of 46 masters of boto3 failed. For hard disks, see the refill in `docs/performance/hard-disks.md` |
| Draining an idle modelled hard disk | 175 MB/s | 181.6, 181.4 and 181.1 MB/s. Both disks transfer for 92 to 94% of the time in the first. That run also counts 3 rebuilt shards, but the counter includes the fill |
| The same at the brief's peak | Ingest keeps 95% | 100% in each, with the drain at 78 to 79 MB/s |
| A rack is cut off for longer than the delay | No spare is used | None, with 3 nodes paused for 5 delays. 0 of 151 masters failed. A cluster test and a simulation cut their links |
| All nodes are replaced by larger ones | No master fails, status exits with 0, the space is usable | After the change of `remove-node`: 0 of 210 masters failed, 36 of 36 exits with 0, and 4 times the space. The key of a full set takes a larger master in `key_of_a_full_set_gets_the_space_of_larger_nodes` |
| One node joins 12 | A new set, one disk of each set per node | 13 sets on 12 nodes each, and 0 of 37 masters failed |
| 14 days with dying disks | No loss, and an early alert | In the simulation, with days of 2 minutes: at least 19 of 24 spares used, no loss, and the alert's condition with 11 left |
| A fault at each step | Every promise holds, and 8 disks serve | The 36 scheduled cases pass, each with a read from 8 disks. So do 30 random seeds with moves |
| Set 0 of three sets has 8 disks, or none | Members still move | All 5 dead disks are replaced, or the one of set 2, with 13 seeds |
| A rolling upgrade from 0.4.0 | | `drain` and `create-sets` are refused during it, and work after it, under load. This is one earlier run |

## Left to do

- The target decodes all missing shards itself, and so reads 8 bytes for each that it writes, over one link.
- An open upload's parts cannot be restored from a vacated disk, which is why they block a move.
- A spare of the same size cannot take the last few objects of a completely full set, because repair does not use the reserve. Letting it would use up the space that Complete needs.
- A lost object or upload keeps the vacated disks of its set until it is deleted, and so delays `create-sets`.
- If set 0 is lost in the moment between the proposal of a created set and its moves, the reset can keep that proposal. Nodes then join only after another `create-sets`.
- A starting node that reaches no peer adopts the moves in its labels. A label from a generation that the cluster has since forgotten could then spread outdated ones.
