"""Samples of a node's metrics, memory and CPU time."""

import itertools
import json
import os
import re
import ssl
import statistics
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

from experiments import Site

SCRAPE_TIMEOUT_S = 2
# Indexes into /proc/PID/stat, counted from the field after the command name.
USER_TIME, SYSTEM_TIME, THREAD_COUNT, RESIDENT_PAGES = 11, 12, 17, 21

# Indexes into the first line of /proc/stat, and into the counters of a line of /proc/net/dev.
IDLE_TIME, IO_WAIT_TIME, STEAL_TIME = 3, 4, 7
RECEIVED_BYTES, SENT_BYTES = 0, 8
# The labels that a sample keeps. It sums over the others, such as `disk` and `set`.
KEPT_LABEL = re.compile(r'\b(?:holders|operation|method|reason|cause|status)="([^"]*)"')

Sample = dict[str, float]


def read_process_usage(pid: int) -> Sample:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_ticks = int(fields[USER_TIME]) + int(fields[SYSTEM_TIME])
    return {
        "process_cpu_seconds_total": cpu_ticks / os.sysconf("SC_CLK_TCK"),
        "process_resident_mb": int(fields[RESIDENT_PAGES]) * os.sysconf("SC_PAGE_SIZE") / 1e6,
        "process_threads": int(fields[THREAD_COUNT]),
        "process_descriptors": len(os.listdir(f"/proc/{pid}/fd")),
    }


def read_host_usage() -> Sample:
    """Return the host's CPU time, and the bytes of its busiest interface other than loopback."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1 : STEAL_TIME + 2]]
    seconds = [count / os.sysconf("SC_CLK_TCK") for count in ticks]
    lines = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    interfaces = [counters.split() for name, counters in lines if name.strip() != "lo"]
    return {
        "host_cpu_seconds_total": sum(seconds),
        "host_idle_seconds_total": seconds[IDLE_TIME] + seconds[IO_WAIT_TIME],
        "host_steal_seconds_total": seconds[STEAL_TIME],
        "host_received_bytes_total": max((int(it[RECEIVED_BYTES]) for it in interfaces), default=0),
        "host_sent_bytes_total": max((int(it[SENT_BYTES]) for it in interfaces), default=0),
    }


def scrape_metrics(site: Site, node: dict[str, Any]) -> Sample:
    """Return each counter and gauge of `node`, summed over most of its labels."""
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}),
        urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=site.ca_path)),
    )
    url = site.format_url(node, "_barrow/metrics")
    with opener.open(url, timeout=SCRAPE_TIMEOUT_S) as reply:
        lines = reply.read().decode().splitlines()
    totals: Sample = defaultdict(float)
    for line in lines:
        series, _, value = line.rpartition(" ")
        name = series.partition("{")[0]
        if name.startswith("barrow_") and not name.endswith("_bucket"):
            totals[" ".join([name, *KEPT_LABEL.findall(series)])] += float(value)
        if name == "barrow_disk_backlog_bytes":
            totals["disks_with_backlog"] += float(value) > 0
    return totals


def append_sample(path: Path, site: Site, node: dict[str, Any], pid: int) -> None:
    sample = {"time": time.time()} | read_process_usage(pid) | read_host_usage()
    sample |= scrape_metrics(site, node)
    with path.open("a") as file:
        print(json.dumps(sample), file=file)


def summarize_node(samples: list[Sample]) -> Sample:
    """Return the rate per second of each counter, and the mean and maximum of each gauge."""
    first, last = samples[0], samples[-1]
    summary = {}
    for name in last.keys() - {"time"}:
        if name.split()[0].endswith(("_total", "_sum", "_count")):
            # A counter that falls was reset by a restart.
            steps = itertools.pairwise(sample.get(name, 0) for sample in samples)
            increase = sum(new - old if new >= old else new for old, new in steps)
            summary[f"{name}/s"] = increase / (last["time"] - first["time"])
        else:
            values = [sample.get(name, 0) for sample in samples]
            summary[f"{name} (mean)"] = statistics.mean(values)
            summary[f"{name} (max)"] = max(values)
    return summary


def print_samples(paths: list[Path], start_time: float, end_time: float) -> None:
    summaries = []
    for path in paths:
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        samples = [sample for sample in samples if start_time <= sample["time"] <= end_time]
        if len(samples) > 1:
            summaries.append(summarize_node(samples))
    print(f"{f'Over {len(summaries)} nodes':<72}{'min':>14}{'mean':>14}{'max':>14}")
    for name in sorted(set().union(*summaries)):
        values = [summary.get(name, 0) for summary in summaries]
        if any(values):
            columns = (min(values), statistics.mean(values), max(values))
            print(f"{name:<72}" + "".join(f"{value:>14.5g}" for value in columns))
