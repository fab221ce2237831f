# Independent tests of moves and of the changed write path

Both used the unchanged program as separate processes, on a busy machine.

## Moves, findings and dense nodes, at a7d4986e

Seven defects were found. None lost data or served wrong bytes, and each had a passing control run.

| Defect | State |
|---|---|
| `drain --wait` of a disk that is 70% full exits with "repair is blocked", because copied shards count as pending | [Fixed](../moves.md) |
| For the same reason, the drain of a node moves several members of a set at once, down to 9 holders | Fixed |
| `create-sets` on a full cluster never ends if one object has 11 holders | Fixed |
| A slow disk whose member has ever moved blocks the other drains of its set | Fixed |
| Growth by spares lowers the default permits of every node | Fixed |
| Status misses a removed shard if its directory was unreadable at the start | Fixed, without a test in the repository |
| A spare of the same size cannot refill the last objects of a full set | In the known issues |

These passed: growth, drains and `remove-node` under kills, pauses, stalls and wiped disks; replication and quotas after growth; rebuilds beside errors that CRC-64 misses; and a stall of 59 of a node's 60 disks.

Leads: a symbolic link in place of a shard, or a directory in place of a manifest, is not repaired. By reading, the runbook's `create-sets` can use all spares.
Racks, the inotify limit, partitions during moves and a reset during `create-sets` were not tested.

## Deferred shards, early manifests, combined reads and moves without set 0, at 2920d1a8

No promise was broken in 61,316 requests and 180 faults. The load had concurrent Completes, Aborts and replaced parts, hot keys with `If-Match`, and masters. The faults were kills,
pauses, stalls, slow disks, I/O errors, wipes, rollbacks, and drains while a voting set was down. The checker required 9 holders on disk at each acknowledgement, 12 whenever status exited with 0, one
winner of each race, linearizable hot keys and exact reads. Partitions, power loss and the reset of a voting set were not tested.

Leads, none of them confirmed:

- A Complete that gets 412 leaves its early manifest on all 12 disks. Drains take a manifest for a publication, and **salvage may too**. Salvage was not tested. It [does not](../reset-and-salvage.md#the-manifest-of-a-refused-complete).
- `HintOffers::finish_hint` counts a failed hint as progress, which could prolong a Complete.
- Once, shards that were removed from idle open uploads were still missing after 22 s. Status reported them.
