"""A slow disk is drained automatically, and the operator cancels that drain. The command prints "No further member moves off" the disk.

The member must then stay, at least for another `repair.spare_delay`. With --control the spares are suspended first.
Figure: 1 if a drain of that disk exists again within 8 s. The delay is 20 s.
"""

import os
import threading
import time

from harness import MIB, finish_case, start_thread, wait_until
from spare_cluster import SpareCluster, parse_arguments

arguments, is_finished = parse_arguments(__doc__), threading.Event()


def send_uploads(cluster, index):
    body = os.urandom(4 * MIB)
    for number in range(600):
        if is_finished.wait(0.3):
            break
        cluster.send_request(0, "PUT", f"master{index}-{number % 10}", body=body)


with SpareCluster(arguments.program, spare_delay="20s") as cluster:
    list_drains = lambda: [drain["disk"] for drain in cluster.get_status()["moves"]["drains"]]
    cluster.put_objects(40, 4 * MIB)
    cluster.set_disk_fault("node5/disk0", "--bandwidth=300kB")
    joins = [start_thread(send_uploads, cluster, index) for index in range(2)]
    wait_until(list_drains, 200, "the automatic drain", 0.5)
    if arguments.control:
        cluster.run_command("admin", "suspend-spares")
    print(cluster.run_command("admin", "drain", "node5/disk0", "--cancel").stdout, end="")
    time.sleep(8)
    # Status can take 30 s, and no drain starts while the spares are suspended.
    assert cluster.run_command("admin", "suspend-spares").returncode == 0
    drains = list_drains()
    is_finished.set()
    for join in joins:
        join()
finish_case("restarted_drain_count", len(drains), not drains)
