"""A spare has taken a member. Its node then restarts with a file from before that spare was added.

Status must name the file as the cause, and not advise replacing the disk. With --control the node has the current file.
Figure: 1 if status advises to replace the disk.
"""

import re
import time

from harness import MIB, finish_case
from spare_cluster import SpareCluster, parse_arguments

arguments = parse_arguments(__doc__)
with SpareCluster(arguments.program, disks_per_node=2, spare_delay="30m") as cluster:
    cluster.put_objects(10, MIB)
    assert cluster.run_command("admin", "drain", "node5/disk0", "--wait").returncode == 0
    target = next(
        disk for entry in cluster.get_status()["sets"] for disk in entry["disks"] if "spare" in disk
    )
    node = int(re.search(r"\d+", target)[0])
    cluster.kill_nodes(node)
    if not arguments.control:
        path = cluster.root / f"node{node}.toml"
        path.write_text(re.sub(r"(?m)^spares = \[[^]]*\]\n", "", path.read_text()))
    cluster.start_nodes(node)
    time.sleep(15)
    assert cluster.processes[node].poll() is None, "the node has exited"
    problems = cluster.describe_problems()
    print(f"target={target}", *problems, sep="\n")
    result = cluster.run_command(
        "admin", "can-stop", f"node{(node + 1) % 12}", f"--after=node{node}"
    )
    print(f"can-stop --after: exit status {result.returncode}: {result.stdout}")
    is_condemned = any(line.startswith(target) and "Replace the disk" in line for line in problems)
finish_case("wrong_advice_count", int(is_condemned), not is_condemned)
