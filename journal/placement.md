# Placement

## Problem

Disks form disjoint sets of 12. Which disks share a set decides what a lost node or rack costs, and
how many nodes supply the reads that rebuild a replaced node. The rule must be deterministic, because
every node derives the map from the configuration file and compares it with the map on its disks.

## Constraints

A node with `d` disks in a cluster of `s` sets can do no better than `ceil(d / s)` disks in one set.
The planner reaches that for any mix of node sizes: each set takes the floor or the ceiling of the
node's average over the remaining sets, which keeps the same possible for the later sets. Racks follow
the same rule at lower priority. A property test checks the bound for nodes on random layouts. For
racks it is checked on seven uniform layouts and is not guaranteed for others.

## Options for the remaining freedom

Each cell gives the most sets that two nodes share, and the fewest peers that any node has. All nodes
have 12 disks, so 132 peers is the maximum. The figures come from a Python model of the planner;
`crates/topology/tests/placement.rs` checks the shared sets of the last row at 48 and 480 nodes.

| Choice among the eligible nodes | 24 nodes | 48 nodes | 120 nodes | 480 nodes |
|---|---|---|---|---|
| Lowest index, which gives fixed groups of 12 nodes | 12, 11 | 12, 11 | 12, 11 | 12, 11 |
| Most remaining disks, then random | 10, 22 | 8, 42 | 6, 70 | 4, 105 |
| Most remaining disks, then least overlap | 8, 23 | 6, 43 | 4, 87 | 6, 66 |
| The same with a rotating tie-break | 9, 23 | 5, 45 | 4, 88 | 3, 117 |
| **Least overlap, then most remaining disks** | 8, 23 | 5, 46 | 3, 95 | 2, 125 |

The third row was built first, on the guess that disks had to be used up in even rounds. A test
showed it worse than random at 480 nodes: the last set of each round has no choice, and the same
nodes were left over round after round. The floor-or-ceiling rule already guarantees a solution, so
overlap can come first.

## Trade-off

Fixed groups have one advantage. Five nodes that fail together take data offline only if all are in
one group, which is 0.19% of the combinations of 5 among 48 nodes. With spread sets it is up to
2.2%, but then usually one set is affected and not twelve. In return, a node's rebuild reads from 46
or 47 nodes instead of 11, and two lost nodes leave at most 5 sets with 10 disks instead of 12 sets.
These are calculations; rebuild time was not measured with fixed groups.

## Slots

The map stores one range of slots per set instead of 65,536 entries, which would add at least 64 KiB
to every disk's label. Ranges can be split later without a format change.

## PutObject

PutObject stored new keys on 9 disks beside a healthy, empty set. Measuring 4 sets for each object would cost 48 calls and two register changes, which frames cannot afford.
So the gateway draws 3 sets, and measures one only if its last reports are better than the home's. With 3 dead disks and an added set, 8 of 8 objects got 12 holders.

## Counts beside a set's queue

With [one queue for each set](set-queue.md), a simultaneous start at the dense site put 9 to 21 masters on a set, instead of 11 to 13. Two guesses followed without a measurement: gateways
used the highest count of any member, and an upload counted for 50 s after its last shard.

A log of every choice, with 24 nodes and 36 sets on a machine that was short of CPU time, showed that they were not enough:

- **Counts went backwards.** One set was chosen at counts of 6, 7, 4, 5, 6, 5 and 4 within 8 s. Only one member counted a reservation, and a gateway used another whenever that one's reply was
  100 ms late. Each member thus had a part of the reservations, so the highest count was still too low. Before the queue, the first shard told all members within milliseconds.
- **Reservations ended after 15 s**, while the newest uploads still waited for their first grant.
- **A Create that had competed for 5 s took its set without a reservation.**
- The rates seemed not to be a cause. 90% of the estimates lay within 16% of the median.

Now the first live member orders the reservations, and the gateway tells the other 11 of each. A set's count is the median of its members'. One timeout of 50 s replaces two.

With that, the dense site had **10 to 13 masters per set, and took 191 s instead of 232 s**.

**The rates were a second cause after all.** We then paused random nodes for 0.15 to 0.4 s during the start. One set reported 4 times its true rate, and got 17 masters. The average gave
every part the same weight and began with its first sample, but the parts that end in a burst have estimates that are far too fast. Now a part weighs as much as the time since the previous one,
and a rate counts only after 4 s of writing. That has not run at the dense site.

| 272 clients start within 7 s on 24 nodes and 24 sets, with a lost node and pauses | Masters per set in each run |
|---|---|
| e024111f | 9 to 14 |
| With the two guesses | 9 to 18 |
| Every member counts | 6 to 16, 7 to 16, 10 to 13, 9 to 17 |
| Also rates by time, on a busier machine | 10 to 13, 9 to 14, 10 to 13 |

We attribute the sets with 6 or 7 to probes that the pauses had delayed. `simultaneous_uploads_spread_evenly_whatever_their_homes` now expects a rate only of the set that it keeps
writing to, because the other sets write for under 4 s.

## A set that degrades while idle

One of 3 sets gets two dead disks and two slow ones, and 24 masters start 15 s later. A rate was known only from parts, so that set got its third of them.

| Option | Outcome |
|---|---|
| Assume the worst of an idle set with two dead disks | A quarter of 24 nodes' sets would be unused while two nodes are down |
| Give an idle set one master, and let further Creates wait for its rate | On disks at 1/78 of the speed, that master takes 6 times as long as all others together |
| A larger periodic write probe | Telling 12 MB/s from a seek needs 4 MiB, which is 90 GB a day on each idle disk |
| **A probe when Create has chosen an idle set** | Built |

The disk appends blocks of 4 KiB to 4 MiB, each 4 times the last, until one takes 50 ms longer than the smallest. That fits any speed, and subtracts seeks and fsyncs. A slow block is repeated, and one fast
block ends the probe. The gateway compares only the disks of one set, and only a factor of 4 counts, so noise does not make equal sets unequal.

| Disks of 1 MB/s; the two healthy sets need 40 s | Masters on the degraded set | The last master ends after |
|---|---|---|
| Before, with the slow disks at 1/78 | 8, which all failed | 161 s |
| Now | 0, 0 | 42 s, 44 s |
| Now, on a new cluster with 4 slow disks and no dead one | 0 | 44 s |
| Now, at 1/10 | 1, which is its share | 42 s |

Each figure is one run on a busy machine. Create took 1.7 to 2.8 s instead of 0.8 s at the median, and up to 4.4 s.

In one run of `bench scenario placement-slow-sets`, the other sets now reach 97% instead of 92%, and no master fails, where up to 3 did. Other changes of this release share in that.

**What failed.** The first probe wrote a new file for each block. With 3% stragglers among new files, a fifth of the disks met one, and 4 of 36 sets counted as slow. It also probed the
sets of a sample one after another, and the median Create of a common start took about 6 s instead of 3 s. A second choice now probes all remaining sets at once.

**What remains.** A set whose disks have all become slow passes the probe. So does one that has written a shard in the last 5 s, until its parts show the new rate.

## An empty key returned to its full home

A tester got 507 for 44 of 1,099 writes beside an empty set, by writing a key again about 1 s after its deletion. Placement had found the key on the set with space, and left it there. The key then returned to its
home before the upload was added.

Turning that 507 into a retry would have missed a home that accepts the record, but has no room for the shards. So the change itself now has no effect on an empty key at its home, if the space of another set was checked,
and the request places the key again. None of 1,050 writes fails. `key_that_returns_to_its_full_home_during_a_create_leaves_it_again` fails without that, and passes with 10 seed offsets.
