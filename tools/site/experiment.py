#!/usr/bin/env python3
"""Apply the disk faults and the load of a scaled-down site to a running cluster."""

import argparse
import dataclasses
import datetime
import os
import random
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The full-size site. Counts of clients and faulty disks scale with the cluster's disks.
SITE_DISK_COUNT = 48 * 12
SITE_CLIENT_COUNT = 400
SITE_READER_COUNT = 96
SITE_SLOW_DISK_COUNT = 12
SITE_DEAD_DISK_COUNT = 6
# A disk takes 78 MB/s at peak, and a slow one 1 MB/s.
SLOW_DISK_RATIO = 78
DATA_SHARD_FRACTION = 8 / 12
# Range reads as a fraction of the ingest roofline.
READ_FRACTION = 0.02
KIB = 1 << 10


@dataclasses.dataclass(frozen=True)
class Profile:
    part_size: int
    parts_per_master: str
    disk_bytes_per_s: int


PROFILES = {
    "long-masters": Profile(512 * KIB, "300-3000", 2_000_000),
    "large-parts": Profile(4096 * KIB, "16-96", 3_000_000),
    # Clients change sets often, so the imbalance between sets has time to develop.
    "short-masters": Profile(1024 * KIB, "16-48", 2_000_000),
    # Light enough for four nodes on one machine.
    "scaling": Profile(128 * KIB, "16-96", 100_000),
}


def list_disks(config_path: Path) -> list[str]:
    nodes = tomllib.loads(config_path.read_text())["nodes"]
    return [f"{node['name']}/disk{index}" for node in nodes for index in range(len(node["disks"]))]


def set_fault(options: argparse.Namespace, disk: str, fault: str) -> None:
    command = [options.binary, "fault", "set", "--config", options.config, "--disk", disk]
    subprocess.run([*command, *fault.split()], check=True, stdout=subprocess.DEVNULL)
    print(disk, fault)


def cap_disks(options: argparse.Namespace, profile: Profile) -> None:
    set_fault(options, "all", f"--bandwidth {profile.disk_bytes_per_s}")
    roofline = len(list_disks(options.config)) * profile.disk_bytes_per_s * DATA_SHARD_FRACTION
    print(f"The disk roofline is {roofline / 1e6:.1f} MB/s.")


def degrade_disks(options: argparse.Namespace, profile: Profile) -> None:
    set_fault(options, "all", "--straggle-rate 0.03 --straggle-delay 3s")
    disks = list_disks(options.config)
    scale = len(disks) / SITE_DISK_COUNT
    slow_fault = f"--bandwidth {profile.disk_bytes_per_s // SLOW_DISK_RATIO}"
    faults = [slow_fault] * round(scale * SITE_SLOW_DISK_COUNT)
    faults += ["--error-rate 1"] * round(scale * SITE_DEAD_DISK_COUNT)
    faulty_disks = random.Random(options.seed).sample(disks, len(faults))
    with ThreadPoolExecutor() as executor:
        pairs = zip(faulty_disks, faults, strict=True)
        calls = [executor.submit(set_fault, options, disk, fault) for disk, fault in pairs]
    if failure_count := sum(call.exception() is not None for call in calls):
        raise SystemExit(f"{failure_count} of {len(calls)} disk faults were not applied")


def run_load(options: argparse.Namespace, profile: Profile) -> None:
    share = len(list_disks(options.config)) / SITE_DISK_COUNT / options.machines
    start_time = datetime.datetime.fromtimestamp(options.start, datetime.UTC)
    arguments = {
        "config": options.config,
        "start-at": f"{start_time:%Y-%m-%dT%H:%M:%SZ}",
        "clients": round(share * SITE_CLIENT_COUNT),
        "part-size": profile.part_size,
        "parts": profile.parts_per_master,
    }
    if options.reads:
        site_roofline = SITE_DISK_COUNT * profile.disk_bytes_per_s * DATA_SHARD_FRACTION
        interval_s = SITE_READER_COUNT * profile.part_size / (READ_FRACTION * site_roofline)
        arguments["readers"] = round(share * SITE_READER_COUNT)
        arguments["range-size"] = profile.part_size
        arguments["read-interval"] = f"{interval_s * 1000:.0f}ms"
    overrides = options.bench_arguments
    defaults = [
        f"--{key}={value}" for key, value in arguments.items() if f"--{key}" not in overrides
    ]
    os.execvp(options.binary, [options.binary, "bench", *defaults, *overrides])


def main() -> None:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--profile", choices=PROFILES, required=True)
    common.add_argument("--config", type=Path, required=True, help="the cluster file")
    common.add_argument("--binary", default="barrow")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    cap = commands.add_parser("cap", parents=[common], help="limit the bandwidth of every disk")
    cap.set_defaults(function=cap_disks)

    degrade = commands.add_parser("degrade", parents=[common], help="add stragglers and bad disks")
    degrade.add_argument("--seed", type=int, default=1, help="selects the slow and dead disks")
    degrade.set_defaults(function=degrade_disks)

    load = commands.add_parser("load", parents=[common], help="run one machine's share of the load")
    load.add_argument("--machines", type=int, required=True, help="count of client machines")
    load.add_argument("--start", type=int, required=True, help="Unix time, the same on all")
    load.add_argument("--reads", action="store_true", help="add skewed range reads")
    load.add_argument(
        "bench_arguments", nargs="*", help="further options of barrow bench, after --"
    )
    load.set_defaults(function=run_load)

    options = parser.parse_args()
    options.function(options, PROFILES[options.profile])


if __name__ == "__main__":
    main()
