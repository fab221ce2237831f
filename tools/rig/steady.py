#!/usr/bin/env python3
"""Measure steady-state ingest on 12 modelled hard disks, and print one JSON line per run.

Clients upload masters back to back, with more parts in flight than the disks can take. Only a
window in mid-run is measured, so neither the start nor the end counts. Completed masters are then
verified. Durations in options are wall-clock seconds. One line of results goes to standard error.
"""

import argparse
import concurrent.futures
import itertools
import json
import re
import sys
import time
from pathlib import Path

from barrow_cluster import BarrowCluster
from disk_time import Window, measure_window
from harness import Run, add_benchmark_options, run_variants
from hdd import HardDisk
from media_trace import load_traces, summarize_causes
from options import create_parser, parse_options
from profiles import DATA_SHARD_COUNT, MIB, Variant
from refill import measure_refill
from reports import Report, compute_ratio, compute_slope
from usage import read_peak_rss_mb

# The start of a read or scrub phase, and of an idle refill, that is not measured.
PHASE_WARM_UP_S = 3
IDLE_REFILL_DELAY_S = 10
# Ingest continues for this long after the planned end of the window, which may start late.
INGEST_MARGIN_S = 3
EVICTION_INTERVAL_S = 3
# 30 GB/s of ingest on 576 disks.
PEAK_DISK_BYTES_PER_S = 78_125_000
STRAGGLE_FAULT = ("--straggle-rate", "0.03", "--straggle-delay", "3s")
LOAD = "--clients 8 --parts 32-96 --masters-per-client 100 --stagger --max-attempts 3 --readers 8"
LOAD_FIELD_PATTERN = re.compile(r"^masters_|_ms$|_count$|^(attempts_per_part|errors|probes|s3load)")


def define_variant(
    name: str, load_arguments: str = "", faults: tuple[str, ...] = (), part_size: int = 64 * MIB
) -> tuple[str, Variant]:
    # Without this setting, Barrow would use the empty mount point during a replacement.
    settings = ("storage.require_mount_point=true",)
    return name, Variant(name, load_arguments, "hddsim", part_size, faults, settings=settings)


VARIANTS = dict(
    [
        define_variant("healthy"),
        define_variant("long", "--parts 1500 --masters-per-client 5"),
        define_variant("degraded", "--concurrent-readers 3", ("dead", "trickle")),
        define_variant("readers", "--concurrent-readers 3"),
        define_variant("moving-slow", faults=("trickle", "moving")),
        define_variant("moving-slow-long", "--parts 300-600", ("trickle", "moving")),
        define_variant("straggle", faults=("straggle",)),
        define_variant("aged", faults=("aged",)),
        # The defaults of the AWS CLI.
        define_variant("small-parts", "--parts 256-768 --parts-in-flight 10", part_size=8 * MIB),
        define_variant("deleting", "--delete-previous"),
        define_variant("probes", "--probers 4"),
        # No upload is open after the default window, as on a set that has stored masters for long.
        define_variant("at-rest", "--parts 36 --masters-per-client 2"),
        define_variant("refill"),
        define_variant("refill-at-peak"),
    ]
)


