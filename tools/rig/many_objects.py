#!/usr/bin/env python3
"""Store many sharded objects on one set, and time the work that could grow with their number.

In the phase `outage`, one node is down while half of them are written.
The disks are directories on tmpfs. Each object takes 36 inodes and 150 KB of memory there, so
560,000 need 85 GB and a tmpfs with nr_inodes=0.
It needs boto3, and prints each result as it comes and one JSON line per run.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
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
BUCKETS = ("first-half", "second-half")
STATUS_INTERVAL_S = 1
OPTIONAL_PHASES = ("outage", "listing", "restart", "refill", "drain")
HEALTH_COMMANDS = {"status": "status", "at_risk": "at-risk", "can_stop": "can-stop node1"}
OBJECT_PATH = f"{BUCKETS[0]}/seed1/client0/object0"
LISTING_COMMANDS = {
    "usage": "usage",
    "usage_of_prefix": f"usage {BUCKETS[0]}/seed",
    "list": f"list {BUCKETS[0]}",
    "uploads": "uploads",
    "inspect": f"inspect {OBJECT_PATH}",
    "verify": f"verify {OBJECT_PATH}",
    "list_keys": "list-keys",
    "export_buckets": "export-buckets",
    "repair": "repair --wait",
}


def count_watches(pid: int) -> int:
    count = 0
    for path in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += path.read_text().count("inotify wd:")
    return count


class ManyObjectsRun:
    def __init__(self, run: Run) -> None:
        assert isinstance(run.cluster, BarrowCluster)
        self.run, self.cluster = run, run.cluster
        self.report: Report = {"s3load_exit_status": 0}
        self.objects_per_client = run.options.objects // CLIENT_COUNT // len(BUCKETS)
        self.restarted_process: Process | None = None
        self.slowest_status_s = 0.0

    def record_result(self, name: str, value: object) -> None:
        self.report[name] = value
        print(f"{name}={value}", end=" ", file=sys.stderr, flush=True)

    @contextlib.contextmanager
    def measure_seconds(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.record_result(f"{name}_s", round(time.monotonic() - start_time, 2))

    def store_objects(self, bucket: str) -> None:
        arguments = f"--clients {CLIENT_COUNT} --object-size {OBJECT_SIZE} --deadline 3600"
        arguments += f" --bucket {bucket} --objects-per-client {self.objects_per_client}"
        load = self.run.start_load(f"{arguments} --read-window 1 --verify-deadline 3")
        load.wait_for_phase("ingest")
        with self.measure_seconds(f"store_{bucket.replace('-', '_')}"):
            load.start_phase()
            load.wait_for_phase("read")
        load.start_phase()
        load.wait_for_phase("verify")
        load.start_phase()
        self.report["s3load_exit_status"] |= load.read_report()["s3load_exit_status"]

    def check_health(self) -> bool:
        start_time = time.monotonic()
        output = self.cluster.run_admin("status", check=False)
        self.slowest_status_s = max(self.slowest_status_s, time.monotonic() - start_time)
        return output.startswith("Health   healthy")

    def wait_until_healthy(self) -> None:
        while not self.check_health():
            time.sleep(STATUS_INTERVAL_S)

    def time_commands(self, commands: dict[str, str], prefix: str = "") -> None:
        for name, command in commands.items():
            with self.measure_seconds(prefix + name):
                self.cluster.run_admin(*command.split(), check=name not in HEALTH_COMMANDS)

    def list_objects(self) -> None:
        paginator = create_client(self.cluster, 1, 1).get_paginator("list_objects_v2")
        expected_count = self.objects_per_client * CLIENT_COUNT
        for bucket in BUCKETS:
            count = sum(page["KeyCount"] for page in paginator.paginate(Bucket=bucket))
            assert count == expected_count, f"{bucket} lists {count} of {expected_count} objects"

    def kill_first_node(self) -> None:
        os.kill(self.cluster.pids[0], signal.SIGKILL)
        if self.restarted_process:
            self.restarted_process.wait()
        # Its ports and the lock on its disk are free only once all of its threads have exited.
        while Path(f"/proc/{self.cluster.pids[0]}").exists():
            time.sleep(0.1)

    def start_first_node(self, phase: str) -> None:
        """Start the node, and record the time until the set is healthy as that of `phase`."""
        config_path = self.cluster.directory / "cluster.toml"
        command = [self.cluster.binary, "server", "--config", config_path, "--node", "node0"]
        cpus = self.run.options.server_cpus
        with self.measure_seconds(phase):
            process = start_process(self.run.stack, cpus, command, stderr=subprocess.DEVNULL)
            self.restarted_process, self.cluster.pids[0] = process, process.pid
            self.wait_until_healthy()
        self.record_result(f"{phase}_rss_mb", read_peak_rss_mb(self.cluster.pids[:2]))

    def run_outage(self) -> None:
        self.kill_first_node()
        first_address = self.cluster.addresses.pop(0)
        self.store_objects(BUCKETS[1])
        self.time_commands(HEALTH_COMMANDS, "outage_")
        self.cluster.addresses.insert(0, first_address)
        self.start_first_node("return")

    def run_phases(self) -> Report:
        phases = self.run.options.phases
        self.store_objects(BUCKETS[0])
        self.wait_until_healthy()
        if "outage" in phases:
            self.run_outage()
        else:
            self.store_objects(BUCKETS[1])
        self.time_commands(HEALTH_COMMANDS)
        if "listing" in phases:
            with self.measure_seconds("listing"):
                self.list_objects()
            self.time_commands(LISTING_COMMANDS)
        self.record_result("watches", count_watches(self.cluster.pids[1]))
        if "restart" in phases:
            self.kill_first_node()
            self.start_first_node("restart")
        if "refill" in phases:
            self.kill_first_node()
            shutil.rmtree(self.run.disk_set.mount_points[0])
            self.run.disk_set.mount_points[0].mkdir()
            self.start_first_node("refill")
        if "drain" in phases:
            with self.measure_seconds("drain"):
                self.cluster.run_admin("drain", "node0/disk0", "--wait")
            self.record_result("drain_rss_mb", read_peak_rss_mb(self.cluster.pids[:2]))
        self.record_result("slowest_status_s", round(self.slowest_status_s, 2))
        print(file=sys.stderr)
        return self.report


def main() -> int:
    parser = create_parser(__doc__, time_scale=1)
    add_benchmark_options(parser)
    parser.add_argument("--objects", type=int, default=56_000)
    parser.add_argument("--phases", nargs="*", default=OPTIONAL_PHASES, choices=OPTIONAL_PHASES)
    options = parse_options(parser)
    variant = Variant("many-objects", "", "tmpfs", spares_per_node=int("drain" in options.phases))
    return run_variants(options, [variant], lambda run: ManyObjectsRun(run).run_phases())


if __name__ == "__main__":
    sys.exit(main())
