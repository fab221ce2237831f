"""`barrow admin usage BUCKET` with a monitoring key exits with 2 while the bucket is empty. `--control` stores one object."""

import secrets
import subprocess
import sys

from harness import Cluster, finish_case
from studio_client import append_configuration

with Cluster(sys.argv[1], 21000, node_count=3, disks_per_node=4) as cluster:
    workstation = cluster.directory / "workstation"
    (workstation / "secrets").mkdir(parents=True)
    secret = secrets.token_hex(20)
    for directory in (cluster.root, workstation):
        (directory / "secrets" / "monitor.key").write_text(secret)
    append_configuration(
        cluster,
        '\n[[access_keys]]\nid = "monitor"\nsecret = { file = "secrets/monitor.key" }\nmonitor = true\n',
    )
    (workstation / "cluster.toml").write_text((cluster.root / "cluster.toml").read_text())
    if "--control" in sys.argv:
        cluster.send_request(0, "PUT", "film.mov", body=b"master")
    result = subprocess.run(
        [cluster.binary, "admin", "usage", "masters", f"--config={workstation}/cluster.toml"],
        capture_output=True,
        text=True,
        timeout=60,
    )
    print(result.stdout + result.stderr, end="")
    finish_case("exit_status", result.returncode, result.returncode == 0)
