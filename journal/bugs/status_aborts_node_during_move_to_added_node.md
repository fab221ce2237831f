# Status aborted a node while a member moved to an added node

- **Found by** the test `every_node_is_replaced_in_turn_by_one_with_another_name`, once. It has no script, and no release had it.
- **Symptom.** A node panicked in `ClusterMap::get_node`, with the id of a node that had just joined. A release build ends at a panic.
- **Cause.** By reading, because the log had no backtrace: status takes the map first, and the membership after the nodes have answered. Its new list of nodes that the spares do not cover named a member's node from that older map.
- **Fix.** `get_node_name` also names a node that the map lacks, as `get_disk_name` did, and every service uses it for other nodes.
- **Test.** `disk_of_a_later_expansion_is_rated_and_its_node_has_a_name` covers the name. No test forces the race.
