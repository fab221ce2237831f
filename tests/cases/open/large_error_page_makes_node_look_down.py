"""A proxy in front of the remote answers every request with 502 and a page of 40 MiB, while objects await their copies.

Status must show all nodes as up, and `can-stop` must accept one. With --control the page has 1 KiB.
Figure: the largest number of running nodes that status reported as down.
"""

import json
import time

from faulty_proxy import add_proxied_remote
from harness import MIB, finish_case
from sites import IS_CONTROL, Site, build_rule, get_case

page = b"<html>" + b"x" * (1024 if IS_CONTROL else 40 * MIB)
with Site(0, node_count=12, disks_per_node=1) as first, Site(1) as second:
    first.enable_versioning()
    second.enable_versioning()
    proxy = add_proxied_remote(first, second)
    first.put_rules(build_rule("dr"))
    proxy.create_response = lambda method, target: (
        None if method == "HEAD" and get_case("put") == "put" else (502, page)
    )
    first.put_version("master", b"master")
    down_count, output_size = 0, 0
    for _ in range(10):
        time.sleep(3)
        result = first.run_admin("status", "--json")
        status = json.loads(result.stdout or "{}")
        errors = [
            f"{node['name']}: {node['error'][:200]}"
            for node in status.get("nodes", [])
            if node.get("error")
        ]
        down_count, output_size = (
            max(down_count, len(errors) if status else 12),
            max(output_size, len(result.stdout)),
        )
        print(
            f"status: exit status {result.returncode}, {len(result.stdout)} bytes, {errors} {result.stderr[:200]}"
        )
    print("can-stop: exit status", first.run_admin("can-stop", "node5").returncode)
    print(
        "largest log:", max(path.stat().st_size for path in first.root.glob("node*.log")), "bytes"
    )
finish_case("down_node_count", down_count, down_count == 0 and output_size < MIB)
