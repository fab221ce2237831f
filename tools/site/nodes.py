#!/usr/bin/env python3
"""Start and measure the nodes of one storage host, and summarize the samples of all hosts."""

import argparse
import contextlib
import itertools
import json
import os
import signal
import statistics
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

DEFAULT_S3_PORT = 9000
SAMPLE_INTERVAL_S = 10
SCRAPE_TIMEOUT_S = 2
# Indexes into /proc/PID/stat, counted from the field after the command name.
USER_TIME, SYSTEM_TIME, THREAD_COUNT, RESIDENT_PAGES = 11, 12, 17, 21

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


def scrape_metrics(port: int) -> Sample:
    """Return each counter and gauge of the local node on `port`, summed over its labels."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}/_barrow/metrics", timeout=SCRAPE_TIMEOUT_S) as reply:
        lines = reply.read().decode().splitlines()
    totals: Sample = defaultdict(float)
    for line in lines:
        series, _, value = line.rpartition(" ")
        name = series.partition("{")[0]
        if name.startswith("barrow_") and not name.endswith("_bucket"):
            totals[name] += float(value)
    return totals


def start_node(stack: contextlib.ExitStack, options: argparse.Namespace, name: str) -> int:
    """Start a node that `stack` kills on exit, and return its pid."""
    log = stack.enter_context((options.output_directory / f"{name}.log").open("a"))
    command = [options.binary, "server", "--config", options.config, "--node", name]
    process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
    stack.callback(process.kill)
    return process.pid


def append_sample(output_directory: Path, node: dict[str, Any], pid: int) -> None:
    port = node.get("s3_port", DEFAULT_S3_PORT)
    try:
        sample = {"time": time.time()} | read_process_usage(pid) | scrape_metrics(port)
    except OSError as error:
        print(f"no sample of {node['name']}: {error}", file=sys.stderr)
        return
    with (output_directory / f"{node['name']}.jsonl").open("a") as file:
        print(json.dumps(sample), file=file)


def run_nodes(options: argparse.Namespace) -> None:
    config = tomllib.loads(options.config.read_text())
    nodes = [node for node in config["nodes"] if node["host"] == options.host]
    if not nodes:
        sys.exit(f"{options.config} has no node with host = {options.host!r}")
    options.output_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as stack:
        for node in nodes:
            for disk in node["disks"]:
                Path(options.config.parent, disk).mkdir(parents=True, exist_ok=True)
        pids = [start_node(stack, options, node["name"]) for node in nodes]
        while True:
            time.sleep(SAMPLE_INTERVAL_S)
            for node, pid in zip(nodes, pids, strict=True):
                append_sample(options.output_directory, node, pid)


def summarize_node(samples: list[Sample]) -> Sample:
    """Return the rate per second of each counter and the maximum of each gauge."""
    first, last = samples[0], samples[-1]
    summary = {}
    for name in last.keys() - {"time"}:
        if name.endswith(("_total", "_sum", "_count")):
            # A counter that falls was reset by a restart.
            steps = itertools.pairwise(sample.get(name, 0) for sample in samples)
            increase = sum(new - old if new >= old else new for old, new in steps)
            summary[f"{name}/s"] = increase / (last["time"] - first["time"])
        else:
            summary[name] = max(sample.get(name, 0) for sample in samples)
    return summary


def summarize_samples(options: argparse.Namespace) -> None:
    summaries = []
    for path in options.paths:
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        samples = [sample for sample in samples if options.start <= sample["time"] <= options.end]
        if len(samples) > 1:
            summaries.append(summarize_node(samples))
    if not summaries:
        sys.exit(f"no node has 2 samples between --start {options.start} and --end {options.end}")
    print(f"{f'Over {len(summaries)} nodes':<48}{'min':>14}{'mean':>14}{'max':>14}")
    for name in sorted(set().union(*summaries)):
        values = [summary.get(name, 0) for summary in summaries]
        if any(values):
            columns = (min(values), statistics.mean(values), max(values))
            print(f"{name:<48}" + "".join(f"{value:>14.5g}" for value in columns))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    run = commands.add_parser("run", help="run and sample this host's nodes until interrupted")
    run.add_argument("--config", type=Path, required=True, help="cluster file, without TLS")
    run.add_argument("--host", required=True, help="this host's name in the cluster file")
    run.add_argument("--output-directory", type=Path, required=True, help="for logs and samples")
    run.add_argument("--binary", default="barrow")
    run.set_defaults(function=run_nodes)

    summarize = commands.add_parser("summarize", help="print rates and peaks per node")
    summarize.add_argument("--start", type=float, required=True, help="Unix time")
    summarize.add_argument("--end", type=float, required=True, help="Unix time")
    summarize.add_argument("paths", type=Path, nargs="+", metavar="NODE.jsonl")
    summarize.set_defaults(function=summarize_samples)

    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
