#!/usr/bin/env python3
"""Time the AWS CLI on 12 modelled hard disks: a sequence of frames, and one master of the same size.

It needs `aws` in PATH, and prints one JSON line per run. The files contain zeros.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from harness import Run, add_benchmark_options, run_variants
from options import create_parser, parse_options
from profiles import Variant
from reports import Report

FRAME_SIZE = 12_000_000
BUCKET_URL = "s3://frames"


def run_aws(run: Run, *arguments: str | Path) -> float:
    """Run `aws s3` with its default settings, and return the seconds that it took."""
    environment = os.environ | {
        "AWS_ACCESS_KEY_ID": run.cluster.access_key,
        "AWS_SECRET_ACCESS_KEY": run.cluster.secret_key,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
    }
    command = ["taskset", "-c", run.options.load_cpus, "aws"]
    command += [f"--endpoint-url=http://{run.cluster.addresses[0]}", "s3", *map(str, arguments)]
    start_time = time.monotonic()
    subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - start_time


def create_file(path: Path, size: int) -> None:
    with path.open("wb") as file:
        file.truncate(size)


def measure_run(run: Run) -> Report:
    frame_directory, master_path = run.disk_set.root / "frames", run.disk_set.root / "master"
    total_size = run.options.frames * FRAME_SIZE
    frame_directory.mkdir()
    for index in range(run.options.frames):
        create_file(frame_directory / f"{index:07}.dpx", FRAME_SIZE)
    create_file(master_path, total_size)
    # This command is all start-up time, which the rates omit.
    start_up_s = run_aws(run, "mb", BUCKET_URL)
    run.hard_disks.apply_faults(is_throttled=True)
    master_s = run_aws(run, "cp", master_path, BUCKET_URL) - start_up_s
    frames_s = run_aws(run, "cp", "--recursive", frame_directory, BUCKET_URL) - start_up_s
    return {
        "master_mb_s": round(total_size / master_s / 1e6, 1),
        "frames_mb_s": round(total_size / frames_s / 1e6, 1),
        "frames_over_master": round(master_s / frames_s, 3),
        "s3load_exit_status": 0,
    }


def main() -> int:
    parser = create_parser(__doc__, time_scale=2)
    add_benchmark_options(parser)
    parser.add_argument("--frames", type=int, default=100, help="frames of 12 MB")
    options = parse_options(parser)
    return run_variants(options, [Variant("frames", "", "hddsim", FRAME_SIZE)], measure_run)


if __name__ == "__main__":
    sys.exit(main())
