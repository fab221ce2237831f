"""A drain whose target is too small keeps that target, although a large spare is ready.

The planner accepts a spare that exceeds the member's data by less than its reserve. The spare alternates between
`failed` and `receiving`, and each `receiving` restarts the timer of `repair.spare_delay`. In the control run the same
target fails for good, and the drain gets the large spare after the delay.
"""

import collections
import time

from harness import MIB, finish_case
from spare_cluster import SpareCluster, parse_arguments

SOURCE, TARGET, LARGE_SPARE = "node3/disk0", "node3/spare0", "node5/spare0"
SPARE_DELAY_SECONDS = 150

arguments = parse_arguments(__doc__)
with SpareCluster(arguments.program, spare_delay=f"{SPARE_DELAY_SECONDS}s") as cluster:
    cluster.set_disk_fault("all", "--capacity=160MB")
    cluster.put_objects(600, MIB)
    cluster.wait_until_healthy()
    time.sleep(3)
    disks = [disk for node in cluster.get_status()["nodes"] for disk in node["disks"]]
    used_bytes = max(disk["total_bytes"] - disk["available_bytes"] for disk in disks)
    for index in range(12):
        cluster.set_disk_fault(f"node{index}/spare0", f"--capacity={used_bytes + 100_000}")
    cluster.set_disk_fault("all", "--latency=8ms")
    time.sleep(3)
    print(cluster.run_command("admin", "drain", SOURCE).stdout.strip())
    cluster.set_disk_fault(LARGE_SPARE, "--capacity=160MB")
    if arguments.control:
        cluster.set_disk_fault(TARGET, "--error-rate=1")
    states, deadline = collections.Counter(), time.monotonic() + SPARE_DELAY_SECONDS + 70
    while time.monotonic() < deadline:
        status = cluster.get_status()
        is_stuck = [drain["target"] for drain in status["moves"]["drains"]] == [TARGET]
        if not is_stuck:
            break
        states.update(spare["state"] for spare in status["nodes"][3]["spares"])
        time.sleep(1)
    print(f"states of {TARGET}: {dict(states)}; drains={status['moves']['drains']}")
finish_case("drains_with_full_target", int(is_stuck), not is_stuck)
