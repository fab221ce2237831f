"""A cluster of 4 racks gets a node of spares without --rack. The machine stands in rack1. A disk of rack2 dies, and later rack1 loses power.

`expand` must refuse the node, or the set must keep 9 disks without rack1. With --control the node is added with `--rack rack1`.
Figure: 1 if PUT fails while one rack is down.
"""

import time

from harness import MIB, describe_reply, finish_case
from spare_cluster import RackCluster, parse_arguments

arguments = parse_arguments(__doc__)
with RackCluster(
    arguments.program, node_count=12, disks_per_node=1, spares_per_node=0, nodes_per_rack=3
) as cluster:
    cluster.put_objects(5, MIB)
    run_command = cluster.run_command

    def run_and_print(*command):
        result = run_command(*command)
        print(
            f"{command[0]} {command[1]}: exit status {result.returncode}\n{result.stdout}", end=""
        )
        return result

    cluster.run_command = run_and_print
    try:
        cluster.add_spare_nodes(1, 2, *["--rack", "rack1"] * arguments.control)
    except RuntimeError as error:
        print(error)
        finish_case("failed_put_count", 0, "rack" in str(error))
    cluster.run_command("cluster", "check")
    cluster.run_command = run_command
    cluster.set_disk_fault("node4/disk0", "--error-rate=1")
    time.sleep(20)
    print("members:", cluster.list_members(), *cluster.describe_problems(), sep="\n")
    cluster.empty_disk("node4/disk0")
    cluster.set_disk_fault("node4/disk0", "--error-rate=0")
    cluster.wait_until_healthy()
    cluster.kill_nodes(0, 1, 2, 12)
    reply = cluster.send_request(6, "PUT", "new", body=bytes(MIB), timeout=70)
    print("PUT without rack1:", describe_reply(reply))
finish_case("failed_put_count", int(reply.status != 200), reply.status == 200)
