"""4 disks of a set die together while clients upload parts and another disk is slow. No spare takes over.

--control stops the clients first, and waits for repair. Figure: the members that have moved after 12 times `repair.spare_delay`.
"""

import contextlib
import os
import time

from harness import finish_case, start_thread, wait_until
from spare_cluster import SpareCluster, parse_arguments

options = parse_arguments(__doc__)
with SpareCluster(
    options.program,
    node_count=6,
    disks_per_node=6,
    spares_per_node=2,
    spare_delay="3s",
    settings=["placement.sample_count=1"],
) as cluster:
    body, members, is_writing = os.urandom(100_000), cluster.list_members(2), True

    def upload_parts(key, upload_id):
        for number in range(1, 600):
            if is_writing:
                cluster.upload_part(number % 6, key, upload_id, number, body, timeout=10)

    uploads = []
    for key in (f"master{index}" for index in range(24)):
        assert (
            cluster.upload_part(0, key, upload_id := cluster.create_upload(0, key), 1, body).status
            == 200
        )
        uploads += [(key, upload_id)] * (set(cluster.list_upload_files(key)) <= set(members))
    cluster.set_disk_fault(members[11], "--bandwidth=50KB")
    joins = [start_thread(upload_parts, *upload) for upload in uploads]
    time.sleep(8)
    if options.control:
        cluster.run_command("fault", "clear", f"--disk={members[11]}")
        is_writing = False
        [join() for join in joins]
        cluster.wait_until_healthy()
    [
        join()
        for join in [
            start_thread(cluster.set_disk_fault, disk, "--error-rate=1") for disk in members[:4]
        ]
    ]
    time.sleep(3)
    is_writing = False
    cluster.run_command("fault", "clear", f"--disk={members[11]}")
    count_moved_members = lambda: len(set(members) - set(cluster.list_members(2)))
    with contextlib.suppress(TimeoutError):
        wait_until(count_moved_members, 36, "a takeover", 2)
    print(*[problem for problem in cluster.describe_problems() if "takeover" in problem][:1])
    moved_count = count_moved_members()
finish_case("moved_member_count", moved_count, moved_count > 0)
