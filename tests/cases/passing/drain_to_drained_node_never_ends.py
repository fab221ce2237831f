"""A node is drained while it has the target of another drain, and no further spare is free.

`drain NODE --wait` exits with 0, but the other drain never commits, although status says that it finishes by itself.
`remove-node` then asks for the drain that has just finished. The control run has one more spare.
"""

import time

from harness import MIB, finish_case
from spare_cluster import SpareCluster, parse_arguments

arguments = parse_arguments(__doc__)
with SpareCluster(arguments.program) as cluster:
    cluster.set_disk_fault("all", "--bandwidth=3MB")
    cluster.put_objects(40, 4 * MIB)
    for index in set(range(12)) - {5}:
        cluster.set_disk_fault(f"node{index}/spare0", "--error-rate=1")
    time.sleep(3)
    cluster.run_command("admin", "drain", "node3/disk0")
    for index in (6, 7) if arguments.control else (6,):
        cluster.set_disk_fault(f"node{index}/spare0", "--error-rate=0")
    time.sleep(2)
    print(cluster.run_command("admin", "drain", "node5", "--wait").stdout.strip())
    time.sleep(30)
    problems = [
        problem
        for problem in cluster.get_status()["problems"]
        if problem["condition"] == "draining"
    ]
    print(
        *(
            f"{problem['subject']}: {problem['cause']} -> {problem['next_step']}"
            for problem in problems
        )
    )
    is_unexplained = any(problem["severity"] == "notice" for problem in problems)
    cluster.kill_nodes(5)
    result = cluster.run_command("cluster", "remove-node", "node5")
    print(f"remove-node exit_code={result.returncode} {result.stderr.strip()}")
finish_case("stalled_drains_without_warning", int(is_unexplained), not is_unexplained)
