"""A Barrow cluster of 12 nodes."""

import collections
import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
from pathlib import Path
from typing import Any

from processes import run_command, start_process, wait_for_exit, wait_until
from profiles import NODE_COUNT
from server_cluster import Cluster, Launcher

REPORTED_METRIC_PREFIXES = (
    "published_objects_total",
    "disk_exclusions_total",
    "disk_fsync_group",
    "hints_",
    "write_deferred",
    "write_dropped",
    "write_skipped",
    "write_hedged",
    "read_hedges",
    "shards_rebuilt",
    "complete_rebuilt",
    "backfill_rebuilt",
)


class BarrowCluster(Cluster):
    def __init__(self, launcher: Launcher) -> None:
        options, variant = launcher.options, launcher.disk_set.variant
        self.binary, self.directory = options.server_binary, launcher.disk_set.cluster_directory
        settings = list(variant.settings)
        if launcher.permits:
            settings.append(f"admission.permits={launcher.permits}")
        command = [self.binary, "cluster", "up", "--dir", self.directory, "--nodes", NODE_COUNT]
        command += ["--disks-per-node", 1, "--base-port", options.base_port]
        command += [f"--set={setting}" for setting in settings]
        if variant.spares_per_node:
            command += ["--spares-per-node", variant.spares_per_node]
        command += ["--tls"] if variant.uses_tls else []
        manifest_path = self.directory / "cluster.json"
        manifest_path.unlink(missing_ok=True)
        process = launcher.start_server(command)
        launcher.stack.callback(wait_for_exit, process, timeout_s=10)
        launcher.stack.callback(process.terminate)
        manifest: dict[str, Any] = {}

        def load_manifest() -> bool:
            with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):
                manifest.update(json.loads(manifest_path.read_text()))
            return bool(manifest)

        wait_until(load_manifest, "cluster.json", [process])
        super().__init__(
            [node["endpoint"].partition("://")[2] for node in manifest["nodes"]],
            [node["pid"] for node in manifest["nodes"]],
            manifest["access_key"],
            manifest["secret_key"],
            self.directory / "tls" / "ca.crt" if variant.uses_tls else None,
        )
        self.launcher, self.nodes = launcher, manifest["nodes"]

    def select_only_gateway(self, cpus: str) -> None:
        """Restart the first node with one worker thread on each of `cpus`, as the only endpoint."""
        host, _, port = self.addresses[0].rpartition(":")

        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex((host, int(port))) == 0

        os.kill(self.pids[0], signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{self.pids[0]}").exists(), "the node's exit", [])
        command = [word for word in self.nodes[0]["command"] if "--worker-threads" not in word]
        output = {"stdout": self.launcher.log_file, "stderr": self.launcher.log_file}
        process = start_process(self.launcher.stack, cpus, command, **output)
        wait_until(is_listening, "the gateway's port", [process])
        status = [self.binary, "admin", "status", "--config", self.directory / "cluster.toml"]
        wait_until(lambda: subprocess.call(status, stdout=subprocess.DEVNULL) == 0, "health", [])
        self.addresses, self.pids[0] = self.addresses[:1], process.pid

    def run_admin(self, *arguments: str, check: bool = True) -> str:
        config_path = self.directory / "cluster.toml"
        return run_command(self.binary, "admin", *arguments, "--config", config_path, check=check)

    def inject_disk_fault(self, *options: str) -> None:
        """Apply `options` of `barrow fault set` to every disk."""
        command = [self.binary, "fault", "set", "--disk", "all", *options]
        run_command(*command, "--config", self.directory / "cluster.toml")

    def read_metrics(self) -> dict[str, float]:
        """Return the counters of REPORTED_METRIC_PREFIXES. Needs a cluster without TLS."""
        totals: dict[str, float] = collections.defaultdict(float)
        for address in self.addresses:
            with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
                connection.request("GET", "/_barrow/metrics")
                lines = connection.getresponse().read().decode().splitlines()
            for line in lines:
                name, _, value = line.removeprefix("barrow_").replace('"', "").rpartition(" ")
                if name.startswith(REPORTED_METRIC_PREFIXES):
                    totals[name] += float(value)
        return totals
