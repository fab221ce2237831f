"""The loads and faults of a scaled-down site, and the options that every host shares."""

import argparse
import dataclasses
import subprocess
import time
import tomllib
from pathlib import Path
from typing import Any

BUCKET = "masters"
UPLOAD_KEY = "render"
SET_SIZE = 12
# The counts of clients and readers scale with the cluster's disks, from those of this site.
SITE_DISK_COUNT = 48 * SET_SIZE
SITE_READER_COUNT = 96
DATA_SHARD_FRACTION = 8 / 12
KIB = 1 << 10
FULL_PART_SIZE = 64 << 20
DEFAULT_S3_PORT = 9000
# Seconds before the load at which the hosts read the layout, the faults begin, and the readers'
# objects are uploaded. Placement would remember the rate of an upload before the caps.
PLAN_LEAD_S, FAULT_LEAD_S, READER_LEAD_S = 24, 21, 17


@dataclasses.dataclass(frozen=True)
class Faults:
    """What is wrong during the load. The default is a healthy site."""

    # The fraction of all shard writes that are 3 s late.
    straggle_rate: float = 0
    slow_disk_count: int = 0
    dead_disk_count: int = 0
    # Sets in which the slow disk changes every 20 to 30 s.
    moving_fault_count: int = 0
    # Sets in which a random disk stalls for 1 to 5 s, at a random time in every 20 s.
    stalling_fault_count: int = 0
    # Disks with a fault that `barrow bench sweep` draws.
    random_disk_count: int = 0
    # Sets at a tenth of their speed.
    slow_set_count: int = 0
    has_lost_node: bool = False
    has_starved_node: bool = False
    # When a node restarts with empty disks.
    replacement_second: int | None = None
    # From when the nodes restart in turn, as in the runbook.
    restart_second: int | None = None


@dataclasses.dataclass(frozen=True)
class Experiment:
    parts_per_master: str
    # When the caps are lifted and the verification starts. All uploads must have ended by then.
    release_second: int
    # None lets each client upload one master.
    duration_seconds: int | None = None
    warmup_seconds: int = 0
    clients_per_set: float = 400 / 48
    part_size: int = 4096 * KIB
    # The parts in flight then take 14 s to write, as at full size.
    disk_bytes_per_s: int = 5_000_000
    # The clients get these in turn, scaled like `part_size`. Without any, their links are unlimited.
    link_gbits_per_s: tuple[int, ...] = ()
    has_readers: bool = True
    # One command caps all disks. A node that restarts then has no cap.
    has_shared_cap: bool = False
    faults: Faults = Faults()

    def list_link_speeds(self) -> list[int]:
        """Return the scaled bytes per second of the clients' links."""
        scale = self.part_size / FULL_PART_SIZE
        return [round(gbits * 1e9 / 8 * scale) for gbits in self.link_gbits_per_s]

    def compute_roofline(self, disk_count: int) -> float:
        """Return the bytes per second that healthy disks allow."""
        return disk_count * self.disk_bytes_per_s * DATA_SHARD_FRACTION


