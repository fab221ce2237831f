"""With the inotify watches used up, `drain --wait` never ends, although every object has 12 holders.

The script sets the limit in a user namespace of its own. --control keeps the default. Figure: the command's exit status within 60 s.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from harness import MIB, finish_case
from spare_cluster import SpareCluster, parse_arguments

options = parse_arguments(__doc__)
if "HAS_USER_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--user", "--map-root-user", sys.executable, *sys.argv],
        os.environ | {"HAS_USER_NAMESPACE": "1"},
    )
with SpareCluster(options.program, node_count=4, disks_per_node=3) as cluster:
    cluster.put_objects(5, MIB)
    if not options.control:
        Path("/proc/sys/user/max_inotify_watches").write_text("100")
    for index in range(20):
        assert (
            cluster.upload_part(
                0, f"open{index}", cluster.create_upload(0, f"open{index}"), 1, os.urandom(100_000)
            ).status
            == 200
        )
    time.sleep(5)
    exit_status = subprocess.run(
        [
            "timeout",
            "60",
            options.program,
            "admin",
            "drain",
            "node0/disk0",
            "--wait",
            f"--config={cluster.config}",
        ]
    ).returncode
    print(cluster.run_command("admin", "status").stdout)
finish_case("drain_exit_status", exit_status, exit_status == 0)
