#!/usr/bin/env python3
"""Measure the drain of a modelled hard disk to a spare, and print one JSON line per run.

Clients first fill the set at saturation. They then stop, offer the peak load or go on, while
`barrow admin drain --wait` runs. Durations in options are wall-clock seconds.
"""

import argparse
import concurrent.futures
import dataclasses
import math
import sys
import time
from pathlib import Path

from barrow_cluster import BarrowCluster
from disk_sets import REPLACED_DISK_INDEX, SLOW_FACTOR
from disk_time import DiskMeter, measure_window
from harness import Run, add_benchmark_options, run_variants
from hdd import HardDisk
from options import create_parser, parse_options
from profiles import DATA_SHARD_COUNT
from refill import MEASURED_FRACTION, POLL_INTERVAL_S, list_shard_names
from reports import Report, compute_ratio, compute_slope
from steady import INGEST_MARGIN_S, LOAD, PEAK_DISK_BYTES_PER_S, SteadyRun, define_variant

# From the end of the warm-up until the backlog of the saturated disks has gone.
SETTLING_TIME_S = 18
VARIANTS = {
    name: dataclasses.replace(variant, spares_per_node=1)
    for name, variant in map(define_variant, ("idle", "slow", "at-peak", "saturated"))
}


class DrainRun(SteadyRun):
    """The phases of one run."""

    def __init__(self, run: Run) -> None:
        self.has_load = run.variant.name in ("at-peak", "saturated")
        super().__init__(run)
        self.source = self.disk_set.disks[REPLACED_DISK_INDEX]
        mount_point = self.source.mount_point.with_name("spare0")
        mount_point.mkdir(exist_ok=True)
        stack, root = self.disk_set.stack, self.disk_set.root
        self.target = HardDisk(stack, self.options, root / "spare", mount_point)
        self.target.create_file_system()
        self.disk_set.disks.append(self.target)

    def build_load_arguments(self) -> str:
        options = self.options
        load_s = SETTLING_TIME_S + options.baseline + options.window + INGEST_MARGIN_S
        arguments = f"{LOAD} --progress {self.progress_path} --read-window 0.001 --sparse"
        arguments += f" --deadline {options.warm_up + load_s * self.has_load}"
        if self.run.variant.name == "at-peak":
            rate = PEAK_DISK_BYTES_PER_S * DATA_SHARD_COUNT // options.time_scale
            arguments += f" --rate-limit {rate} --rate-limit-delay {options.warm_up}"
        # The deadline aborts the open uploads, so short masters keep most of the data.
        return f"{arguments} --verify-deadline {options.verify_timeout} --parts 16-32"

    def start_drain(
        self, executor: concurrent.futures.Executor
    ) -> concurrent.futures.Future[float]:
        """Return a future of the time at which the command exits."""
        cluster = self.run.cluster
        assert isinstance(cluster, BarrowCluster)

        def run_command() -> float:
            cluster.run_admin("drain", f"node{REPLACED_DISK_INDEX}/disk0", "--wait")
            return time.monotonic()

        return executor.submit(run_command)

    def measure_copy(self, names: set[str], command: concurrent.futures.Future[float]) -> Report:
        """Measure from the first shard, until the window ends or most of `names` have arrived."""
        deadline, meter = math.inf, None
        points: list[tuple[float, int]] = []
        while time.monotonic() < deadline and not command.done():
            if count := len(list_shard_names(self.target)):
                meter = meter or DiskMeter(self.run)
                deadline = min(deadline, time.monotonic() + self.options.window)
                points.append((time.monotonic(), count))
            if not self.has_load and count > len(names) * MEASURED_FRACTION:
                break
            time.sleep(POLL_INTERVAL_S)
        if not meter:
            raise RuntimeError(f"the spare got no shard: {command.exception()}")
        window = meter.finish_window()
        shard_mb = self.run.variant.shard_size / 1e6 * self.options.time_scale
        source, target = (window.summarize_disks([disk]) for disk in (self.source, self.target))
        self.disk_summaries += [(source, [self.source], window), (target, [self.target], window)]
        return {
            "drain_mb_s": round(compute_slope(points) * shard_mb, 1),
            **self.summarize_rate("ingest_share", "acknowledged_bytes", window),
            "source_disk": source,
            "target_disk": target,
            **window.summarize_set(),
        }

    def run_phases(self) -> Report:
        options, load, report = self.options, self.load, dict[str, object]()
        load.wait_for_phase("ingest")
        self.disk_set.apply_faults(is_throttled=True)
        load.start_phase()
        if self.has_load:
            window = measure_window(self.run, options.warm_up + SETTLING_TIME_S, options.baseline)
            report |= self.summarize_rate("baseline_share", "acknowledged_bytes", window)
        else:
            load.wait_for_phase("read")
            self.prepare_cold_phase()
        names = list_shard_names(self.source)
        if self.run.variant.name == "slow":
            self.source.set_faults({"slow_factor": SLOW_FACTOR})
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            start_time, end_time = time.monotonic(), self.start_drain(executor)
            report |= self.measure_copy(names, end_time)
            if self.has_load:
                load.wait_for_phase("read")
            report["command_s"] = round(end_time.result() - start_time, 1)
        report["shard_mb"] = round(len(names) * self.run.variant.shard_size / 1e6)
        report["rebuilt_count"] = self.run.cluster.read_metrics().get("shards_rebuilt_total", 0)
        load.start_phase()
        load.wait_for_phase("verify")
        report |= self.verify_masters()
        if options.trace:
            self.add_causes()
        return report


def measure_run(run: Run) -> Report:
    report = DrainRun(run).run_phases()
    if "baseline_share" in report:
        report["kept_ingest"] = compute_ratio(report["ingest_share"], report["baseline_share"])
    names = (
        "drain_mb_s",
        "kept_ingest",
        "command_s",
        "shard_mb",
        "rebuilt_count",
        "masters_failed",
    )
    figures = (f"{name}={report[name]}" for name in names if name in report)
    print(run.variant.name, *figures, file=sys.stderr)
    return report


def parse_drain_options() -> argparse.Namespace:
    parser = create_parser(__doc__, time_scale=2)
    add_benchmark_options(parser)
    add_option = parser.add_argument
    add_option("--variant", nargs="+", default=["idle"], choices=VARIANTS)
    add_option("--warm-up", type=float, default=25, help="ingest time that fills the disks")
    add_option("--baseline", type=float, default=20, help="measured ingest time before the drain")
    add_option("--window", type=float, default=30, help="the longest measured time of the drain")
    add_option("--verify-timeout", type=float, default=600, help="later masters are unverified")
    add_option("--trace", action="store_true", help="attribute the time of the disks to causes")
    add_option("--timeline-directory", type=Path, help="with --trace, gets the two disks' accesses")
    options = parse_options(parser)
    if options.system != "barrow":
        parser.error(f"a drain needs --system barrow, got {options.system}")
    return options


def main() -> int:
    options = parse_drain_options()
    return run_variants(options, [VARIANTS[name] for name in options.variant], measure_run)


if __name__ == "__main__":
    sys.exit(main())
