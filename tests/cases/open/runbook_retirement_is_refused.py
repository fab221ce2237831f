"""The runbook's "Retire a node" adds its new machine to rack4, but the old node is in rack1 of the deployment guide.

The cluster has the guide's 4 racks, with 3 nodes in each. The control run adds the machine to rack1.
"""

from harness import MIB, finish_case
from spare_cluster import RackCluster, parse_arguments

arguments = parse_arguments(__doc__)
with RackCluster(
    arguments.program, node_count=12, disks_per_node=2, spares_per_node=0, nodes_per_rack=3
) as cluster:
    cluster.put_objects(10, MIB)
    cluster.add_spare_nodes(1, 2, "--rack", "rack1" if arguments.control else "rack4")
    result = cluster.run_command("admin", "drain", "node1", "--wait")
    print(f"drain exit_code={result.returncode}: {result.stdout.strip()}{result.stderr.strip()}")
finish_case("drain_exit_code", result.returncode, result.returncode == 0)
