"""Runs s3load, one phase at a time."""

import argparse
import contextlib
import json
import shlex
import subprocess
import threading
import time

from processes import start_process
from reports import Report
from server_cluster import Cluster
from usage import MIN_AVAILABLE_MEMORY_FRACTION, is_memory_low


class Load:
    """An s3load process. It waits before its phases "ingest", "read" and "verify"."""

    def __init__(
        self,
        stack: contextlib.ExitStack,
        options: argparse.Namespace,
        cluster: Cluster,
        arguments: str,
    ) -> None:
        command = [options.binary_directory / "s3load", "--endpoints", ",".join(cluster.addresses)]
        command += [f"--access-key={cluster.access_key}", f"--secret-key={cluster.secret_key}"]
        if cluster.ca_certificate:
            command += ["--ca-certificate", cluster.ca_certificate]
        command += ["--sync-phases", *shlex.split(arguments)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = start_process(stack, options.load_cpus, command, **pipes)
        self.has_low_memory = False
        threading.Thread(target=self.monitor_memory, daemon=True).start()

    def monitor_memory(self) -> None:
        """Kill s3load before the machine runs out of memory."""
        while self.process.poll() is None:
            if is_memory_low():
                self.has_low_memory = True
                self.process.kill()
            time.sleep(0.1)

    def read_line(self) -> str:
        assert self.process.stdout
        if line := self.process.stdout.readline():
            return line.strip()
        if self.has_low_memory:
            fraction = MIN_AVAILABLE_MEMORY_FRACTION
            raise MemoryError(f"MemAvailable fell below {fraction:.0%} of MemTotal")
        raise RuntimeError(f"s3load exited with status {self.process.wait()} and no report")

    def wait_for_phase(self, name: str) -> None:
        """Wait until s3load is ready to start phase `name`."""
        if (line := self.read_line()) != f"phase {name}":
            raise RuntimeError(f"s3load printed {line!r} instead of 'phase {name}'")

    def start_phase(self) -> None:
        print(file=self.process.stdin, flush=True)

    def read_report(self) -> Report:
        """Wait for the end of the last phase."""
        return {**json.loads(self.read_line()), "s3load_exit_status": self.process.wait()}
