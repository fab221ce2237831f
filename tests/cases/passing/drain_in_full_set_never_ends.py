"""The drain of a disk in a full set fills one equal spare after another, and status calls each of them failed.

The control run has the same disks and spares with free space.
"""

import time

from harness import MIB, finish_case
from spare_cluster import SpareCluster, parse_arguments

SOURCE = "node3/disk0"

arguments = parse_arguments(__doc__)
with SpareCluster(arguments.program, spare_delay="10s") as cluster:
    cluster.put_objects(40, 4 * MIB)
    cluster.wait_until_healthy()
    cluster.set_disk_fault("all", "--capacity=32MB") if arguments.control else cluster.fill_disks()
    print(cluster.run_command("admin", "drain", SOURCE).stdout.strip())
    targets, advice, deadline = [], set(), time.monotonic() + 90
    while (status := cluster.get_status())["moves"]["drains"] and time.monotonic() < deadline:
        target = status["moves"]["drains"][0]["target"]
        targets += [target] * (targets[-1:] != [target])
        advice |= {
            f"{problem['cause']} -> {problem['next_step']}"
            for problem in status["problems"]
            if problem["condition"] == "failed spare"
        }
        time.sleep(1)
    print(f"targets={targets}", *advice, sep="\n")
    is_member = SOURCE in cluster.list_members()
finish_case("unfinished_drains", int(is_member), not is_member)