class SteadyRun:
    """The phases of one run."""

    def __init__(self, run: Run) -> None:
        self.run, self.options, self.disk_set = run, run.options, run.hard_disks
        self.replaces_disk = run.variant.name.startswith("refill")
        self.progress_path = run.disk_set.root / "progress.jsonl"
        # The summaries of disks to which --trace adds causes, with their disks and windows.
        self.disk_summaries: list[tuple[Report, list[HardDisk], Window]] = []
        self.load = run.start_load(self.build_load_arguments())

    def build_load_arguments(self) -> str:
        options = self.options
        ingest_s = options.warm_up + options.refill_delay * self.replaces_disk + options.window
        read_s = PHASE_WARM_UP_S + options.phase_window + 1 if options.cold_read else 0.001
        arguments = f"{LOAD} --progress {self.progress_path} --read-window {read_s}"
        arguments += f" --deadline {ingest_s + INGEST_MARGIN_S}"
        arguments += f" --verify-deadline {read_s + options.verify_timeout}"
        if self.run.variant.name == "refill-at-peak":
            # The warm-up runs at saturation, to leave enough shards to refill.
            rate = PEAK_DISK_BYTES_PER_S * DATA_SHARD_COUNT // options.time_scale
            arguments += f" --rate-limit {rate} --rate-limit-delay {options.warm_up}"
        return arguments if options.dense else f"{arguments} --sparse"

    def compute_share(self, counter: str, start_time: float, end_time: float) -> float | None:
        """Return the growth rate of a counter of s3load as a share of the roofline."""
        # The last line may be incomplete.
        samples = map(json.loads, self.progress_path.read_text().splitlines()[:-1])
        points = [(sample["time"], sample[counter] / 1e6) for sample in samples]
        points = [point for point in points if start_time <= point[0] <= end_time]
        return compute_ratio(compute_slope(points), self.disk_set.roofline_mb_s or 0)

    def summarize_rate(self, name: str, counter: str, window: Window) -> Report:
        """Return the share of the window as `name`, and the shares of its thirds."""
        start, end = window.start.time, window.end.time
        thirds = itertools.pairwise(start + (end - start) * index / 3 for index in range(4))
        return {
            name: self.compute_share(counter, start, end),
            f"{name}_by_third": [self.compute_share(counter, *third) for third in thirds],
        }

    def summarize_window(self, window: Window) -> Report:
        summary = window.summarize_set()
        self.disk_summaries.append((summary["disks"], self.disk_set.list_healthy_disks(), window))
        return summary

    def measure_ingest(self) -> Report:
        options = self.options
        report: Report = {}
        self.disk_set.apply_faults(is_throttled=True)
        if "straggle" in self.run.variant.faults:
            # hddsim has no files, so the nodes delay the writes themselves.
            assert isinstance(self.run.cluster, BarrowCluster)
            self.run.cluster.inject_disk_fault(*STRAGGLE_FAULT)
        self.load.start_phase()
        with self.disk_set.move_slow_disk(self.run.seed):
            if self.replaces_disk:
                time.sleep(options.warm_up)
                window, report = measure_refill(self.run, options.refill_delay, options.window)
            else:
                window = measure_window(self.run, options.warm_up, options.window)
        return {
            **self.summarize_rate("ingest_share", "acknowledged_bytes", window),
            "reader_share": self.compute_share("read_bytes", window.start.time, window.end.time),
            **report,
            **self.summarize_window(window),
        }

    def count_holders(self) -> dict[str, int]:
        """Return how many objects were published with each number of holders."""
        return {
            match[1]: round(count)
            for name, count in sorted(self.run.cluster.read_metrics().items())
            if count and (match := re.fullmatch(r"published_objects_total.*holders=(\d+).*", name))
        }

    def measure_cold_read(self) -> Report:
        self.disk_set.apply_faults(is_throttled=True)
        self.load.start_phase()
        window = measure_window(self.run, PHASE_WARM_UP_S, self.options.phase_window)
        rate = self.summarize_rate("read_share", "read_bytes", window)
        return rate | self.summarize_window(window)

    def verify_masters(self) -> Report:
        """Let s3load finish on unthrottled disks, and return the relevant fields of its report."""
        self.disk_set.apply_faults(is_throttled=False)
        self.load.start_phase()
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            future = executor.submit(self.load.read_report)
            # The masters are larger than the memory that a run should take from the machine.
            while concurrent.futures.wait([future], EVICTION_INTERVAL_S).not_done:
                self.disk_set.drop_page_caches()
        fields = future.result().items()
        return {name: value for name, value in fields if LOAD_FIELD_PATTERN.search(name)}

    def prepare_cold_phase(self) -> None:
        self.disk_set.drop_page_caches()
        self.disk_set.apply_faults(is_throttled=True)

    def measure_scrub(self) -> Report:
        assert isinstance(self.run.cluster, BarrowCluster)
        self.prepare_cold_phase()
        self.run.cluster.run_admin("scrub")
        window = measure_window(self.run, PHASE_WARM_UP_S, self.options.phase_window)
        return self.summarize_window(window)

    def measure_idle_refill(self) -> Report:
        self.prepare_cold_phase()
        window, report = measure_refill(self.run, IDLE_REFILL_DELAY_S, self.options.phase_window)
        return report | self.summarize_window(window)

    def add_causes(self) -> None:
        """Add the causes in the traces to each summary of disks, and write the timelines."""
        self.disk_set.apply_faults(is_throttled=False)
        traces = load_traces(self.disk_set.list_healthy_disks())
        for index, (summary, disks, window) in enumerate(self.disk_summaries):
            selected = [traces[disk] for disk in disks if disk in traces]
            summary["causes"] = summarize_causes(selected, window)
            if directory := self.options.timeline_directory:
                directory.mkdir(parents=True, exist_ok=True)
                accesses = selected[0].read_accesses(window)
                lines = (json.dumps(access._asdict()) + "\n" for access in accesses)
                (directory / f"window{index}.jsonl").write_text("".join(lines))

    def run_phases(self) -> Report:
        options, load = self.options, self.load
        load.wait_for_phase("ingest")
        report = {"warm_up": options.warm_up, "dense": options.dense} | self.measure_ingest()
        load.wait_for_phase("read")
        report["holders"] = self.count_holders()
        report["peak_rss_mb"] = max(read_peak_rss_mb(self.run.cluster.pids))
        self.disk_set.drop_page_caches()
        if options.cold_read:
            report["cold_read"] = self.measure_cold_read()
        else:
            load.start_phase()
        load.wait_for_phase("verify")
        report |= self.verify_masters()
        if options.scrub:
            report["scrub"] = self.measure_scrub()
        if options.idle_refill:
            report["idle_refill"] = self.measure_idle_refill()
        if options.trace:
            self.add_causes()
        block_count = sum(disk.backing_path.stat().st_blocks for disk in self.disk_set.disks)
        return report | {"tmpfs_mb": round(block_count * 512 / 1e6)}


