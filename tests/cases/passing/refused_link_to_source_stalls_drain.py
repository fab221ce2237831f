"""The node of a drain's target gets refused connections from the source's node. All other links work.

The drain must end: by the other members' shards, or with another target. With --control the link stays intact.
Figure: 1 if the member has not moved after 90 s, which is 30 times `repair.spare_delay`.
"""

import time

from harness import MIB, finish_case
from spare_cluster import SpareCluster, parse_arguments

arguments = parse_arguments(__doc__)
with SpareCluster(
    arguments.program, relayed_links=[(source, 5) for source in range(12) if source != 5]
) as cluster:
    cluster.put_objects(20, 4 * MIB)
    cluster.set_disk_fault("node5/spare0", "--error-rate=1")
    cluster.set_disk_fault("node0/spare0", "--error-rate=1")
    cluster.set_disk_fault("node5/disk0", "--bandwidth=1MB")
    time.sleep(3)
    assert cluster.run_command("admin", "drain", "node5/disk0").returncode == 0
    target = cluster.get_status()["moves"]["drains"][0]["target"]
    if not arguments.control:
        relay = cluster.relays[int(target.split("/")[0].removeprefix("node")), 5]
        relay.close_listener()
        relay.reset_connections()
    cluster.set_disk_fault("node5/disk0", "--bandwidth=1GB")
    deadline = time.monotonic() + 90
    while "node5/disk0" in cluster.list_members() and time.monotonic() < deadline:
        time.sleep(1)
    has_moved = "node5/disk0" not in cluster.list_members()
    print(
        f"target={target}",
        *(line for line in cluster.describe_problems() if "spare0: failed" not in line),
        sep="\n",
    )
finish_case("stalled_drain_count", int(not has_moved), has_moved)
