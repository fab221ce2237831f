"""6 of 24 nodes are stopped, which leaves each set 9 disks. A master of 120 parts is then copied over a link of 20 MB/s.

The remote is healthy, so status must not blame it, and each part must cross the link about once. With --control 5 nodes are stopped.
Figure: the bytes that have crossed the link, as a multiple of the master's size.
"""

import os
import re
import threading
import time

from harness import MIB, compute_md5, finish_case
from sites import IS_CONTROL, Site, build_rule

PART_COUNT, LINK_RATE, TIMEOUT = 120, 20e6, 200
link_state, link_lock = {"byte_count": 0, "free_time": 0}, threading.Lock()


def limit_rate(data):
    with link_lock:
        link_state["byte_count"] += len(data)
        link_state["free_time"] = (
            max(link_state["free_time"], time.monotonic()) + len(data) / LINK_RATE
        )
        delay = link_state["free_time"] - time.monotonic()
    time.sleep(max(0, delay))
    return data


with Site(0, node_count=24, disks_per_node=1) as first, Site(1) as second:
    first.enable_versioning()
    second.enable_versioning()
    link = first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    link.relay.rewrite_request = limit_rate
    upload_id, body = first.create_upload(0, "master"), os.urandom(5 * MIB)
    for number in range(1, PART_COUNT + 1):
        assert first.upload_part(0, "master", upload_id, number, body).status == 200
    stopped_nodes = [
        int(re.search(r"\d+", disk)[0])
        for entry in first.get_status()["sets"]
        for disk in entry["disks"][-3:]
    ]
    first.kill_nodes(*stopped_nodes[: 5 if IS_CONTROL else 6])
    time.sleep(8)
    assert (
        first.complete_upload(
            0, "master", upload_id, dict.fromkeys(range(1, PART_COUNT + 1), compute_md5(body))
        ).status
        == 200
    )
    start_time, accusations = time.monotonic(), set()
    while (
        state := first.head_version("master")["ReplicationStatus"]
    ) == "PENDING" and time.monotonic() < start_time + TIMEOUT:
        accusations |= {
            f"{it['subject']}: {it['condition']}: {re.sub(r'[0-9]+', 'N', it['cause'])} -> {it['next_step']}"
            for it in first.get_status()["problems"]
            if "dr" in it["subject"].split()
        }
        time.sleep(1)
    ratio = link_state["byte_count"] / (PART_COUNT * len(body))
    print(f"{state} after {time.monotonic() - start_time:.0f} s", *sorted(accusations), sep="\n")
finish_case(
    "sent_size_ratio", f"{ratio:.2f}", state == "COMPLETED" and ratio < 1.2 and not accusations
)
