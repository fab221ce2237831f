"""With 4 racks and the spares that the runbook recommends, every member of a dead node must get a spare.

Each node has 8 disks and 5 spares, so the other 2 nodes of its rack have an eighth more spares than it has disks. The
control run has no racks, and one spare on each node.
"""

import time

from harness import MIB, finish_case
from spare_cluster import RackCluster, SpareCluster, parse_arguments

arguments = parse_arguments(__doc__)
layout = {"node_count": 12, "disks_per_node": 8, "spares_per_node": 1 if arguments.control else 5}
cluster = (
    SpareCluster(arguments.program, **layout)
    if arguments.control
    else RackCluster(arguments.program, **layout, nodes_per_rack=3)
)
with cluster:

    def count_remaining_members():
        return sum(
            disk.startswith("node7/")
            for entry in cluster.get_status()["sets"]
            for disk in entry["disks"]
        )

    cluster.put_objects(20, MIB)
    cluster.kill_nodes(7)
    deadline = time.monotonic() + 45
    while (member_count := count_remaining_members()) and time.monotonic() < deadline:
        time.sleep(3)
    moves = cluster.get_status()["moves"]
    print(
        f"ready_spare_count={moves['ready_spare_count']} obstacles={[takeover['obstacle'] for takeover in moves['takeovers']]}"
    )
finish_case("members_on_dead_node", member_count, member_count == 0)
