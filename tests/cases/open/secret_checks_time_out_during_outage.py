"""While 5 of 12 nodes are silent, `cluster check` accepts a wrong cluster secret, and a rotation cannot finish.

--control pauses 4 nodes. --kill kills the 5 nodes instead."""

import os
import re
import signal
import sys
import time
from pathlib import Path

from harness import Cluster, finish_case
from limits_common import BINARY, IS_CONTROL

with Cluster(BINARY, 21000) as cluster:
    secret_path = (
        cluster.root
        / re.search(
            r'^secret = \{ file = "([^"]+)"', Path(cluster.config).read_text(), re.MULTILINE
        )[1]
    )
    print(secret_path.relative_to(cluster.root))
    assert cluster.run_command("cluster", "rotate-secret").returncode == 0
    for process in cluster.processes.values():
        process.send_signal(signal.SIGHUP)
    time.sleep(3)
    (cluster.kill_nodes if "--kill" in sys.argv else cluster.pause_nodes)(
        *range(8 if IS_CONTROL else 7, 12)
    )
    finish = cluster.run_command("cluster", "rotate-secret", "--finish", "--skip-unreachable")
    print("rotate-secret --finish --skip-unreachable:", finish.returncode, finish.stderr[:300])
    secret_path.write_text(os.urandom(32).hex() + "\n")
    check = cluster.run_command("cluster", "check")
    print(
        "cluster check with a wrong secret:",
        check.returncode,
        check.stdout[-300:],
        check.stderr[-300:],
    )
    finish_case(
        "finish_code,check_code",
        f"{finish.returncode},{check.returncode}",
        finish.returncode == 0 and "no running node has this secret" in check.stderr,
    )
