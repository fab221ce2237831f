"""A reset interrupts a drain, so 7 survivors and the drain's target have 8 shards of every object. The target does not
answer while `delete-lost` (or, with --erase, `erase-retired`) runs. The command must keep the objects.

--control: the target answers. --stall: it hangs, instead of returning EIO.
"""

import sys
import time

from harness import BUCKET, MIB, finish_case, wait_until
from recovery_harness import IS_CONTROL, RecoveryCluster, generate_body, read_body

OBJECT_COUNT = 6

with RecoveryCluster(sys.argv[1], spares_per_node=1) as cluster:
    client = cluster.create_client(attempts=1)
    bodies = {f"master{index}": generate_body(index, MIB) for index in range(OBJECT_COUNT)}
    for key, body in bodies.items():
        client.put_object(Bucket=BUCKET, Key=key, Body=body)
    cluster.wait_until_healthy()
    for index in (1, 2, 3):
        cluster.set_disk_fault(f"node{index}/disk0", "--error-rate=1")
    wait_until(
        lambda: cluster.get_status()["sets"][0]["live_disk_count"] == 9, 60, "3 failed disks", 1
    )
    assert cluster.run_admin("drain", "node0/disk0").returncode == 0
    drain = wait_until(
        lambda: [it for it in cluster.get_status()["moves"]["drains"] if it["copy"]["is_finished"]],
        60,
        "the copy",
        1,
    )[0]
    cluster.lose_disks(*[f"node{index}/disk0" for index in range(5)])
    time.sleep(5)
    assert cluster.reset_sets(0).returncode == 0
    time.sleep(10)
    cluster.run_admin("salvage", "--dry-run")
    path, _ = cluster.write_risk_list()
    if not IS_CONTROL:
        cluster.set_disk_fault(
            drain["target"], "--stall" if "--stall" in sys.argv else "--error-rate=1"
        )
        time.sleep(3)
    if "--erase" in sys.argv:
        cluster.run_admin("erase-retired", 0, "--accept-data-loss")
    else:
        cluster.run_admin("delete-lost", path, "--accept-data-loss")
    cluster.run_command("fault", "clear", "--disk=all")
    time.sleep(3)
    cluster.run_admin("salvage", "--yes")
    restored_count = sum(read_body(client, key) == body for key, body in bodies.items())
finish_case("restored_objects", f"{restored_count}/{OBJECT_COUNT}", restored_count == OBJECT_COUNT)
