"""A spare takes over from a hung disk. Status then never names that disk, and `create-sets` is refused.

In the control run the disk returns I/O errors instead of hanging.
"""

import time

from harness import MIB, finish_case, wait_until
from spare_cluster import SpareCluster, parse_arguments

DEAD_DISK = "node3/disk0"

arguments = parse_arguments(__doc__)
with SpareCluster(arguments.program, spares_per_node=2) as cluster:
    cluster.put_objects(5, MIB)
    cluster.set_disk_fault(DEAD_DISK, "--error-rate=1" if arguments.control else "--stall")
    wait_until(
        lambda: DEAD_DISK not in cluster.list_members(), 90, f"the takeover from {DEAD_DISK}", 1
    )
    cluster.wait_until_healthy()
    time.sleep(0 if arguments.control else 130)
    status = cluster.get_status()
    print([(spare["id"], spare["state"], spare["error"]) for spare in status["nodes"][3]["spares"]])
    print("problems:", cluster.describe_problems())
    is_named = any(DEAD_DISK in problem["subject"] for problem in status["problems"])
    result = cluster.run_command("admin", "create-sets", "--keep-spares=2", "--wait")
    print(
        f"create-sets exit_code={result.returncode}: {result.stdout.strip()[-80:]}{result.stderr.strip()}"
    )
failure_count = (not is_named) + (result.returncode != 0)
finish_case("failed_checks", failure_count, failure_count == 0)
