"""One damaged sector in the database of a nearly full disk takes that disk out of its set for good, because `registers.redb.corrupt` keeps the space.

--control deletes that file. Figure: the disks that serve 60 s after the damage.
"""

import contextlib
import os
import re
import time

from harness import MIB, finish_case, wait_until
from spare_cluster import SpareCluster, parse_arguments

options = parse_arguments(__doc__)
with SpareCluster(options.program) as cluster:
    cluster.put_objects(600, 12000, "sidecar")
    cluster.put_objects(2, 20 * MIB)
    cluster.wait_until_healthy()
    path = cluster.get_disk_path("node11/disk0") / "registers.redb"
    cluster.set_disk_fault("all", "--capacity=1GB")
    time.sleep(3)
    used_bytes = max(
        disk["total_bytes"] - disk["available_bytes"]
        for node in cluster.get_status()["nodes"]
        for disk in node["disks"]
    )
    cluster.set_disk_fault("all", f"--capacity={used_bytes * 5 // 4}")
    cluster.wait_until_healthy()
    print(
        f"the disks are 80% full with {used_bytes} bytes; the database has {path.stat().st_blocks * 512}"
    )
    body = cluster.send_request(0, "GET", "sidecar5").body
    with path.open("r+b") as file:
        for match in re.finditer(re.escape(bytes(body[5000:5100])), path.read_bytes()):
            os.pwrite(file.fileno(), bytes(512), match.start() // 512 * 512)
    cluster.run_command("admin", "scrub")
    wait_until(path.with_suffix(".redb.corrupt").exists, 30, "registers.redb.corrupt")
    if options.control:
        path.with_suffix(".redb.corrupt").unlink()
    with contextlib.suppress(TimeoutError):
        cluster.wait_until_healthy(60)
    print(*cluster.describe_problems(), cluster.get_status()["moves"]["takeovers"], sep="\n")
    serving_count = cluster.count_serving_disks()
finish_case("serving_disk_count", serving_count, serving_count == 12)
