#!/usr/bin/env python3
"""Store many sharded objects on one set, and time status, a listing, a restart and a refill.

The disks are directories on tmpfs. Each object takes 36 inodes and 140 KB of memory there, so 560,000
need 80 GB and a tmpfs with nr_inodes=0. It needs boto3, and prints one JSON line per run.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from barrow_cluster import BarrowCluster
from harness import Run, add_benchmark_options, run_variants
from options import create_parser, parse_options
from processes import Process, start_process
from profiles import Variant
from reports import Report
from s3_client import create_client
from usage import read_peak_rss_mb

CLIENT_COUNT = 200
# The smallest object with shards. A smaller one is stored in its register.
OBJECT_SIZE = "13KiB"
STATUS_INTERVAL_S = 1


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    seconds = round(time.monotonic() - start_time, 2)
    print(f"{action.__name__}: {seconds} s", file=sys.stderr)
    return seconds


def count_watches(pid: int) -> int:
    count = 0
    for path in Path(f"/proc/{pid}/fdinfo").iterdir():
        try:
            count += path.read_text().count("inotify wd:")
        except FileNotFoundError:
            continue
    return count


class ManyObjectsRun:
    def __init__(self, run: Run) -> None:
        assert isinstance(run.cluster, BarrowCluster)
        self.run, self.cluster = run, run.cluster
        self.load_report: Report = {}
        self.restarted_process: Process | None = None

    def store_objects(self) -> None:
        arguments = f"--clients {CLIENT_COUNT} --object-size {OBJECT_SIZE} --deadline 3600"
        arguments += f" --objects-per-client {self.run.options.objects // CLIENT_COUNT}"
        load = self.run.start_load(f"{arguments} --read-window 1 --verify-deadline 10")
        for phase in ("ingest", "read", "verify"):
            load.wait_for_phase(phase)
            load.start_phase()
        self.load_report = load.read_report()
        self.wait_until_healthy()

    def check_status(self) -> bool:
        return self.cluster.run_admin("status", check=False).startswith("Health   healthy")

    def wait_until_healthy(self) -> None:
        while not self.check_status():
            time.sleep(STATUS_INTERVAL_S)

    def list_objects(self) -> None:
        paginator = create_client(self.cluster, 1, 1).get_paginator("list_objects_v2")
        count = sum(page["KeyCount"] for page in paginator.paginate(Bucket="masters"))
        expected_count = self.run.options.objects // CLIENT_COUNT * CLIENT_COUNT
        assert count == expected_count, f"{count} objects are listed instead of {expected_count}"

    def kill_first_node(self) -> None:
        os.kill(self.cluster.pids[0], signal.SIGKILL)
        if self.restarted_process:
            self.restarted_process.wait()
        # Its ports and the lock on its disk are free only once all of its threads have exited.
        while Path(f"/proc/{self.cluster.pids[0]}").exists():
            time.sleep(0.1)

    def start_first_node(self) -> None:
        config_path = self.cluster.directory / "cluster.toml"
        command = [self.cluster.binary, "server", "--config", config_path, "--node", "node0"]
        cpus = self.run.options.server_cpus
        process = start_process(self.run.stack, cpus, command, stderr=subprocess.DEVNULL)
        self.restarted_process, self.cluster.pids[0] = process, process.pid
        self.wait_until_healthy()

    def measure_memory(self) -> Report:
        pids = self.cluster.pids[:2]
        return {"peak_rss_mb": read_peak_rss_mb(pids), "watches": list(map(count_watches, pids))}

    def run_phases(self) -> Report:
        report: Report = {"store_s": measure_seconds(self.store_objects)}
        report["stored"] = self.measure_memory()
        report["status_s"] = [measure_seconds(self.check_status) for _ in range(3)]
        report["listing_s"] = measure_seconds(self.list_objects)
        self.kill_first_node()
        report["restart_s"] = measure_seconds(self.start_first_node)
        report["restarted"] = self.measure_memory()
        self.kill_first_node()
        disk_directory = self.run.disk_set.mount_points[0]
        shutil.rmtree(disk_directory)
        disk_directory.mkdir()
        report["refill_s"] = measure_seconds(self.start_first_node)
        report["refilled"] = self.measure_memory()
        return report | {"s3load_exit_status": self.load_report["s3load_exit_status"]}


def main() -> int:
    parser = create_parser(__doc__, time_scale=1)
    add_benchmark_options(parser)
    parser.add_argument("--objects", type=int, default=56_000)
    options = parse_options(parser)
    variant = Variant("many-objects", "", "tmpfs")
    return run_variants(options, [variant], lambda run: ManyObjectsRun(run).run_phases())


if __name__ == "__main__":
    sys.exit(main())
