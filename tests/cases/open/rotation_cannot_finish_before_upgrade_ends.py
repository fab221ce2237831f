"""The workstation has this release, and the nodes run 0.4.0 (`BARROW_0_4_0`), as after a rollback.
The rotation of the cluster secret in docs/security.md must work, because 0.4.0 has no created keys.

--control runs the nodes with this release.
"""

import os
import sys
import time

from harness import finish_case
from recovery_harness import IS_CONTROL, RecoveryCluster

with RecoveryCluster(
    sys.argv[1] if IS_CONTROL else os.environ["BARROW_0_4_0"], node_count=3, disks_per_node=4
) as cluster:
    cluster.binary = sys.argv[1]
    assert cluster.run_admin("rotate-secret", group="cluster").returncode == 0
    cluster.append_configuration("")
    time.sleep(2)
    exit_status = cluster.run_admin("rotate-secret", "--finish", group="cluster").returncode
finish_case("exit_status_of_finish", exit_status, exit_status == 0)
