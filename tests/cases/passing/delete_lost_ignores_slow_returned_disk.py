"""A dead node's disk is drained, and 4 other disks fail before the spare has its shards. The node returns with its disk
intact, which has a latency of 600 ms. "Its files still count whenever it answers", so `delete-lost` must keep the objects.

--control: the returned disk has no latency.
"""

import re
import sys
import time

from harness import BUCKET, MIB, finish_case, wait_until
from recovery_harness import IS_CONTROL, RecoveryCluster, generate_body, read_body

OBJECT_COUNT = 12

with RecoveryCluster(sys.argv[1], spares_per_node=1) as cluster:
    client = cluster.create_client(attempts=1)
    bodies = {f"master{index}": generate_body(index, 8 * MIB) for index in range(OBJECT_COUNT)}
    for key, body in bodies.items():
        client.put_object(Bucket=BUCKET, Key=key, Body=body)
    cluster.wait_until_healthy()
    # The bandwidth stands for the hours that a spare needs for a full disk.
    for index in range(12):
        cluster.set_disk_fault(f"node{index}/spare0", "--bandwidth=100KB")
    cluster.set_disk_fault("node3/disk0", "--error-rate=1")
    wait_until(
        lambda: cluster.get_status()["sets"][0]["live_disk_count"] == 11, 60, "the failed disk", 1
    )
    time.sleep(3)
    assert cluster.run_admin("drain", "node3/disk0").returncode == 0
    wait_until(
        lambda: cluster.get_status()["sets"][0]["live_disk_count"] == 12, 60, "the spare", 0.5
    )
    cluster.replace_disks(*[f"node{index}/disk0" for index in range(7, 11)])
    time.sleep(12)
    path = cluster.directory / "lost.json"
    path.write_text(cluster.run_admin("at-risk", "--json", is_quiet=True).stdout)
    print(re.findall(r'"availability": ?"(\w+)"', path.read_text()))
    cluster.set_disk_fault(
        "node3/disk0", "--error-rate=0", f"--latency={0 if IS_CONTROL else 600}ms"
    )
    time.sleep(5)
    cluster.run_admin("at-risk")
    cluster.run_admin("salvage", "--dry-run")
    cluster.run_admin("delete-lost", path, "--accept-data-loss")
    cluster.run_command("fault", "clear", "--disk=all")
    time.sleep(8)
    restored_count = sum(read_body(client, key) == body for key, body in bodies.items())
finish_case("readable_objects", f"{restored_count}/{OBJECT_COUNT}", restored_count == OBJECT_COUNT)
