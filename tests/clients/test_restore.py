"""The runbook's restore after the loss of a set, with stock clients."""

import json
import os
import random
import shutil
import subprocess
from functools import partial
from pathlib import Path

from adapters import TOOLS
from cluster import DEFAULT_BINARY, TIMEOUT_SECONDS, run_cluster, wait_until

FILE_COUNT = 120


def test_sync_restores_every_lost_object(sync_tool_name, tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    contents = {f"é {n}.exr": random.Random(n).randbytes(20_000) for n in range(FILE_COUNT)}
    for name, content in contents.items():
        (source / name).write_bytes(content)

    with run_cluster("http") as cluster:

        def run_barrow(*arguments):
            command = [os.environ.get("BARROW_BIN", DEFAULT_BINARY), *arguments]
            command += ["--config", cluster.description["config"]]
            return subprocess.run(
                command, capture_output=True, timeout=TIMEOUT_SECONDS, check=False
            )

        run_admin = partial(run_barrow, "admin")
        s3 = cluster.create_client()
        s3.create_bucket(Bucket="masters")
        tool = TOOLS[sync_tool_name](cluster, tmp_path)
        tool.sync_directory(source, "masters")
        wait_until(lambda: run_admin("status").returncode == 0)

        disks = [disk for node in cluster.description["nodes"] for disk in node["disks"]]
        lost_disks = [Path(disk["path"]) for disk in disks[:5]]
        # An open disk would give its registers to another that was emptied first.
        for disk in disks[:5]:
            assert (
                run_barrow("fault", "set", "--disk", disk["id"], "--error-rate=1").returncode == 0
            )
        wait_until(lambda: run_admin("status").stdout.count(b": failed") == 5)
        for path in [path for disk in lost_disks for path in disk.iterdir()]:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        assert run_barrow("fault", "clear", "--disk=all").returncode == 0
        wait_until(lambda: run_admin("reset-set", "0", "--accept-data-loss").returncode == 0)

        assert run_admin("repair", "--wait").returncode == 2
        list_path = tmp_path / "lost.json"
        list_path.write_bytes(run_admin("at-risk", "--json").stdout)
        assert json.loads(list_path.read_bytes())["object_counts"]["lost"] == FILE_COUNT
        assert run_admin("delete-lost", list_path, "--accept-data-loss").returncode == 0
        tool.sync_directory(source, "masters")

        for name, content in contents.items():
            assert s3.get_object(Bucket="masters", Key=name)["Body"].read() == content
        assert run_admin("at-risk").returncode == 0
