"""Follows the runbook's "Spares", and then its "Add a single node". The spares of the first procedure must remain.

The control run adds the same spares with `cluster init --spares`.
"""

import tomllib
from pathlib import Path

from harness import MIB, finish_case
from operator_common import parse_arguments
from spare_cluster import RackCluster

arguments = parse_arguments(__doc__)
with RackCluster(
    arguments.program,
    node_count=4,
    disks_per_node=6,
    spares_per_node=3 * arguments.control,
    nodes_per_rack=1,
) as cluster:
    cluster.put_objects(5, MIB)
    if not arguments.control:
        for index in range(4):
            for spare_index in range(3):
                (cluster.root / f"node{index}/spare{spare_index}").mkdir()
        result = cluster.run_command(
            "cluster",
            "expand",
            "--hosts",
            "node{0..3}",
            "--disks",
            f"{cluster.root}/{{node}}/spare{{0..2}}",
            "--as-spares",
        )
        print(result.stdout.strip(), result.stderr.strip())
        cluster.push_configuration(*range(4))
        for index in range(4):
            cluster.processes[index].terminate()
            cluster.processes[index].wait()
            cluster.start_nodes(index)
            cluster.run_command(
                "admin",
                "can-stop",
                f"node{(index + 1) % 4}",
                "--after",
                f"node{index}",
                "--wait",
                "1m",
            )
    cluster.wait_until_healthy()
    print(
        "kept_spares =",
        tomllib.loads(Path(cluster.config).read_text())["cluster"].get("kept_spares"),
    )
    cluster.add_spare_nodes(1, 12, "--rack", "rack5")
    result = cluster.run_command("admin", "create-sets", "--wait")
    print(
        f"create-sets: exit_code={result.returncode}",
        *result.stdout.splitlines()[-2:],
        result.stderr.strip(),
    )
    cluster.wait_until_healthy()
    status = cluster.get_status()
    spare_count = 24 + 12 + 12 - 12 * len(status["sets"])
    print(
        f"set_count={len(status['sets'])} status_exit_code={cluster.get_status_code()} problems={cluster.describe_problems()}"
    )
finish_case("remaining_spare_count", spare_count, spare_count >= 12)
