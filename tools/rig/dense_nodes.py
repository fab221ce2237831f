#!/usr/bin/env python3
"""Measure the threads, memory, CPU time and calls of nodes with many disks on tmpfs.

It prints one JSON line while the cluster is idle, and one for each --bandwidth at which
`barrow bench` saturates the disks. Figures per part exclude the idle cost. The marginal ones compare
two bandwidths, so they also exclude what a busy node or set does at fixed intervals.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from processes import (
    exit_on_termination_signals,
    run_command,
    start_process,
    wait_for_exit,
    wait_until,
)
from profiles import DATA_SHARD_COUNT
from usage import read_cpu_seconds, read_peak_rss_mb

SET_SIZE = 12
CLIENTS_PER_SET = 11
FOOTER_SIZE = 4096


@dataclasses.dataclass
class Counters:
    """Sums over all nodes, or their growth per second."""

    cpu_ms: float
    calls: float
    parts: float

    def compute_cost(self, base: "Counters", prefix: str) -> dict[str, float]:
        """Return the cost of each part that `base` lacks."""
        part_count = self.parts - base.parts
        return {
            f"{prefix}calls_per_part": round((self.calls - base.calls) / part_count, 1),
            f"{prefix}cpu_ms_per_part": round((self.cpu_ms - base.cpu_ms) / part_count, 1),
        }


class DenseCluster:
    def __init__(self, stack: contextlib.ExitStack, options: argparse.Namespace) -> None:
        self.stack, self.options, self.binary = stack, options, os.environ["BARROW_BIN"]
        self.cpus = ",".join(map(str, os.sched_getaffinity(0)))
        self.set_count = options.nodes * options.disks_per_node // SET_SIZE
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.tmpfs_directory))
        self.config_option = f"--config={directory}/cluster.toml"
        command = [self.binary, "cluster", "up", "--dir", directory, "--nodes", options.nodes]
        command += ["--disks-per-node", options.disks_per_node, "--base-port", options.base_port]
        command += ["--set=s3.min_part_size=1KiB"]
        process = start_process(stack, self.cpus, command, stdout=subprocess.DEVNULL)
        stack.callback(wait_for_exit, process, timeout_s=10)
        stack.callback(process.terminate)
        path = Path(directory, "cluster.json")
        wait_until(lambda: path.exists() and path.stat().st_size, path.name, [process])
        self.nodes = json.loads(path.read_text())["nodes"]
        self.pids = [node["pid"] for node in self.nodes]

    def set_fault(self, option: str) -> None:
        run_command(self.binary, "fault", "set", self.config_option, "--disk=all", option)

    def start_load(self) -> None:
        command = [self.binary, "bench", self.config_option, "--duration=1h", "--parts=10000"]
        command += ["--clients", self.set_count * CLIENTS_PER_SET]
        command += ["--part-size", self.options.part_size]
        command += ["--parts-in-flight", self.options.parts_in_flight]
        start_process(self.stack, self.cpus, command, stdout=subprocess.DEVNULL)

    def read_counters(self) -> Counters:
        counters = Counters(read_cpu_seconds(self.pids) * 1e3, 0, 0)
        for node in self.nodes:
            with urllib.request.urlopen(f"{node['endpoint']}/_barrow/metrics") as response:
                lines = response.read().decode().splitlines()
            for name, _, value in (line.rpartition(" ") for line in lines):
                if name in ("barrow_rpc_calls_total", "barrow_rpc_streams_total"):
                    counters.calls += float(value)
                elif name.startswith("barrow_s3_stored_bytes_total"):
                    counters.parts += float(value) / self.options.part_size
        return counters

    def measure_rates(self) -> Counters:
        time.sleep(self.options.warm_up)
        start_time, start = time.monotonic(), self.read_counters()
        time.sleep(self.options.window)
        seconds, end = time.monotonic() - start_time, self.read_counters()
        pairs = zip(dataclasses.astuple(start), dataclasses.astuple(end))
        return Counters(*((after - before) / seconds for before, after in pairs))

    def print_report(self, phase: str, rates: Counters, **figures: float) -> None:
        report = {
            "sets": self.set_count,
            "phase": phase,
            "node_cpu_ms_per_s": round(rates.cpu_ms / len(self.pids)),
            "threads": max(len(os.listdir(f"/proc/{pid}/task")) for pid in self.pids),
            "peak_rss_mb": max(read_peak_rss_mb(self.pids)),
        }
        print(json.dumps(report | figures), flush=True)


def run_phases(cluster: DenseCluster) -> None:
    options = cluster.options
    idle, previous = cluster.measure_rates(), None
    cluster.print_report("idle", idle)
    for bandwidth in options.bandwidth:
        cluster.set_fault(f"--bandwidth={bandwidth}")
        if not previous:
            cluster.start_load()
        rates = cluster.measure_rates()
        file_size = options.part_size / DATA_SHARD_COUNT + FOOTER_SIZE
        figures = {"share": round(rates.parts / cluster.set_count * file_size / bandwidth, 3)}
        figures |= rates.compute_cost(idle, "") if rates.parts else {}
        figures |= rates.compute_cost(previous, "marginal_") if previous else {}
        cluster.print_report(f"{bandwidth} B/s", rates, **figures)
        previous = rates
    if options.stall:
        cluster.set_fault("--stall")
        cluster.print_report("stalled", cluster.measure_rates())


def main() -> int:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add_option = parser.add_argument
    add_option("--nodes", type=int, default=3)
    add_option("--disks-per-node", type=int, default=60)
    add_option("--bandwidth", type=int, nargs="*", default=[500_000], help="bytes/s of each disk")
    add_option("--part-size", type=int, default=256 << 10, help="bytes")
    add_option("--parts-in-flight", type=int, default=16, help="of each client")
    add_option("--stall", action="store_true", help="end with all disks stalled under the load")
    add_option("--warm-up", type=float, default=15, help="seconds before each window")
    add_option("--window", type=float, default=15, help="measured seconds of each phase")
    add_option("--base-port", type=int, default=12000)
    add_option("--tmpfs-directory", default="/dev/shm")
    options = parser.parse_args()
    exit_on_termination_signals()
    with contextlib.ExitStack() as stack:
        run_phases(DenseCluster(stack, options))
    return 0


if __name__ == "__main__":
    sys.exit(main())
