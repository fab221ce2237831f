"""What the scripts that restart a Barrow cluster on hddsim disks have in common."""

import argparse
import contextlib
import os
import signal
import sys
import tempfile
from pathlib import Path
from typing import Any, TextIO

import boto3
import hdd
from botocore.config import Config
from run import build_binaries
from systems import Cluster


def parse_restart_options(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Add the common options, parse all, and make SIGTERM and SIGHUP unwind the stack."""
    parser.add_argument("--file-system", choices=hdd.MKFS_COMMANDS, default="xfs")
    parser.add_argument("--base-port", type=int, default=12000)
    parser.add_argument("--tmpfs-directory", default="/dev/shm")
    parser.add_argument("--binary-directory", type=Path, help="use prebuilt binaries of the rig")
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    server_binary = os.environ.get("BARROW_BIN", "barrow")
    parser.set_defaults(server_cpus=cpus, server_binary=server_binary, maintenance=False)
    options = parser.parse_args()
    options.binary_directory = options.binary_directory or build_binaries()
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    return options


def create_client(cluster: Cluster, node_index: int, attempt_count: int) -> Any:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    return boto3.client(
        "s3",
        endpoint_url=f"http://{cluster.endpoints[node_index].removeprefix('http://')}",
        aws_access_key_id=cluster.access_key,
        aws_secret_access_key=cluster.secret_key,
        region_name="us-east-1",
        config=Config(retries={"total_max_attempts": attempt_count}, max_pool_connections=32),
    )


def create_scratch_directory(
    stack: contextlib.ExitStack, options: argparse.Namespace
) -> tuple[Path, TextIO]:
    """Return a directory that `stack` removes, and a log file in it."""
    scratch = tempfile.TemporaryDirectory(prefix="rig-", dir=options.tmpfs_directory)
    root = Path(stack.enter_context(scratch))
    return root, stack.enter_context((root / "server.log").open("a"))
