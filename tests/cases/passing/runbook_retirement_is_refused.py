"""The runbook's "Retire a node" must add its new machine to the old node's rack, which is rack1 in the deployment guide.

The cluster has the guide's 4 racks, with 3 nodes in each. The control run adds the machine to rack1.
"""

import re
from pathlib import Path

from harness import MIB, finish_case
from spare_cluster import RackCluster, parse_arguments

arguments = parse_arguments(__doc__)
runbook = (Path(__file__).parents[3] / "docs/runbook.md").read_text()
printed_rack = re.findall(r"--rack (\w+)", runbook.split("### Retire a node")[1])[0]
with RackCluster(
    arguments.program, node_count=12, disks_per_node=2, spares_per_node=0, nodes_per_rack=3
) as cluster:
    cluster.put_objects(10, MIB)
    cluster.add_spare_nodes(1, 2, "--rack", "rack1" if arguments.control else printed_rack)
    result = cluster.run_command("admin", "drain", "node1", "--wait")
    print(f"drain exit_code={result.returncode}: {result.stdout.strip()}{result.stderr.strip()}")
finish_case("drain_exit_code", result.returncode, result.returncode == 0)
