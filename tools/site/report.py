#!/usr/bin/env python3
"""Compare the recordings of all client hosts with the roofline, and summarize the nodes."""

import argparse
import json
import statistics
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from experiments import EXPERIMENTS, SITE_DISK_COUNT, Experiment
from faults import SLOW_SET_RATIO
from phases import print_phases
from samples import print_samples

MASTER_COUNT_CLASSES = [(0, 0), (1, 1), (2, 2), (3, 4), (5, 8), (9, 12), (13, 20), (21, 9999)]


def print_imbalance(masters: list[dict[str, Any]], seconds: range) -> None:
    """Show how many masters each set had in progress, and its goodput with that many."""
    master_counts: Counter[tuple[int, int]] = Counter()
    byte_counts: Counter[tuple[int, int]] = Counter()
    for master in masters:
        for second in range(round(master["start_seconds"]), round(master["end_seconds"])):
            master_counts[master["set"], second] += 1
        if master["outcome"] == "verified":
            for second, byte_count in master["acknowledged_bytes"].items():
                byte_counts[master["set"], int(second)] += byte_count

    sets = {master["set"] for master in masters}
    rates = defaultdict(list)
    for sample in ((set_index, second) for set_index in sets for second in seconds):
        limits = next(pair for pair in MASTER_COUNT_CLASSES if master_counts[sample] <= pair[1])
        rates[limits].append(byte_counts[sample] / 1e6)
    print(f"{'Masters in the set':<20}{'Share of time':>14}{'MB/s':>10}")
    for (minimum, maximum), values in sorted(rates.items()):
        share = len(values) / len(sets) / len(seconds)
        print(f"{f'{minimum} to {maximum}':<20}{share:>14.1%}{statistics.mean(values):>10.2f}")


def print_time_per_gb(masters: list[dict[str, Any]], seconds: range) -> None:
    """Show the spread over the whole masters that ended during `seconds`."""
    times = [
        (it["end_seconds"] - it["start_seconds"]) / sum(it["acknowledged_bytes"].values()) * 1e9
        for it in masters
        if it["outcome"] == "verified"
        and not it["is_truncated"]
        and int(it["end_seconds"]) in seconds
    ]
    median, p99 = statistics.median(times), statistics.quantiles(times, n=100)[-1]
    print(f"Time per GB of {len(times)} masters: p50 {median:.0f} s, p99 {p99 / median:.2f} times")


def print_goodput(report: dict[str, Any], experiment: Experiment, disk_count: int) -> None:
    # A set with up to 3 bad disks allows as much as a healthy one.
    missing_disk_count = round(12 * experiment.faults.slow_set_count * (1 - 1 / SLOW_SET_RATIO))
    roofline_mb_s = experiment.compute_roofline(disk_count - missing_disk_count) / 1e6
    goodput = (report["steady_state"] or report)["goodput_mb_s"]
    print(f"Goodput: {goodput:.0f} MB/s, {goodput / roofline_mb_s:.1%} of the roofline")
    if report["ingest_seconds"] > experiment.release_second:
        print(f"The caps were lifted before the last upload ended at {report['ingest_seconds']} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=EXPERIMENTS)
    parser.add_argument("directories", type=Path, nargs="+", help="the hosts' output directories")
    parser.add_argument("--disks", type=int, default=SITE_DISK_COUNT, help="the cluster's disks")
    parser.add_argument("--binary", default="barrow")
    options = parser.parse_args()
    experiment = EXPERIMENTS[options.experiment]
    paths = [path for directory in options.directories for path in directory.glob("client*.json")]
    if not paths:
        sys.exit("the directories contain no client*.json")

    merge = [options.binary, "bench", "merge", f"--warmup={experiment.warmup_seconds}s", *paths]
    exit_status = subprocess.run(merge, check=False).returncode
    report = json.loads(subprocess.run([*merge, "--json"], check=False, capture_output=True).stdout)
    recordings = [json.loads(path.read_text()) for path in paths]
    masters = [master for recording in recordings for master in recording["masters"]]
    end_second = experiment.duration_seconds or int(report["ingest_seconds"]) + 1
    seconds = range(experiment.warmup_seconds, end_second)
    print(f"\n{len(paths)} client hosts, from {seconds.start} s to {seconds.stop} s")
    print_goodput(report, experiment, options.disks)
    print_time_per_gb(masters, seconds)
    print_imbalance(masters, seconds)
    if experiment.duration_seconds is None:
        seconds = range(print_phases(recordings, experiment, options.disks))
    start = recordings[0]["start_time"]["secs_since_epoch"]
    sample_paths = [path for it in options.directories for path in it.glob("*.jsonl")]
    print_samples(sample_paths, start + seconds.start, start + seconds.stop)
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
