#!/usr/bin/env python3
"""Run, impair and sample the nodes of one storage host until interrupted."""

import argparse
import contextlib
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from experiments import (
    EXPERIMENTS,
    FAULT_LEAD_S,
    PLAN_LEAD_S,
    Site,
    create_parser,
    list_disks,
    sleep_until,
)
from faults import FaultPlan
from samples import append_sample, scrape_metrics

SAMPLE_INTERVAL_S = 5
POLL_INTERVAL_S = 0.25
RESTART_POLL_INTERVAL_S = 2
REQUEST_COUNTER = "barrow_s3_requests_total"
# A starved node runs and pauses in turn for these times.
STARVED_RUN_S, STARVED_PAUSE_S = 0.01, 0.09


class Node:
    """A process that is restarted when it exits, as systemd does."""

    def __init__(self, site: Site, config: dict[str, Any], options: argparse.Namespace) -> None:
        self.site, self.config, self.options = site, config, options
        self.name: str = config["name"]
        if not options.keep_data:
            self.empty_disks()
        self.start_process()

    def empty_disks(self) -> None:
        for disk in self.config["disks"] + self.config.get("spares", []):
            path = Path(self.site.config_path.parent, disk)
            path.mkdir(parents=True, exist_ok=True)
            for entry in path.iterdir():
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def start_process(self) -> None:
        with self.get_output_path("log").open("a") as log:
            command = self.site.build_command("server", f"--node={self.name}")
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        self.get_output_path("pid").write_text(str(self.process.pid))
        self.applied_options: dict[str, list[str]] = {}

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def get_output_path(self, extension: str) -> Path:
        return Path(self.options.output_directory, f"{self.name}.{extension}")

    def get_second(self) -> float:
        return float(time.time() - self.options.start)

    def apply_fault(self, plan: FaultPlan, disk: str) -> None:
        """Bring `disk` to its planned state. After a failure, the next call tries again."""
        expected = plan.list_options(disk, self.get_second())
        if self.applied_options.get(disk) != expected:
            result = self.site.run_command("fault", "set", f"--disk={disk}", *expected)
            print(f"{self.get_second():.1f} s", disk, *expected, result.stderr.strip(), flush=True)
            if result.returncode == 0:
                self.applied_options[disk] = expected

    def starve_process(self, end_second: int) -> None:
        while self.get_second() < end_second:
            self.process.send_signal(signal.SIGSTOP)
            time.sleep(STARVED_PAUSE_S)
            self.process.send_signal(signal.SIGCONT)
            time.sleep(STARVED_RUN_S)

    def wait_for_restart(self, node: dict[str, Any]) -> None:
        """Return when a counter of `node` falls, which only its restart causes."""
        last_count = 0.0
        while True:
            time.sleep(RESTART_POLL_INTERVAL_S)
            with contextlib.suppress(OSError):
                sample = scrape_metrics(self.site, node)
                count = sum(sample[name] for name in sample if name.startswith(REQUEST_COUNTER))
                if count < last_count:
                    return
                last_count = count

    def restart_in_turn(self, start_second: int) -> None:
        """Run this node's step of the runbook's loop, after the previous node has run its own."""
        sleep_until(self.options.start + start_second)
        arguments = ["admin", "can-stop", self.name, "--wait=1h"]
        if index := self.site.nodes.index(self.config):
            self.wait_for_restart(self.site.nodes[index - 1])
            arguments.append(f"--after={self.site.nodes[index - 1]['name']}")
        print(f"{self.get_second():.1f} s", *arguments, flush=True)
        result = self.site.run_command(*arguments)
        print(f"{self.get_second():.1f} s can-stop:", result.stdout, result.stderr, flush=True)
        if result.returncode == 0:
            self.process.terminate()

    def record_samples(self) -> None:
        while True:
            time.sleep(SAMPLE_INTERVAL_S)
            # A node that is down has no sample.
            with contextlib.suppress(OSError):
                path = self.get_output_path("jsonl")
                append_sample(path, self.site, self.config, self.process.pid)

    def follow_plan(self, plan: FaultPlan) -> None:
        if self.name == plan.lost_node:
            return self.kill_process()
        if self.name == plan.starved_node:
            start_thread(self.starve_process, plan.experiment.release_second)
        if plan.experiment.faults.restart_second is not None:
            start_thread(self.restart_in_turn, plan.experiment.faults.restart_second)
        start_thread(self.record_samples)
        # One command for each of 5,760 disks would overload the hosts.
        if plan.experiment.has_shared_cap:
            disks = ["all"] if self.config == self.site.nodes[0] else []
        else:
            disks = list_disks(self.config)
        is_replaced = self.name == plan.replaced_node
        replacement_second = plan.experiment.faults.replacement_second if is_replaced else None
        with ThreadPoolExecutor() as executor:
            while not self.options.is_stopping:
                if replacement_second is not None and self.get_second() >= replacement_second:
                    replacement_second = None
                    self.kill_process()
                    self.empty_disks()
                if self.process.poll() is not None:
                    print(f"{self.get_second():.1f} s", self.name, "starts", flush=True)
                    self.start_process()
                list(executor.map(lambda disk: self.apply_fault(plan, disk), disks))
                time.sleep(POLL_INTERVAL_S)


def start_thread(function: Any, *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--host", required=True, help="this host's name in the cluster file")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults")
    parser.add_argument("--keep-data", action="store_true", help="do not erase the disks first")
    parser.set_defaults(is_stopping=False)
    options = parser.parse_args()
    site = Site(options.config, options.server_binary or options.binary)
    configs = [node for node in site.nodes if node["host"] == options.host]
    if not configs:
        sys.exit(f"{options.config} has no node with host = {options.host!r}")
    options.output_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    nodes = [Node(site, config, options) for config in configs]
    threads = []
    try:
        sleep_until(options.start - PLAN_LEAD_S)
        plan = FaultPlan(EXPERIMENTS[options.experiment], site, options.seed, options.binary)
        sleep_until(options.start - FAULT_LEAD_S)
        threads = [start_thread(node.follow_plan, plan) for node in nodes]
        signal.pause()
    except KeyboardInterrupt:
        pass
    finally:
        options.is_stopping = True
        for thread in threads:
            thread.join()
        for node in nodes:
            node.kill_process()


if __name__ == "__main__":
    main()
