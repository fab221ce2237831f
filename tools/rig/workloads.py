#!/usr/bin/env python3
"""Time workloads that the profiles of run.py omit, on the cluster of its `cpu` profile.

Takes the options of run.py. `--variant` selects one workload. BARROW_BIN must be set for either
system, because `barrow bench` generates most of the load.
"""

import argparse
import contextlib
import json
import os
import shlex
import signal
import subprocess
import sys
from typing import Any

import run
from disks import FaultDisk
from processes import start_process
from profiles import CPU_LOAD, DATA_SHARD_COUNT, NODE_COUNT, Variant
from systems import Cluster

Report = dict[str, Any]

PAYLOAD_MODES = ("unsigned", "signed", "unsigned-trailer", "signed-chunks", "signed-trailer")
DEAD_NODE_COUNT = NODE_COUNT - DATA_SHARD_COUNT
UPLOAD_LOAD = "--clients 24 --parts-in-flight 8 --part-size 64MiB --parts 8"
# Four downloads by the AWS CLI. `barrow bench` always uploads too, here as little as it can.
RANGE_LOAD = (
    "--readers 40 --range-size 8MiB --read-objects 12 --read-skew 0 --duration 5s"
    " --clients 1 --parts-in-flight 1 --part-size 64MiB --parts 8"
)
WORKLOADS = [
    *(Variant(mode, f"{UPLOAD_LOAD} --payload {mode}", "tmpfs") for mode in PAYLOAD_MODES),
    Variant("ranges", RANGE_LOAD, "tmpfs"),
    Variant("four-dead", f"{CPU_LOAD} --part-size 64MiB", "tmpfs"),
]


def run_bench(
    stack: contextlib.ExitStack, options: argparse.Namespace, cluster: Cluster, load: list[str]
) -> tuple[Report, int]:
    """Return the report and the exit status of `barrow bench`."""
    endpoints = (f"http://{endpoint.removeprefix('http://')}" for endpoint in cluster.endpoints)
    command = [os.environ["BARROW_BIN"], "bench", "--json", "--keep", *load]
    command += ["--endpoints", ",".join(endpoints)]
    process = start_process(stack, options.load_cpus, command, stdout=subprocess.PIPE)
    return json.load(process.stdout), process.wait()


def read_with_dead_nodes(
    stack: contextlib.ExitStack, options: argparse.Namespace, cluster: Cluster, load: list[str]
) -> tuple[Report, int]:
    """Run s3load through 8 nodes, and kill the other 4 before its read phase."""
    command = [options.binary_directory / "s3load", "--sync-phases", *load]
    command += ["--endpoints", ",".join(cluster.endpoints[DEAD_NODE_COUNT:])]
    process = start_process(
        stack, options.load_cpus, command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    while (line := process.stdout.readline()).startswith("phase "):
        if line.split()[1] == "read":
            for pid in cluster.pids[:DEAD_NODE_COUNT]:
                os.kill(pid, signal.SIGKILL)
        print(file=process.stdin, flush=True)
    return json.loads(line), process.wait()


def run_workload(
    stack: contextlib.ExitStack,
    options: argparse.Namespace,
    variant: Variant,
    cluster: Cluster,
    _disks: list[FaultDisk],
    _seed: int,
) -> Report:
    load = [f"--access-key={cluster.access_key}", f"--secret-key={cluster.secret_key}"]
    load += shlex.split(f"{variant.load_arguments} {options.load_arguments}")
    generate_load = read_with_dead_nodes if variant.name == "four-dead" else run_bench
    report, exit_status = generate_load(stack, options, cluster, load)
    return report | {"s3load_exit_status": exit_status}


if __name__ == "__main__":
    sys.exit(run.main({"cpu": WORKLOADS}, run_workload))
