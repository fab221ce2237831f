"""The command-line options that several programs of the rig have."""

import argparse
import os
import resource
import subprocess
from pathlib import Path

import hdd
from processes import exit_on_termination_signals

RIG_DIRECTORY = Path(__file__).resolve().parent


def create_parser(description: str | None, time_scale: int) -> argparse.ArgumentParser:
    """Return a parser with the common options. `time_scale` is the default of --time-scale."""
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))))
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=description, formatter_class=formatter)
    add_option = parser.add_argument_group("machine").add_argument
    add_option("--server-cpus", default=cpus, help="taskset list")
    add_option("--load-cpus", default=cpus, help="taskset list for s3load and the disk models")
    add_option("--base-port", type=int, default=12000)
    add_option("--tmpfs-directory", default="/dev/shm")
    add_option("--binary-directory", type=Path, help="use prebuilt binaries of the rig")
    add_option = parser.add_argument_group("hddsim disks").add_argument
    add_option("--time-scale", type=int, default=time_scale, help="slowdown of each disk")
    add_option("--interface", choices=("sata", "sas"), default="sata", help="FLUSH blocks on SATA")
    add_option("--file-system", choices=hdd.MKFS_COMMANDS, default="xfs")
    add_option("--xfs-log", choices=("hdd", "tmpfs"), default="hdd", help="its device")
    add_option("--mount-option", action="append", default=[], help="may be repeated")
    add_option("--min-seek-ms", type=int, default=0, help="lower bound of each seek")
    add_option("--read-ahead-kb", type=int, default=128, help="of each block device")
    add_option(
        "--io-cgroup",
        type=Path,
        default="/sys/fs/cgroup/blkio",
        help="with --interface sas, the parent of the rig's cgroup; /sys/fs/cgroup on cgroup v2",
    )
    parser.set_defaults(trace=False)
    return parser


def parse_options(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Parse the command line, build the rig, and prepare this process to run a cluster."""
    options = parser.parse_args()
    if options.xfs_log == "tmpfs" and (options.file_system != "xfs" or options.trace):
        parser.error("--xfs-log tmpfs needs --file-system xfs, and excludes --trace")
    options.binary_directory = options.binary_directory or build_binaries()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    # A Ceph OSD aborts when its disk fails.
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    exit_on_termination_signals()
    if options.interface == "sas":
        hdd.join_io_cgroup(options.io_cgroup)
    return options


def build_binaries() -> Path:
    """Build the workspace and return the directory that contains its binaries."""
    # RIG_DIRECTORY may be read-only.
    default_directory = Path.home() / ".cache" / "barrow-rig"
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", default_directory)).resolve()
    command = ["cargo", "build", "--quiet", "--release", "--locked"]
    subprocess.run([*command, "--target-dir", target_directory], cwd=RIG_DIRECTORY, check=True)
    return target_directory / "release"
