"""A `harness.Cluster` with spares, added nodes and queries of the moves."""

import argparse
import os
import re
import shutil
import subprocess
import time
import tomllib
from pathlib import Path

from harness import Cluster, compute_md5, wait_until

BASE_PORT = 23000


def parse_arguments(description, **options):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("program")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    for name, choices in options.items():
        parser.add_argument(f"--{name}", choices=choices)
    return parser.parse_args()


class SpareCluster(Cluster):
    def __init__(
        self,
        binary,
        node_count=12,
        disks_per_node=1,
        spares_per_node=1,
        spare_delay="3s",
        settings=(),
        **options,
    ):
        settings = [f'repair.spare_delay="{spare_delay}"', *settings]
        super().__init__(binary, BASE_PORT, node_count, disks_per_node, settings, **options)
        self.up_command.append(f"--spares-per-node={spares_per_node}")
        self.md5_by_key = {}

    def list_node_entries(self):
        return tomllib.loads(Path(self.config).read_text())["nodes"]

    def get_s3_port(self, index):
        return self.list_node_entries()[index]["s3_port"]

    def get_disk_path(self, disk_id):
        node_name, kind, index = re.fullmatch(r"(.*)/(disk|spare)(\d+)", disk_id).groups()
        entry = next(entry for entry in self.list_node_entries() if entry["name"] == node_name)
        return self.root / entry[kind + "s"][int(index)]

    def empty_disk(self, disk_id):
        """Puts an empty directory at the disk's path, and returns the path of the old contents."""
        path = self.get_disk_path(disk_id)
        old_path = self.directory / f"removed-{os.urandom(4).hex()}"
        path.rename(old_path)
        path.mkdir(exist_ok=True)
        return old_path

    def push_configuration(self, *indexes):
        for index in indexes:
            shutil.copy(self.config, self.root / f"node{index}.toml")

    def add_spare_nodes(self, node_count, spare_count, *options):
        """Adds and starts nodes that have only spares. The other nodes keep their files."""
        first_index = len(self.list_node_entries())
        indexes = range(first_index, first_index + node_count)
        arguments = [
            "--hosts",
            *(f"node{index}" for index in indexes),
            "--as-spares",
            *options,
            "--disks",
            *(f"spare{index}" for index in range(spare_count)),
        ]
        marker = self.root / "cluster.json"
        marker.write_text("{}")
        first_result = self.run_command("cluster", "expand", *arguments, "--timeout=0s")
        if len(self.list_node_entries()) == first_index:
            raise RuntimeError(f"cluster expand added no node: {first_result.stderr}")
        for index in indexes:
            for path in self.list_node_entries()[index]["spares"]:
                (self.root / path).mkdir(parents=True, exist_ok=True)
        self.push_configuration(*indexes)
        self.start_nodes(*indexes)
        result = self.run_command("cluster", "expand", *arguments)
        marker.unlink()
        if result.returncode:
            raise RuntimeError(f"cluster expand exited with {result.returncode}: {result.stderr}")
        return list(indexes)

    def put_objects(self, count, size, prefix="master"):
        for index in range(count):
            key, body = f"{prefix}{index}", os.urandom(size)
            reply = self.send_request(min(self.processes), "PUT", key, body=body)
            if reply.status != 200:
                raise RuntimeError(f"PUT {key} got {reply.status} {reply.code}")
            self.md5_by_key[key] = compute_md5(body)

    def list_unreadable_keys(self, node, timeout=40):
        replies = {
            key: self.send_request(node, "GET", key, port=self.get_s3_port(node), timeout=timeout)
            for key in self.md5_by_key
        }
        return [
            key
            for key, reply in replies.items()
            if reply.status != 200 or compute_md5(reply.body) != self.md5_by_key[key]
        ]

    def list_members(self, set_index=0):
        return self.get_status()["sets"][set_index]["disks"]

    def describe_problems(self):
        problems = self.get_status().get("problems", [])
        return [
            f"{problem['subject']}: {problem['condition']}: {problem['cause']} -> {problem['next_step']}"
            for problem in problems
        ]

    def fill_disks(self):
        """Gives all disks, spares included, one size, at which the members have just reached their reserve."""
        self.set_disk_fault("all", "--capacity=1GB")
        time.sleep(3)
        disks = [disk for node in self.get_status()["nodes"] for disk in node["disks"]]
        used_bytes = min(disk["total_bytes"] - disk["available_bytes"] for disk in disks)
        self.set_disk_fault("all", f"--capacity={used_bytes * 16 // 15 - 100_000}")
        wait_until(
            lambda: all(
                disk["is_full"] for node in self.get_status()["nodes"] for disk in node["disks"]
            ),
            30,
            "full disks",
            1,
        )


class RackCluster(SpareCluster):
    """Has the layout of `barrow cluster init --hosts-per-rack`, on loopback ports."""

    def __init__(
        self, binary, node_count, disks_per_node, spares_per_node, nodes_per_rack, spare_delay="3s"
    ):
        super().__init__(binary, node_count, disks_per_node, spares_per_node, spare_delay)
        settings = [
            f'repair.spare_delay="{spare_delay}"',
            "storage.require_mount_point=false",
            "faults.enabled=true",
            'cluster.listen_address="127.0.0.1"',
        ]
        spares = [f"{self.root}/{{node}}/spare{index}" for index in range(spares_per_node)]
        self.init_command = [
            binary,
            "cluster",
            "init",
            f"--dir={self.root}",
            f"--hosts=node{{0..{node_count - 1}}}",
            "--no-tls",
            f"--hosts-per-rack={nodes_per_rack}",
            *(f"--set={setting}" for setting in settings),
            "--disks",
            *(f"{self.root}/{{node}}/disk{index}" for index in range(disks_per_node)),
            *(["--spares", *spares] if spares else []),
        ]

    def start_cluster(self):
        subprocess.run(self.init_command, check=True, stdout=subprocess.DEVNULL)

        def format_address(match):
            s3_port = BASE_PORT + int(match[1])
            return (
                f'host = "127.0.0.1"\ns3_port = {s3_port}\nrpc_port = {s3_port + self.node_count}'
            )

        text = re.sub(r'(?m)^host = "node(\d+)"', format_address, Path(self.config).read_text())
        Path(self.config).write_text(text)
        key = tomllib.loads(text)["access_keys"][0]
        self.access_key, self.secret_key = (
            key["id"],
            (self.root / key["secret"]["file"]).read_text().strip(),
        )
        self.tls_context = None
        for entry in self.list_node_entries():
            for path in entry["disks"] + entry.get("spares", []):
                Path(path).mkdir(parents=True)
        self.push_configuration(*range(self.node_count))
        self.start_nodes(*range(self.node_count))
        wait_until(
            lambda: self.run_command("cluster", "format").returncode == 0, 60, "cluster format", 1
        )
        self.wait_until_healthy()
        wait_until(lambda: self.send_request(0, "PUT", "").status == 200, 30, "CreateBucket")
