"""The wall clock of one node of 12 is wrong. Clients write through the source's other nodes, and all versions must be copied.

--case=source (default): the coordinator of the source's set is 20 minutes ahead, and the remote is unreachable for 3 s.
--case=remote: the node that is the remote's endpoint is 10 s behind. No other fault occurs.
--control: the clock is right.
"""

import re
import time

from harness import BUCKET, finish_case, wait_until
from sites import IS_CONTROL, Site, build_rule, get_case

is_source, keys = get_case("source") == "source", [f"film{index}" for index in range(24)]
layout = {"node_count": 12, "disks_per_node": 1, "uses_clock_shim": True}
with Site(0, **layout) as first, Site(1, **layout) as second:
    first.enable_versioning(), second.enable_versioning()
    link = first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    if not IS_CONTROL:
        first.set_clock_offset(0, 20 * 60) if is_source else second.set_clock_offset(0, -10)
    time.sleep(10)
    clients = [first.create_client(node) for node in range(1, 12)]
    first.s3 = clients[0]
    if is_source:
        link.disconnect()
    for index, key in enumerate(keys):
        clients[index % len(clients)].put_object(Bucket=BUCKET, Key=key, Body=b"master")
    if is_source:
        time.sleep(3)
        link.connect()
    count_pending = lambda: sum(
        first.head_version(key)["ReplicationStatus"] != "COMPLETED" for key in keys
    )
    try:
        wait_until(lambda: count_pending() == 0, 120, "all copies", 2)
    except TimeoutError:
        print(
            *(
                line
                for line in first.run_admin("status").stdout.splitlines()
                if re.search("clock|remote dr", line)
            ),
            sep="\n",
        )
        print("exit code of the remote's status:", second.get_status_code())
    pending_count = count_pending()
finish_case("pending_versions_after_120_s", pending_count, pending_count == 0)
