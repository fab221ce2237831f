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

With [one queue for each set](set-queue.md), a simultaneous start at the dense site put 9 to 21 masters on a set, instead of 11 to 13. Two causes follow from the code, and are fixed:

- Only one member counts a reservation, and a gateway chose another whenever that one lagged. The others learn of the upload from its first shard, which now waits in the queue. Gateways use the highest count.
- An upload stopped counting after 15 s without a shard, but the newest ones wait for 44 s. Status showed 186 of 276 uploads on a loaded machine. The limit is now 50 s.

Neither is confirmed as the cause: the local reproduction had too little CPU time. The first estimates of the rates are another suspect.

## A set that degrades while idle

Still open. Its rate is known only from parts. Assuming the worst of every idle set with two dead disks would leave a quarter of 24 nodes' sets unused while two nodes are down, and the
probe of 4 KiB cannot tell 1 MB/s from a seek. It needs a measured write of about 1 MiB before the choice.
