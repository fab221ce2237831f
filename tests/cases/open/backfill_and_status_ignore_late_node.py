"""On an idle cluster, backfill never gives a node with late replies its shards, and status is degraded without naming a problem.

A node misses the parts of an open upload, the gateway restarts, and the node returns with replies that take 1.2 s.
With --control, they take 0.3 s.
"""

import contextlib
import os
import sys
import time

from harness import Cluster, finish_case, wait_until
from write_harness import set_reply_delay

KEY, LATE_NODE, TIMEOUT = "master", 11, 90

with Cluster(
    sys.argv[1], 21000, relayed_links=[(source, LATE_NODE) for source in range(LATE_NODE)]
) as cluster:

    def count_shards():
        return min(map(len, cluster.group_disks_by_file(KEY, ".shard").values()))

    upload_id = cluster.create_upload(1, KEY)
    cluster.kill_nodes(LATE_NODE)
    for number in range(1, 5):
        assert cluster.upload_part(1, KEY, upload_id, number, os.urandom(100_000)).status == 200
    # The restart discards the gateway's hints.
    cluster.kill_nodes(1)
    cluster.start_nodes(1)
    set_reply_delay(cluster, 0.3 if "--control" in sys.argv else 1.2)
    time.sleep(3)
    cluster.start_nodes(LATE_NODE)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: count_shards() == 12, TIMEOUT, "12 shards of each part", 1)
    status = cluster.run_command("admin", "status")
    print(
        *(
            line
            for line in status.stdout.splitlines()
            if line.startswith(("Health", "Disks", "Uploads", "Repair"))
        ),
        sep="\n",
    )
    print(
        f"status exits with {status.returncode}, and names node{LATE_NODE}: {f'node{LATE_NODE}' in status.stdout}"
    )
    finish_case("shard_count", count_shards(), count_shards() == 12)
