"""Runs the programs that the operations tests need."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from cluster import Cluster

REPOSITORY = Path(__file__).parents[2]

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def build_command(cluster: Cluster, *arguments: str) -> list[str]:
    """Returns the `barrow` command with `arguments` and the configuration of `cluster`."""
    program = cluster.description["nodes"][0]["command"][0]
    return [program, *arguments, f"--config={cluster.description['config']}"]


@contextmanager
def run_process(command: list[str], **options: Any) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()
