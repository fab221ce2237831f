"""A set is lost just after a drain's commit, while its target has the copied shards but no label. `salvage` then always fails.

--control loses the set after the target has caught up. Figure: the exit status of a repeated salvage with all 12 old disks.
"""

import sys
import time

from harness import finish_case, wait_until
from recovery_harness import IS_CONTROL, RecoveryCluster, generate_body, print_step

with RecoveryCluster(
    sys.argv[1], spares_per_node=1, settings=['repair.spare_delay="4s"']
) as cluster:
    bodies = {f"master{index}": generate_body(index, 200_000) for index in range(4)}
    for key, body in bodies.items():
        assert cluster.send_request(0, "PUT", key, body=body).status == 200
    cluster.wait_until_healthy()
    for index in range(12):
        cluster.set_disk_fault(f"node{index}/spare0", "--sync-time=200ms")
    cluster.run_admin("drain", "node11/disk0")
    wait_until(
        lambda: any(
            b"a member has moved" in path.read_bytes() for path in cluster.root.glob("node*.log")
        ),
        60,
        "the commit",
        0.02,
    )
    if IS_CONTROL:
        cluster.wait_until_healthy()
    cluster.kill_nodes(*range(12))
    old_paths = cluster.replace_disks(*(f"node{index}/disk0" for index in range(5)))
    cluster.start_nodes(*range(12))
    cluster.wait_for_nodes(*range(12))
    time.sleep(4)
    assert cluster.reset_sets(0).returncode == 0
    print_step(
        f"retired directories: {[str(path.relative_to(cluster.root)) for path in cluster.root.glob('node*/*/retired/*')]}"
    )
    for _ in range(2):
        result = cluster.run_admin("salvage", *old_paths, "--yes")
    restored_count = sum(
        cluster.send_request(0, "GET", key).body == body for key, body in bodies.items()
    )
    print_step(f"{restored_count} of {len(bodies)} objects are readable")
finish_case(
    "salvage_exit_status",
    result.returncode,
    result.returncode == 0 and restored_count == len(bodies),
)
