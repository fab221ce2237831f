"""`at-risk` calls masters lost, and `delete-lost` deletes them, while a gateway's hints are restoring them.

3 disks miss the masters, so the gateway has their shards as hints. 2 of the 9 holders are replaced. The 3 disks return and
take 1 MB/s. The operator runs `at-risk` and `delete-lost`, without `repair --wait`. --control omits `delete-lost`. Figure: the masters that are readable in the end.
"""

import json
import os
import sys
import time

from harness import MIB, compute_md5, describe_reply, finish_case, wait_until
from recovery_harness import IS_CONTROL, RecoveryCluster, print_step

MASTER_COUNT, PART_COUNT = 16, 4

with RecoveryCluster(sys.argv[1], settings=["s3.min_part_size=1B"]) as cluster:
    body = os.urandom(5 * MIB)
    for index in range(3):
        cluster.set_disk_fault(f"node{index}/disk0", "--error-rate=1")
    wait_until(lambda: cluster.count_serving_disks() == 9, 60, "3 failed disks", 0.5)
    keys = [f"master{index}" for index in range(MASTER_COUNT)]
    for key in keys:
        upload_id = cluster.create_upload(11, key)
        for number in range(1, PART_COUNT + 1):
            assert cluster.upload_part(11, key, upload_id, number, body).status == 200
        assert (
            cluster.complete_upload(
                11, key, upload_id, dict.fromkeys(range(1, PART_COUNT + 1), compute_md5(body))
            ).status
            == 200
        )
    print_step("the masters are published with 9 holders")
    cluster.kill_nodes(3, 4)
    cluster.replace_disks("node3/disk0", "node4/disk0")
    cluster.start_nodes(3, 4)
    for index in range(3):
        cluster.set_disk_fault(f"node{index}/disk0", "--error-rate=0", "--bandwidth=1MB")
    wait_until(lambda: cluster.count_serving_disks() == 12, 60, "12 serving disks", 0.5)
    time.sleep(3)
    (path := cluster.directory / "lost.json").write_text(
        cluster.run_admin("at-risk", "--json", is_quiet=True).stdout
    )
    objects = json.loads(path.read_text())["objects"]
    print_step(f"GET {keys[-1]}: {describe_reply(cluster.send_request(11, 'GET', keys[-1]))[:120]}")
    print_step(
        f"at-risk lists {sum(entry['availability'] == 'lost' for entry in objects)} lost masters"
    )
    if not IS_CONTROL:
        cluster.run_admin("delete-lost", path, "--accept-data-loss")
    cluster.wait_until_healthy(150)
    readable_count = sum(
        cluster.send_request(11, "GET", key).body == body * PART_COUNT for key in keys
    )
finish_case("readable_masters", f"{readable_count}/{MASTER_COUNT}", readable_count == MASTER_COUNT)
