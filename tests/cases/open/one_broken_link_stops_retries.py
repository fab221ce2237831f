"""One node of 12, the coordinator of the set, cannot reach the remote. The others cannot reach it for 3 s.

A version that is written through another node meanwhile must be copied. --control: the broken link is that of node 5.
"""

import signal
import time

from harness import BUCKET, finish_case
from sites import IS_CONTROL, Link, Site, build_rule

with Site(0, node_count=12, disks_per_node=1) as first, Site(1) as second:
    first.enable_versioning(), second.enable_versioning()
    link = first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    node, node_link = 5 if IS_CONTROL else 0, Link(link.port + 50, second.base_port)
    path = first.root / f"node{node}.toml"
    path.write_text(path.read_text().replace(f":{link.port}", f":{node_link.port}"))
    first.processes[node].send_signal(signal.SIGHUP)
    time.sleep(2)
    node_link.disconnect(), link.disconnect()
    first.create_client(3).put_object(Bucket=BUCKET, Key="film", Body=b"master")
    time.sleep(3)
    link.connect()
    time.sleep(60)
    status = first.head_version("film")["ReplicationStatus"]
finish_case("status_after_60_s", status, status == "COMPLETED")