DEGRADED = Faults(straggle_rate=0.03, slow_disk_count=12, dead_disk_count=6, has_lost_node=True)
RANDOM = Faults(random_disk_count=30, slow_set_count=2, has_lost_node=True, has_starved_node=True)
# 2,000 clients on 174 sets. Parts and disks are a 64th of 64 MiB and of the peak's 78 MB/s.
DENSE = Experiment(
    "16-160",
    260,
    clients_per_set=2000 / 174,
    part_size=1024 * KIB,
    disk_bytes_per_s=1_220_000,
    link_gbits_per_s=(1, 10, 10, 25, 100),
    faults=Faults(
        straggle_rate=0.03,
        slow_disk_count=20,
        dead_disk_count=10,
        moving_fault_count=20,
        has_lost_node=True,
    ),
)
# A generation of masters takes 60 s.
DENSE_STEADY = dataclasses.replace(
    DENSE, parts_per_master="24-72", release_second=220, duration_seconds=170, warmup_seconds=70
)
EXPERIMENTS = {
    "healthy": Experiment("24-72", 135, duration_seconds=105, warmup_seconds=45),
    # A generation of masters takes 42 s.
    "steady": Experiment(
        "24-72",
        315,
        duration_seconds=280,
        warmup_seconds=210,
        faults=dataclasses.replace(DEGRADED, replacement_second=190),
    ),
    "wave": Experiment("16-160", 185, faults=dataclasses.replace(DEGRADED, replacement_second=20)),
    "random": Experiment("24-72", 210, duration_seconds=160, warmup_seconds=60, faults=RANDOM),
    # The operator adds nodes, restarts them or cuts their power meanwhile.
    "operations": Experiment("16-48", 370, duration_seconds=285, disk_bytes_per_s=1_500_000),
    "dense-wave": DENSE,
    "dense-steady": DENSE_STEADY,
    "dense-lasting": dataclasses.replace(
        DENSE_STEADY, faults=dataclasses.replace(DENSE.faults, moving_fault_count=0)
    ),
    # Half the bytes of `dense-steady`, so that the disks last twice as long.
    "dense-restart": dataclasses.replace(
        DENSE,
        parts_per_master="48-144",
        release_second=400,
        duration_seconds=350,
        warmup_seconds=60,
        part_size=512 * KIB,
        disk_bytes_per_s=610_000,
        faults=Faults(stalling_fault_count=174, restart_second=50),
    ),
    # The operator destroys a node, cuts off a rack and cuts the power meanwhile.
    "dense-operations": dataclasses.replace(
        DENSE,
        parts_per_master="24-72",
        release_second=390,
        duration_seconds=330,
        part_size=256 * KIB,
        disk_bytes_per_s=200_000,
        faults=Faults(),
    ),
    # Light enough for five nodes on one machine.
    "scaling": Experiment(
        "16-96",
        135,
        duration_seconds=100,
        warmup_seconds=40,
        part_size=128 * KIB,
        disk_bytes_per_s=100_000,
        has_readers=False,
        has_shared_cap=True,
    ),
}


class Site:
    """A cluster file, and the build that runs it."""

    def __init__(self, config_path: Path, binary: str) -> None:
        self.config_path = config_path
        self.binary = binary
        config = tomllib.loads(config_path.read_text())
        self.nodes: list[dict[str, Any]] = config["nodes"]
        self.admin_key_id: str = config["access_keys"][0]["id"]
        self.disk_count = sum(len(node["disks"]) for node in self.nodes)
        self.ca_path = config_path.parent / "tls/ca.crt" if "tls" in config else None

    def format_url(self, node: dict[str, Any], path: str) -> str:
        scheme = "https" if self.ca_path else "http"
        return f"{scheme}://{node['host']}:{node.get('s3_port', DEFAULT_S3_PORT)}/{path}"

    def build_command(self, *arguments: str) -> list[str]:
        return [self.binary, *arguments, f"--config={self.config_path}"]

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            self.build_command(*arguments), check=False, capture_output=True, text=True
        )


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def list_disks(node: dict[str, Any]) -> list[str]:
    """Return the ids of the disks and spares of `node`."""
    counts = {"disk": len(node["disks"]), "spare": len(node.get("spares", []))}
    return [f"{node['name']}/{kind}{index}" for kind in counts for index in range(counts[kind])]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    parser.add_argument("experiment", choices=EXPERIMENTS)
    parser.add_argument("--config", type=Path, required=True, help="the file from prepare.py")
    parser.add_argument("--start", type=int, required=True, help="Unix time of the load's start")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--binary", default="barrow", help="runs the load and draws the faults")
    parser.add_argument("--server-binary", help="another build for the nodes, to compare with")
    return parser
