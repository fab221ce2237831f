"""A cluster of BARROW_0_5_0 is reset. A survivor becomes a spare with its old data, and a slow drain runs. All nodes are then upgraded.

The drain must finish, the salvage must restore every object, and `erase-retired` must leave no old data and free the spare,
unless the drain has taken it.
"""

import os
import sys

from harness import BUCKET, MIB, finish_case, wait_until
from recovery_harness import RecoveryCluster, generate_body, print_step, read_body

with RecoveryCluster(
    os.environ["BARROW_0_5_0"], spares_per_node=1, settings=['repair.spare_delay="4s"']
) as cluster:
    client = cluster.create_client(attempts=1)
    bodies = {f"master{index}": generate_body(index, MIB) for index in range(4)}
    for key, body in bodies.items():
        client.put_object(Bucket=BUCKET, Key=key, Body=body)
    cluster.wait_until_healthy()
    old_path = cluster.lose_disks(*[f"node{index}/disk0" for index in range(5)])[0]
    assert cluster.reset_sets(0).returncode == 0
    assert (
        cluster.run_admin("salvage", old_path, "--yes", "--prefix", f"{BUCKET}/master0").returncode
        == 0
    )
    for key in list(bodies)[1:]:
        client.delete_object(Bucket=BUCKET, Key=key)
    for index in range(20):
        client.put_object(Bucket=BUCKET, Key=f"later{index}", Body=bodies["master0"])
    list_spares = lambda: {
        spare["id"]: spare["state"]
        for node in cluster.get_status()["nodes"]
        for spare in node.get("spares", [])
    }
    cluster.kill_nodes(11)
    wait_until(lambda: "node11/disk0" not in cluster.list_members(0), 60, "the takeover", 1)
    cluster.start_nodes(11)
    wait_until(
        lambda: list_spares().get("node11/disk0") == "ready",
        90,
        "the vacated disk to become a spare",
        1,
    )
    for spare in list_spares():
        cluster.set_disk_fault(spare, "--bandwidth=64KB")
    assert cluster.run_admin("drain", "node2/disk0").returncode == 0
    wait_until(lambda: list(cluster.root.glob("*/*/spare-copy-*")), 30, "the copy")
    print_step(f"markers: {list(cluster.root.glob('*/*/spare-copy-*'))}")
    cluster.binary = sys.argv[1]
    for index in [*range(3, 12), 0, 1, 2]:
        cluster.stop_nodes(index)
        cluster.start_nodes(index)
        cluster.wait_for_nodes(index)
    assert cluster.run_admin("drain", "node2/disk0", "--wait", timeout=120).returncode == 0
    assert list_spares().get("node11/disk0") != "ready"
    assert (
        cluster.run_admin(
            "salvage", old_path, cluster.get_disk_path("node11/disk0"), "--export", "--yes"
        ).returncode
        == 0
    )
    exported_count = client.list_objects_v2(Bucket="barrow-salvage", Prefix="objects/")["KeyCount"]
    assert cluster.run_admin("erase-retired", 0, "--accept-data-loss").returncode == 0
    wait_until(lambda: list_spares().get("node11/disk0") in ("ready", None), 30, "the spare", 1)
    assert (
        not list(cluster.root.glob("node*/*/retired/*"))
        and read_body(client, "master0") == bodies["master0"]
    )
finish_case("exported_objects", f"{exported_count}/3", exported_count == 3)
