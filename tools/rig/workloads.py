#!/usr/bin/env python3
"""Time workloads that the profiles of run.py omit, on the cluster of its `cpu` profile.

Takes the options of run.py. `--variant` selects one workload. BARROW_BIN must be set for either
system, because `barrow bench` generates most of the load.
"""

import json
import os
import shlex
import signal
import subprocess
import sys

from harness import Run
from processes import start_process
from profiles import CPU_LOAD, DATA_SHARD_COUNT, NODE_COUNT, Variant
from reports import Report
from run import run_profile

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


def run_bench(run: Run) -> Report:
    cluster = run.cluster
    command = [os.environ["BARROW_BIN"], "bench", "--json", "--keep"]
    command += [f"--access-key={cluster.access_key}", f"--secret-key={cluster.secret_key}"]
    command += ["--endpoints", ",".join(f"http://{address}" for address in cluster.addresses)]
    command += shlex.split(f"{run.variant.load_arguments} {run.options.load_arguments}")
    process = start_process(run.stack, run.options.load_cpus, command, stdout=subprocess.PIPE)
    return {**json.loads(process.communicate()[0]), "s3load_exit_status": process.wait()}


def read_with_dead_nodes(run: Run) -> Report:
    """Run s3load through 8 nodes, and kill the other 4 before its read phase."""
    del run.cluster.addresses[:DEAD_NODE_COUNT]
    load = run.start_load()
    for phase in ("ingest", "read", "verify"):
        load.wait_for_phase(phase)
        if phase == "read":
            for pid in run.cluster.pids[:DEAD_NODE_COUNT]:
                os.kill(pid, signal.SIGKILL)
        load.start_phase()
    return load.read_report()


def run_workload(run: Run) -> Report:
    return read_with_dead_nodes(run) if run.variant.name == "four-dead" else run_bench(run)


if __name__ == "__main__":
    sys.exit(run_profile(__doc__, {"cpu": WORKLOADS}, run_workload))
