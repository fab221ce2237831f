"""The cases of docs/known-issues.md that need a stock client. Each test is expected to fail."""

import os
import shutil
import signal
from contextlib import suppress

import pytest
from adapters import S5cmd
from cluster import run_cluster


class KnownIssueError(Exception):
    """The expected failure. Any other exception fails the test."""


@pytest.mark.skipif(not shutil.which("s5cmd"), reason="s5cmd is not on PATH")
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="s5cmd ignores a failed listing")
def test_s5cmd_sync_keeps_its_target_during_an_outage(tmp_path):
    backup_path = tmp_path / "backup/master.mov"
    backup_path.parent.mkdir()
    backup_path.write_bytes(b"master")
    with run_cluster("http") as cluster:
        s3, s5cmd = cluster.create_client(), S5cmd(cluster, tmp_path)
        s3.create_bucket(Bucket="masters")
        s3.put_object(Bucket="masters", Key="master.mov", Body=b"master")
        for node in cluster.description["nodes"][1:]:
            os.kill(node["pid"], signal.SIGKILL)
        with suppress(AssertionError):
            arguments = ["--delete", "s3://masters/*", f"{backup_path.parent}/"]
            s5cmd.run_command("--retry-count=1", "sync", *arguments)
        assert "status code: 503" in s5cmd.log
    if not backup_path.exists():
        raise KnownIssueError
    assert backup_path.read_bytes() == b"master"
