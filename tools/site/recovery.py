#!/usr/bin/env python3
"""Run `dense-operations` on one machine, and keep its load on until the repair has finished.

A node is destroyed and spares take over, a rack is paused, and then all nodes are killed. The backlog
is counted from the shard files. Exits with 1 unless it falls to 0 within twice the limit, and status
estimates the remaining time within a factor of 2.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from backlog import Backlog, BacklogCounter
from experiments import (
    DATA_SHARD_FRACTION,
    EXPERIMENTS,
    FULL_PART_SIZE,
    SET_SIZE,
    Site,
    sleep_until,
)
from prepare import SCALED_SETTINGS, SETTINGS
from samples import Sample, read_process_usage, scrape_metrics

EXPERIMENT = EXPERIMENTS["dense-operations"]
DENSE_NODE_DISK_COUNT = 58
SAMPLE_INTERVAL_S = 10
STARTUP_TIMEOUT_S = 120
# The seconds of the faults at the dense site.
DESTRUCTION_SECOND, CUT_SECOND, RETURN_SECOND, POWER_LOSS_SECOND = 33, 143, 213, 268
SPARE_DELAY_S, POWER_LOSS_S = 30, 5
TOLERATED_FACTOR = 2
# Status has no rate at first, and the last seconds are below the resolution of the samples.
ESTIMATE_MARGIN_S = 30
RATE_COLUMNS = {
    "rebuilt": "barrow_shards_rebuilt_total",
    "backfill": "barrow_backfill_rebuilt_shards_total",
    "complete": "barrow_complete_rebuilt_shards_total",
    "hinted": "barrow_hints_created_total",
    "delivered": "barrow_hints_delivered_total",
    "hedges": "barrow_read_hedges_total",
    "cores": "process_cpu_seconds_total",
}


def remove_workers(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if name != "workers"}


class LocalSite(Site):
    """12 racks on this machine, each with a loopback address of its own."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        binary = options.server_binary or options.binary
        divisor = FULL_PART_SIZE // options.part_size
        sizes = {name: size // divisor for name, size in SCALED_SETTINGS.items()}
        # A set has as much memory for hints as at the site, but each node has room for its parts.
        budget = sizes["write.straggler_budget"] * options.disks_per_node // DENSE_NODE_DISK_COUNT
        sizes["write.straggler_budget"] = max(budget, 4 * options.part_size)
        settings = SETTINGS + [f"{name}={size}B" for name, size in sizes.items()]
        # Spares replace a single silent node, so its pause must then be shorter than their delay.
        pause_s = RETURN_SECOND - CUT_SECOND if options.nodes_per_rack == 1 else 0
        spare_delay_s = max(SPARE_DELAY_S, pause_s + SAMPLE_INTERVAL_S)
        settings += [f"repair.spare_delay={spare_delay_s}s", *options.set]
        command = [binary, "cluster", "init", f"--dir={directory}", "--no-tls"]
        command += [f"--hosts=127.0.0.{{1..{SET_SIZE}}}", "--hosts-per-rack=1"]
        command += [f"--nodes-per-host={options.nodes_per_rack}", "--spares={node}/spare"]
        command += [f"--disks={{node}}/disk{{1..{options.disks_per_node}}}"]
        subprocess.run([*command, *(f"--set={it}" for it in settings)], check=True)
        super().__init__(directory / "cluster.toml", binary)
        self.options = options
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.paused_names: set[str] = set()
        self.disk_paths = {
            f"{node['name']}/{kind}{index}": directory / path
            for node in self.nodes
            for kind in ("disk", "spare")
            for index, path in enumerate(node[f"{kind}s"])
        }
        for path in self.disk_paths.values():
            path.mkdir(parents=True)

    def wait_for_command(self, *arguments: str) -> None:
        deadline = time.monotonic() + STARTUP_TIMEOUT_S
        while (result := self.run_command(*arguments)).returncode != 0:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{arguments} fails after {STARTUP_TIMEOUT_S} s: {result}")
            time.sleep(0.05)

    def start_node(self, node: dict[str, Any]) -> None:
        # The racks have the same ports, so each node listens only on its own address.
        config_path = self.config_path.with_name(f"{node['name']}.toml")
        config_path.write_text(self.config_path.read_text().replace("0.0.0.0", node["host"]))
        command = [self.binary, "server", f"--config={config_path}", f"--node={node['name']}"]
        environment = os.environ | {"TOKIO_WORKER_THREADS": "2"}
        with (self.options.output_directory / f"{node['name']}.log").open("a") as log:
            self.processes[node["name"]] = subprocess.Popen(
                command, stdout=log, stderr=log, env=environment
            )

    def cap_disks(self, disk: str, bytes_per_s: int) -> None:
        self.wait_for_command("fault", "set", f"--disk={disk}", f"--bandwidth={bytes_per_s}")

    def kill_nodes(self, names: Iterable[str]) -> None:
        processes = [self.processes.pop(name) for name in list(names)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def cut_power(self) -> None:
        nodes = [node for node in self.nodes if node["name"] in self.processes]
        self.kill_nodes(self.processes)
        time.sleep(POWER_LOSS_S)
        # A node starts without caps. Only one rack does so at a time, and a rebuild needs 8 others.
        for rack in sorted({node["rack"] for node in nodes}):
            rack_nodes = [node for node in nodes if node["rack"] == rack]
            for node in rack_nodes:
                self.start_node(node)
            for node in rack_nodes:
                self.cap_disks(f"{node['name']}/disk0", self.options.disk_bytes_per_s)
            self.cap_disks("all", self.options.disk_bytes_per_s)

    def pause_nodes(self, names: set[str]) -> None:
        """Resume the other paused nodes."""
        for name in self.paused_names - names:
            self.processes[name].send_signal(signal.SIGCONT)
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
        self.paused_names = names

    def scrape_nodes(self) -> dict[str, Sample]:
        """Return the samples of the nodes that answer."""
        samples = {}

        def scrape_node(node: dict[str, Any]) -> None:
            process = self.processes.get(node["name"])
            if process and node["name"] not in self.paused_names:
                with contextlib.suppress(OSError):
                    usage = read_process_usage(process.pid)
                    samples[node["name"]] = scrape_metrics(self, node) | usage

        with ThreadPoolExecutor() as executor:
            list(executor.map(scrape_node, self.nodes))
        return samples

    def fetch_status(self) -> dict[str, Any]:
        """Omit the workers, which are most of it. The result is empty if no node answers."""
        output = self.run_command("admin", "status", "--json").stdout or "{}"
        return dict(json.loads(output, object_hook=remove_workers))


@dataclasses.dataclass
class Row:
    second: float
    backlog: Backlog
    # The share of the roofline.
    goodput: float
    # The increase of each counter per second, summed over the nodes.
    rates: dict[str, float]
    status: dict[str, Any]

    def get_repair_field(self, name: str) -> Any:
        return self.status.get("repair", {}).get(name)


class Sampler:
    def __init__(self, site: LocalSite, start_time: float) -> None:
        self.site, self.start_time, self.second = site, start_time, 0.0
        self.counter = BacklogCounter(site.disk_paths)
        self.samples = site.scrape_nodes()
        columns = ["second", "missing", "open", "limit_s", "goodput", *RATE_COLUMNS]
        print(*(f"{name:>9}" for name in [*columns, "status_mb", "status_s"]))

    def record_row(self) -> Row:
        status, options = self.site.fetch_status(), self.site.options
        self.counter.record_members(it["disks"] for it in status.get("sets", []))
        previous_second, self.second = self.second, time.time() - self.start_time
        increases: Sample = defaultdict(float)
        for node, sample in self.site.scrape_nodes().items():
            for name, value in sample.items():
                # A counter that falls was reset by a restart.
                previous = self.samples.get(node, {}).get(name, 0)
                increases[name] += value - previous if value >= previous else value
            self.samples[node] = sample
        rates = {name: it / (self.second - previous_second) for name, it in increases.items()}
        roofline = self.site.disk_count * options.disk_bytes_per_s * DATA_SHARD_FRACTION
        goodput = rates.get("barrow_s3_stored_bytes_total", 0) / roofline
        row = Row(self.second, self.counter.count_backlog(), goodput, rates, status)

        cells = [f"{row.second:.0f}", row.backlog.shard_count, row.backlog.open_shard_count]
        cells.append(f"{row.backlog.compute_limit_s(options):.0f}")
        cells.append(f"{goodput:.0%}")
        cells += [f"{rates.get(name, 0):.2f}" for name in RATE_COLUMNS.values()]
        cells.append(f"{(row.get_repair_field('pending_bytes') or 0) / 1e6:.1f}")
        cells.append(row.get_repair_field("remaining_seconds"))
        print(*(f"{cell!s:>9}" for cell in cells), flush=True)
        with (options.output_directory / "samples.jsonl").open("a") as file:
            print(json.dumps(dataclasses.asdict(row)), file=file)
        return row


def apply_faults(site: LocalSite, start_time: float, lost_name: str, rack_names: set[str]) -> None:
    sleep_until(start_time + DESTRUCTION_SECOND)
    site.kill_nodes([lost_name])
    shutil.rmtree(site.config_path.parent / lost_name)
    sleep_until(start_time + CUT_SECOND)
    site.pause_nodes(rack_names)
    sleep_until(start_time + RETURN_SECOND)
    site.pause_nodes(set())
    sleep_until(start_time + POWER_LOSS_SECOND)
    site.cut_power()


def start_load(site: LocalSite, excluded_names: set[str]) -> subprocess.Popen[bytes]:
    """The clients avoid `excluded_names`, as they would behind a load balancer."""
    options = site.options
    nodes = [node for node in site.nodes if node["name"] not in excluded_names]
    values = {
        "config": site.config_path,
        "endpoints": ",".join(site.format_url(node, "") for node in nodes),
        "clients": round(site.disk_count / SET_SIZE * EXPERIMENT.clients_per_set),
        "part-size": options.part_size,
        "parts": options.parts,
        "duration": f"{2 * options.timeout_s}s",
        "warmup": "0s",
        "max-attempts": 20,
    }
    arguments = [f"--{name}={value}" for name, value in values.items()]
    return subprocess.Popen([options.binary, "bench", "--keep", *arguments])


def report_recovery(rows: list[Row], options: argparse.Namespace) -> bool:
    """Print the result of `rows`, which follow the last fault. Return whether it meets the targets."""
    first, last = rows[0], rows[-1]
    limit_s, elapsed_s = first.backlog.compute_limit_s(options), last.second - first.second
    if last.backlog.shard_count:
        print(f"{last.backlog.shard_count} shards are missing after {elapsed_s:.0f} s.")
        return False
    print(f"The repair of {first.backlog.shard_count} shards took {elapsed_s:.0f} s.", end=" ")
    print(f"The limit is {limit_s:.0f} s.")
    print(f"Goodput was {statistics.mean(row.goodput for row in rows[1:] or rows):.0%} meanwhile.")
    ratios = sorted(
        (row.get_repair_field("remaining_seconds") or 0) / (last.second - row.second)
        for row in rows
        if first.second + ESTIMATE_MARGIN_S <= row.second <= last.second - ESTIMATE_MARGIN_S
    )
    miss_count = sum(not 1 / TOLERATED_FACTOR <= ratio <= TOLERATED_FACTOR for ratio in ratios)
    if ratios:
        print(f"Status estimated {ratios[0]:.2f} to {ratios[-1]:.2f} times the remaining time,")
        print(f"and {miss_count} of {len(ratios)} estimates missed a factor of {TOLERATED_FACTOR}.")
    return elapsed_s <= TOLERATED_FACTOR * limit_s and miss_count == 0


def run_experiment(site: LocalSite, stack: contextlib.ExitStack) -> bool:
    options = site.options
    stack.callback(site.kill_nodes, site.processes)
    for node in site.nodes:
        site.start_node(node)
    site.wait_for_command("cluster", "format")
    site.wait_for_command("admin", "status")
    site.cap_disks("all", options.disk_bytes_per_s)
    lost_name = site.nodes[-1]["name"]
    rack_names = {node["name"] for node in site.nodes if node["rack"] == f"rack{SET_SIZE // 2}"}
    load = start_load(site, rack_names | {lost_name})
    stack.callback(load.kill)
    sampler = Sampler(site, time.time())
    arguments = (site, sampler.start_time, lost_name, rack_names)
    errors: list[threading.ExceptHookArgs] = []
    threading.excepthook = errors.append
    faults = threading.Thread(target=apply_faults, args=arguments, daemon=True)
    faults.start()

    rows: list[Row] = []
    while sampler.second < options.timeout_s and (not rows or rows[-1].backlog.shard_count):
        if load.poll() is not None:
            raise RuntimeError(f"barrow bench exited with status {load.returncode}")
        sleep_until(sampler.start_time + sampler.second + SAMPLE_INTERVAL_S)
        have_faults_ended = not faults.is_alive()
        if errors:
            raise RuntimeError("a fault could not be applied") from errors[0].exc_value
        row = sampler.record_row()
        rows += [row] if have_faults_ended else []
    meets_targets = report_recovery(rows, options)
    # It completes its masters, verifies all of them, and prints its report.
    load.send_signal(signal.SIGINT)
    site.wait_for_command("fault", "clear", "--disk=all")
    load.wait()
    return meets_targets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", default="barrow", help="runs the load")
    parser.add_argument("--server-binary", help="another build for the nodes, to compare with")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--dir", help="for the disks, which need about 2 GB for each set")
    parser.add_argument("--nodes-per-rack", type=int, default=3)
    parser.add_argument("--disks-per-node", type=int, default=1)
    parser.add_argument("--part-size", type=int, default=EXPERIMENT.part_size)
    parser.add_argument("--parts", default=EXPERIMENT.parts_per_master, help="of each master")
    parser.add_argument("--disk-bytes-per-s", type=int, default=EXPERIMENT.disk_bytes_per_s)
    parser.add_argument("--timeout-s", type=int, default=1500, help="ends the load in any case")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        meets_targets = run_experiment(LocalSite(options, directory), stack)
    sys.exit(not meets_targets)


if __name__ == "__main__":
    main()