def format_results(report: Report) -> str:
    """Return the main figures of `report` as NAME=VALUE pairs."""
    figures = {
        "ingest_share": report["ingest_share"],
        "write_transfer_share": report["disks"]["write_transfer_share"],
        "reader_share": report["reader_share"] or None,
        "refill_mb_s": report.get("refill_mb_s"),
        "cold_read_share": report.get("cold_read", {}).get("read_share"),
        "scrub_mb_s": report.get("scrub", {}).get("disks", {}).get("read_mb_s"),
        "idle_refill_mb_s": report.get("idle_refill", {}).get("refill_mb_s"),
        "holders": json.dumps(report["holders"], separators=(",", ":")).replace('"', ""),
        "masters_failed": report["masters_failed"],
        "cpu_idle_share": report["cpu_idle_share"],
    }
    return " ".join(f"{name}={value}" for name, value in figures.items() if value is not None)


def measure_run(run: Run) -> Report:
    report = SteadyRun(run).run_phases()
    print(run.variant.name, format_results(report), file=sys.stderr)
    return report


def parse_steady_options() -> argparse.Namespace:
    parser = create_parser(__doc__, time_scale=2)
    add_benchmark_options(parser)
    add_option = parser.add_argument
    add_option("--variant", nargs="+", default=["healthy"], choices=VARIANTS)
    add_option("--warm-up", type=float, default=20, help="ingest time before the window")
    add_option("--window", type=float, default=60, help="measured ingest time")
    add_option("--refill-delay", type=float, default=20, help="from a replacement to the window")
    add_option("--verify-timeout", type=float, default=600, help="later masters are unverified")
    add_option("--dense", action="store_true", help="random content; tmpfs must hold all of it")
    add_option("--cold-read", action="store_true", help="also measure reads after ingest")
    add_option("--scrub", action="store_true", help="also measure a scrub of the idle set")
    add_option("--idle-refill", action="store_true", help="also measure a refill of the idle set")
    add_option("--phase-window", type=float, default=15, help="measured time of those three")
    add_option("--trace", action="store_true", help="attribute the time of the disks to causes")
    add_option("--timeline-directory", type=Path, help="with --trace, gets one disk's accesses")
    options = parse_options(parser)
    replaces_disk = any(name.startswith("refill") for name in options.variant)
    if options.system != "barrow" and (options.scrub or replaces_disk):
        parser.error(f"--scrub and the refill variants need --system barrow, got {options.system}")
    if options.system != "barrow" and "straggle" in options.variant:
        parser.error(f"--variant straggle needs --system barrow, got {options.system}")
    if options.system == "minio" and options.idle_refill:
        parser.error("--idle-refill needs --system barrow or ceph, got minio")
    if options.idle_refill and (options.scrub or replaces_disk):
        parser.error("--idle-refill excludes --scrub and the refill variants")
    if options.trace and (options.system == "ceph" or options.file_system != "xfs"):
        parser.error("--trace needs --file-system xfs, which --system ceph does not use")
    return options


def main() -> int:
    options = parse_steady_options()
    return run_variants(options, [VARIANTS[name] for name in options.variant], measure_run)


if __name__ == "__main__":
    sys.exit(main())
