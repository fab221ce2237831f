"""`cluster expand` gets the wrong --rack, and is repeated with the correct one before the node has started.

It must store the correct rack or report the difference. The control run has the correct rack both times.
"""

from harness import finish_case
from operator_common import add_nodes, parse_arguments, print_command
from spare_cluster import RackCluster

arguments = parse_arguments(__doc__)
with RackCluster(
    arguments.program, node_count=4, disks_per_node=3, spares_per_node=0, nodes_per_rack=1
) as cluster:
    indexes, options = add_nodes(
        cluster,
        1,
        "--disks",
        "spare{0..2}",
        "--as-spares",
        "--rack",
        "rack1" if arguments.control else "rack4",
        starts_nodes=False,
    )
    options[-1] = "rack1"
    first_result = print_command(cluster, "cluster", "expand", *options, "--timeout=1s")
    if "rack" in first_result.stderr:
        finish_case("correction", "refused", not arguments.control)
    cluster.push_configuration(*indexes)
    cluster.start_nodes(*indexes)
    result = print_command(cluster, "cluster", "expand", *options)
    rack = cluster.list_node_entries()[-1]["rack"]
finish_case(
    "stored_rack",
    f"{rack} exit_code={result.returncode}",
    rack == "rack1" or result.returncode != 0,
)
