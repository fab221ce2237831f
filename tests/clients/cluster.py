"""Runs `barrow cluster up` for the duration of a test."""

import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from urllib.parse import urlsplit

import boto3

REGION = "us-east-1"
TIMEOUT_SECONDS = 180
DEFAULT_BINARY = Path(__file__).parents[2] / "target/debug/barrow"


@dataclass(frozen=True)
class Cluster:
    """The first node of a running cluster, and its admin key."""

    endpoint: str
    access_key: str
    secret_key: str
    ca_certificate: str | None
    description: dict[str, Any]
    """The content of `cluster.json`."""

    @property
    def address(self) -> str:
        return urlsplit(self.endpoint).netloc

    def create_client(self, **options: Any) -> Any:
        session = boto3.Session(self.access_key, self.secret_key, region_name=REGION)
        return session.client(
            "s3", endpoint_url=self.endpoint, verify=self.ca_certificate, **options
        )

    def open_connection(self) -> HTTPConnection:
        if self.ca_certificate is None:
            return HTTPConnection(self.address, timeout=TIMEOUT_SECONDS)
        context = ssl.create_default_context(cafile=self.ca_certificate)
        return HTTPSConnection(self.address, timeout=TIMEOUT_SECONDS, context=context)

    def send_request(self, method: str, url: str, **options: Any) -> tuple[int, bytes]:
        """Sends a request without signing it, and returns the status and the body."""
        connection = self.open_connection()
        connection.request(method, url.removeprefix(self.endpoint), **options)
        response = connection.getresponse()
        body = response.read()
        connection.close()
        return response.status, body

    def run_admin(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = [get_binary(), "admin", *arguments, "--config", self.description["config"]]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
        )

    def create_key(self, key_id: str, *options: str) -> "Cluster":
        """Returns this node with a new key."""
        reply = json.loads(self.run_admin("create-key", key_id, "--json", *options).stdout)
        return replace(self, access_key=key_id, secret_key=reply["secret"])

    def read_status(self) -> dict[str, Any]:
        return json.loads(self.run_admin("status", "--json").stdout)

    def add_settings(self, settings: list[str]) -> None:
        """Reloads the nodes with `settings`, each `KEY=TEXT` in a section that is still absent."""
        path = Path(self.description["config"])
        lines = [f'{key} = "{text}"\n' for key, text in (it.split("=", 1) for it in settings)]
        path.write_text("".join(lines) + path.read_text())
        nodes = [replace(self, endpoint=node["endpoint"]) for node in self.description["nodes"]]
        for node in self.description["nodes"]:
            os.kill(node["pid"], signal.SIGHUP)
        wait_until(lambda: all(node.has_reloaded() for node in nodes))

    def has_reloaded(self) -> bool:
        return b"barrow_config_reload_failed 0" in self.send_request("GET", "/_barrow/metrics")[1]

    @contextmanager
    def restart_all_nodes(self, erased_disks: Sequence[str] = ()) -> Iterator[None]:
        """Kills every node, and runs it again until the end of the block."""
        nodes = self.description["nodes"]
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not any(Path(f"/proc/{node['pid']}").exists() for node in nodes))
        for disk in erased_disks:
            directory = Path(self.description["config"]).parent / disk
            shutil.rmtree(directory)
            directory.mkdir()
        with ExitStack() as stack:
            for node in nodes:
                stack.callback(stack.enter_context(subprocess.Popen(node["command"])).kill)
            wait_until(lambda: bool(erased_disks) or self.run_admin("status").returncode == 0)
            yield

    def sum_metric(self, name: str) -> float:
        text = self.send_request("GET", "/_barrow/metrics")[1].decode()
        return sum(map(float, re.findall(rf"^{name}\b.* (\S+)$", text, re.MULTILINE)))


def get_binary() -> str:
    return os.environ.get("BARROW_BIN", str(DEFAULT_BINARY))


@contextmanager
def run_cluster(
    scheme: str,
    *settings: str,
    node_count: int = 3,
    disks_per_node: int | None = None,
    spares_per_node: int = 0,
) -> Iterator[Cluster]:
    with TemporaryDirectory(prefix="barrow-clients-") as directory:
        command = [get_binary(), "cluster", "up"]
        command += [f"--dir={directory}", f"--base-port={find_base_port(2 * node_count)}"]
        command += [f"--nodes={node_count}"]
        command += [f"--disks-per-node={disks_per_node}"] if disks_per_node else []
        command += [f"--spares-per-node={spares_per_node}"] if spares_per_node else []
        command += [f"--set={setting}" for setting in settings]
        command += ["--tls"] if scheme == "https" else []
        with subprocess.Popen(command) as process:
            try:
                path = Path(directory, "cluster.json")
                wait_until(lambda: path.exists() or process.poll() is not None)
                description = json.loads(path.read_text())
                yield Cluster(
                    description["nodes"][0]["endpoint"],
                    description["access_key"],
                    description["secret_key"],
                    description.get("ca_certificate"),
                    description,
                )
            finally:
                process.terminate()


def find_base_port(port_count: int) -> int:
    """Each process of a parallel run has its own range, because the ports are bound only later."""
    range_size = 11_000 // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    while True:
        base_port = 20_000 + worker_index * range_size + random.randrange(range_size - port_count)
        try:
            for port in range(base_port, base_port + port_count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return base_port


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timed out after {TIMEOUT_SECONDS} s"
        time.sleep(0.02)
