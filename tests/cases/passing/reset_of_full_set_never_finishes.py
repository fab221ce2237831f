"""Set 0 of two is full, and 6% of its bytes are small objects. It loses 5 disks, which are replaced by empty ones of the same size.

`admin reset-set` must make the set serve again. With --control the set is only half full.
Figure: 1 if the set still does not serve after 5 runs of `reset-set` and one of `erase-retired`.
"""

import itertools
import os
import sys
import time

from harness import MIB, describe_reply, finish_case, wait_until
from multi_set import MultiSetCluster

CAPACITY = "64MiB"


def limit_capacity(cluster):
    for index in cluster.set_nodes[0]:
        wait_until(
            lambda: (
                cluster.set_disk_fault(f"node{index}/disk0", "--capacity", CAPACITY).returncode == 0
            ),
            30,
            "fault set",
        )


with MultiSetCluster(sys.argv[1], 7090, settings=["placement.sample_count=1"]) as cluster:
    limit_capacity(cluster)
    for key in itertools.islice(cluster.generate_keys(0, "sidecar"), 300):
        assert cluster.send_request(0, "PUT", key, body=os.urandom(12000)).status == 200
    # The uploads begin while the set has space, so placement keeps their keys at home.
    uploads = [
        (key, cluster.create_upload(0, key))
        for key in itertools.islice(cluster.generate_keys(0), 25 if "--control" in sys.argv else 70)
    ]
    body = os.urandom(8 * MIB)
    for key, upload_id in uploads:
        if cluster.finish_upload(0, key, upload_id, body).status != 200:
            cluster.abort_upload(0, key, upload_id)
    print("before the loss:", cluster.get_status()["sets"][0]["load"])
    lost_nodes = cluster.set_nodes[0][:5]
    cluster.exchange_disks(lost_nodes, "old")
    limit_capacity(cluster)
    for _ in range(5):
        time.sleep(2)
        reset = cluster.run_command("admin", "reset-set", "0", "--omit-keys", "--accept-data-loss")
        print(
            f"reset-set: exit {reset.returncode} {(reset.stdout + reset.stderr).splitlines()[0][:200]}"
        )
        if reset.returncode == 0:
            break
    else:
        for arguments in (
            ["salvage", f"{cluster.list_disk_paths(lost_nodes[0])[0]}.old", "--yes"],
            ["erase-retired", "0", "--accept-data-loss"],
        ):
            result = cluster.run_command("admin", *arguments)
            print(
                f"{arguments[0]}: exit {result.returncode} {(result.stdout + result.stderr).strip()[:200]}"
            )
        reset = cluster.run_command("admin", "reset-set", "0", "--omit-keys", "--accept-data-loss")
    listing = cluster.send_request(0, "GET", "", {"list-type": 2})
    print("ListObjectsV2:", describe_reply(listing))
is_unfinished = reset.returncode != 0 or listing.status != 200
finish_case("unfinished_reset_count", int(is_unfinished), not is_unfinished)
