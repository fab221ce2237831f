"""4 disks of a set die while one part has 11 shards and a hint. The set then takes no write, although 12 spares are ready.

The takeovers wait for the part's eighth shard. Its hint, and the Abort that status advises, wait for a write quorum.
--control lets the hint arrive first. Figure: the serving disks of the set after 20 times `repair.spare_delay`.
"""

import contextlib
import os
import re
import time
import urllib.request

from harness import MIB, describe_reply, finish_case, start_thread, wait_until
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
    body, members = os.urandom(MIB), cluster.list_members(2)
    for key in (f"master{index}" for index in range(40)):
        upload_id = cluster.create_upload(0, key)
        assert cluster.upload_part(0, key, upload_id, 1, body).status == 200
        if set(cluster.list_upload_files(key)) <= set(members):
            break
        cluster.send_request(0, "DELETE", key, {"uploadId": upload_id})
    cluster.wait_until_healthy()
    cluster.run_command("admin", "suspend-spares")
    cluster.set_disk_fault(members[11], "--error-rate=1")
    wait_until(
        lambda: cluster.get_status()["sets"][2]["live_disk_count"] == 11, 30, "11 live disks", 0.5
    )
    time.sleep(2)
    assert cluster.upload_part(0, key, upload_id, 2, body).status == 200
    if options.control:
        cluster.set_disk_fault(members[11], "--error-rate=0")
        cluster.wait_until_healthy()
    for disk in members[:4]:
        cluster.set_disk_fault(disk, "--error-rate=1")
    cluster.set_disk_fault(members[11], "--error-rate=0")
    get_live_count = lambda: cluster.get_status()["sets"][2]["live_disk_count"]
    time.sleep(4)
    wait_until(lambda: get_live_count() == 8, 30, "8 live disks", 1)
    cluster.run_command("admin", "resume-spares")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: get_live_count() > 8, 60, "a takeover", 2)
    if (live_count := get_live_count()) == 8:
        print(
            *[
                problem
                for problem in cluster.describe_problems()
                if "takeover" in problem or "spare" in problem
            ][:2],
            sep="\n",
        )
        print(
            "shards by part:",
            [
                len(disks - set(members[:4]))
                for _, disks in sorted(cluster.group_disks_by_file(key, ".shard").items())
            ],
            "hint bytes:",
            re.findall(
                rb"\nbarrow_hint_bytes (\d+)",
                urllib.request.urlopen(
                    f"http://127.0.0.1:{cluster.base_port}/_barrow/metrics"
                ).read(),
            ),
        )
        join = start_thread(cluster.run_command, "admin", "drain", members[0])
        print(
            "Abort:",
            describe_reply(cluster.send_request(0, "DELETE", key, {"uploadId": upload_id})),
        )
        print("drain:", join().stderr.strip())
finish_case("live_disk_count", live_count, live_count > 8)
