# A state file on each node's system disk

## The problem

Until 0.4.0 a node stored nothing outside its data disks. Three faults followed from that:

| Trigger | Effect |
|---|---|
| After a reset, 8 or 9 old disks return to their positions while the nodes with later disks are down | They served deleted objects, and 9 acknowledged writes that the successor never saw |
| All disks are replaced and formatted under an earlier clock, and an old disk returns | The old disk outranked the current ones, and the set answered 503 |
| 9 disks of each set are unmounted, and the operator runs `cluster format` | A second, empty cluster answered 404 under the identity of the first |

`bugs/old_disks_accept_writes_after_reset.md` and `bugs/clock_orders_generations_wrongly.md` prove that none has a fix. Both proofs
are right, and both assume that a node has no other storage. That was our choice, not a law. An operator swaps or remounts disks
far more often than whole machines with their old system disks come back.

## The decision

Each node stores its `Retirements`, the value that every label already has, in one file on its system disk. It merges the file at
its start exactly as it merges a label. No new rule reads it: the existing ones refuse retired disks, and choose successors above
every known generation. `cluster format` refuses if it finds no formatted disk although some node knows of a finished format.

Merging can only raise generations, so the file can only cause refusals. A missing, old or damaged file is no worse than 0.4.0, and
never prevents a start. A reset needs its 12 nodes anyway, so it fails until each has stored the retirement.

| Option | Outcome |
|---|---|
| One file per node, replaced when `cluster.id` differs | Not built. One start with a mistyped id would erase the memory. The id is in the file's name instead |
| A flag "was formatted" beside the retirements | Not built. It would need its own message, so that a reinstalled node learns it. Clusters from before 0.4.0 instead get the format entry of generation 0 when a node opens a formatted disk, and the existing gossip spreads it |
| Revoked keys in the file | Not built. A reset now needs 4 complete databases, which have every acknowledged revocation unless all 4 were rolled back, and that is outside the fault model. Only nodes that have served a request since know a revocation, so the file would also have helped only sometimes |
| A key in `cluster.toml` for the directory | Not built. 0.4.0 refuses unknown keys, and the file is the same on all nodes during a rolling upgrade. It is an argument, which the package's unit sets |
| Create the directory if it is missing | No. A missing directory is a mistake in the unit, and status names the failing `state-file` worker |

## What remains

8 whole machines that return with their old data disks and their old system disks, while all informed nodes are down, still serve
the old generation. No node can tell that from a power failure.

## Tests

`state_file.rs` and `second_format.rs` in the cluster tests. Against the program of 0.4.0, `cluster_of_the_first_release_is_not_formatted_again`
fails at its assertion. Two others that were tried stop in their set-up, which waits for cluster version 5, so for the retired disks the evidence is the
earlier test that was expected to fail. The simulation gives each node a system drive that loses unsynced writes with its power.

| Removed or changed test | Replacement |
|---|---|
| `retired_disks_serve_nothing_while_the_informed_nodes_are_down`, expected to fail | The same name, now passing. It returns 8 old disks instead of 9, because a reset needs 4 survivors, and requires 503 and the status `retired` |
| `later_reset_outranks_a_forgotten_generation_with_any_clock`, expected to fail | Its set-up, a reset or format after the loss of every disk, is now refused: `empty_disks_are_formatted_only_under_a_new_cluster_id`, and the reset's test of the same |
| The two earlier tests of `second_format.rs` | Unchanged, except that the replaced nodes also lose their state files. They cover the generation of a format, which is the last defence |
