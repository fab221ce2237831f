"""What the rig knows of a running system under test."""

import argparse
import contextlib
import dataclasses
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TextIO

from disk_sets import DiskSet
from hdd import HardDisk
from processes import Process, start_process


@dataclasses.dataclass
class Launcher:
    """Starts the server processes of one cluster, which `stack` stops."""

    stack: contextlib.ExitStack
    options: argparse.Namespace
    disk_set: DiskSet
    log_file: TextIO
    # Permits per node; 0 selects the system's default admission.
    permits: int = 0

    def start_server(
        self, command: Sequence[object], environment: Mapping[str, str] | None = None
    ) -> Process:
        output = {"stdout": self.log_file, "stderr": self.log_file}
        cpus = self.options.server_cpus
        return start_process(self.stack, cpus, command, env=environment, **output)


@dataclasses.dataclass
class Cluster:
    # Each is HOST:PORT.
    addresses: list[str]
    pids: list[int]
    access_key: str
    secret_key: str
    ca_certificate: Path | None = None

    def adopt_disk(self, index: int, disk: HardDisk) -> None:
        """Start to use `disk`, which has replaced disk `index`. Barrow does that by itself."""

    def read_metrics(self) -> dict[str, float]:
        """Return the system's own counters, summed over its nodes."""
        return {}
