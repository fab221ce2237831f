"""Set 1 is reset with 3 survivors, whose old shards await 5 repaired disks. One survivor's node is down for `repair.spare_delay`,
so its disk becomes a spare. That spare later takes a member of set 0, which was never reset. The operator follows the advice of status.

The old data of set 1 must stay exportable until `erase-retired 1`. With --control the node returns within the delay.
Figure: the exported objects.
"""

import contextlib
import json
import os
import re
import sys

from harness import BUCKET, MIB, finish_case, wait_until
from recovery_harness import IS_CONTROL, RecoveryCluster, generate_body, print_step

OBJECT_COUNT = 12

with RecoveryCluster(
    sys.argv[1],
    node_count=24,
    spares_per_node=1,
    settings=["placement.sample_count=1", 'repair.spare_delay="8s"'],
) as cluster:
    client = cluster.create_client(attempts=1)
    for index in range(OBJECT_COUNT):
        client.put_object(Bucket=BUCKET, Key=f"master{index}", Body=generate_body(index, MIB))
    cluster.wait_until_healthy()
    members = cluster.list_members(1)
    repaired_disks = cluster.lose_disks(*members[:9])[:5]
    assert cluster.reset_sets(1, "--omit-keys").returncode == 0
    cluster.wait_until_healthy()
    absent_count = OBJECT_COUNT - client.list_objects_v2(Bucket=BUCKET)["KeyCount"]
    assert absent_count > 0

    survivor, survivor_node = members[11], int(re.search(r"\d+", members[11])[0])
    cluster.kill_nodes(survivor_node)
    if not IS_CONTROL:
        wait_until(lambda: survivor not in cluster.list_members(1), 60, "the takeover", 1)
    cluster.start_nodes(survivor_node)
    cluster.wait_until_healthy()
    list_spares = lambda: {
        spare["id"]: spare["state"]
        for node in cluster.get_status()["nodes"]
        for spare in node.get("spares", [])
    }
    # A fix may keep the disk from becoming a spare. The rest of the script must hold either way.
    with contextlib.suppress(TimeoutError):
        wait_until(
            lambda: IS_CONTROL or list_spares().get(survivor) == "ready",
            60,
            "the vacated disk to become a spare",
            1,
        )
    if list_spares().get(survivor) == "ready":
        print_step(
            f"{survivor} is a ready spare, and has {os.listdir(cluster.get_disk_path(survivor) / 'retired')} in retired/"
        )
        # All other spares are unmounted, so that the next move takes this one.
        for spare in list_spares().keys() - {survivor}:
            os.rename(cluster.get_disk_path(spare), cluster.directory / spare.replace("/", "-"))
        wait_until(
            lambda: list(list_spares().values()).count("ready") == 1, 60, "one ready spare", 1
        )
    assert (
        cluster.run_admin(
            "drain", cluster.list_members(0)[5], "--wait", timeout=60, is_quiet=True
        ).returncode
        == 0
    )
    for problem in cluster.get_status()["problems"]:
        if "erase-retired" in problem["next_step"]:
            print_step(
                f"{problem['subject']}: {problem['condition']}: {problem['cause']} -> {problem['next_step']}"
            )
            if problem["subject"] == "set 0":
                cluster.run_admin("erase-retired", 0, "--accept-data-loss")
    result = cluster.run_admin(
        "salvage",
        *repaired_disks,
        cluster.get_disk_path(survivor),
        "--export",
        "--yes",
        "--json",
        is_quiet=True,
    )
    states = [it["state"] for it in json.loads(result.stdout)["versions"]]
    print_step(f"salvage --export: exit status {result.returncode}, {states}")
finish_case(
    "exported_objects",
    f"{states.count('exported')}/{absent_count}",
    states.count("exported") == absent_count,
)
