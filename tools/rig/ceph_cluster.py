"""A loopback Ceph cluster on hddsim: 1 mon, 1 mgr, one BlueStore OSD per disk and radosgw."""

import json
import secrets
import socket
import subprocess
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ceph_settings import BASE_SETTINGS, RECOVERY_SETTINGS, build_throughput_settings
from disk_sets import HardDiskSet
from hdd import HardDisk
from processes import Process, map_concurrently, wait_until
from profiles import MIB
from server_cluster import Cluster, Launcher

GATEWAY_COUNT = 3
INDEX_OSD_COUNT = 3
DATA_POOL = "default.rgw.buckets.data"
METADATA_POOLS = [".rgw.root"] + [
    f"default.rgw.{name}" for name in ("control", "meta", "log", "buckets.index", "buckets.non-ec")
]
DATA_PG_COUNT = 128
METADATA_PG_COUNT = 4
PG_COUNT = DATA_PG_COUNT + METADATA_PG_COUNT * len(METADATA_POOLS)
COMMAND_TIMEOUT_S = 120
ACCESS_KEY = "benchmark"


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def create_sparse_file(path: Path, size: int) -> None:
    with path.open("xb") as file:
        file.truncate(size)


class CephCluster(Cluster):
    def __init__(self, launcher: Launcher) -> None:
        options, disk_set = launcher.options, launcher.disk_set
        if not isinstance(disk_set, HardDiskSet):
            raise TypeError(f"Ceph needs hddsim disks, got {disk_set.variant.storage}")
        self.ports = [options.base_port + index for index in range(GATEWAY_COUNT)]
        addresses = [f"127.0.0.1:{port}" for port in self.ports]
        super().__init__(addresses, [], ACCESS_KEY, secrets.token_hex(16))
        self.launcher, self.options, self.directory = launcher, options, disk_set.cluster_directory
        self.config_path = self.directory / "ceph.conf"
        self.fsid = str(uuid.uuid4())
        self.processes: dict[str, Process] = {}
        self.hdd_count = len(disk_set.disks)
        self.osd_count = self.hdd_count + INDEX_OSD_COUNT * (options.ceph_metadata == "tmpfs")
        self.write_config()
        self.start_monitor()
        self.start_osds(disk_set.disks)
        self.create_pools()
        self.start_gateways()

    def write_config(self) -> None:
        options, directory = self.options, self.directory
        settings = BASE_SETTINGS | {
            "fsid": self.fsid,
            "mon_host": f"[v2:127.0.0.1:{options.base_port + 100}]",
            "run_dir": directory,
            "crash_dir": directory,
            "admin_socket": directory / "$name.asok",
            "log_file": directory / "$name.log",
            "mon_cluster_log_file": directory / "cluster.log",
            "keyring": "/dev/null",
            **{f"{kind}_data": directory / "$name" for kind in ("mon", "mgr", "osd", "rgw")},
        }
        if options.ceph_stripe_mib:
            settings |= build_throughput_settings(options.ceph_stripe_mib)
        if not options.ceph_default_recovery:
            settings |= RECOVERY_SETTINGS
        settings |= dict(setting.split("=", 1) for setting in options.ceph_set)
        lines = ["[global]", *(f"{name} = {value}" for name, value in settings.items())]
        for index in range(self.osd_count):
            # An OSD is marked down only on reports from 2 hosts, so each gets its own host.
            lines += [f"[osd.{index}]", f"crush_location = root=default host=node{index}"]
            if index >= self.hdd_count:
                lines.append("bluestore_debug_enforce_settings = ssd")
        for index, endpoint in enumerate(self.addresses):
            lines += [f"[client.rgw{index}]", f"rgw_frontends = beast endpoint={endpoint}"]
        self.config_path.write_text("\n".join(lines) + "\n")

    def run_tool(self, program: str, *arguments: object) -> str:
        command = ["taskset", "-c", self.options.server_cpus, program, "-c", self.config_path]
        command = list(map(str, [*command, *arguments]))
        result = subprocess.run(
            command, check=False, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
        )
        if result.returncode:
            raise RuntimeError(f"exit status {result.returncode}: {command}: {result.stderr}")
        return result.stdout

    def run_ceph(self, command: str) -> str:
        return self.run_tool("ceph", *command.split())

    def start_named_daemon(self, program: str, name: str, *arguments: object) -> None:
        command = [program, "-f", "-c", self.config_path, "-n", name, *arguments]
        process = self.processes[name] = self.launcher.start_server(command)
        self.pids.append(process.pid)

    def start_monitor(self) -> None:
        monmap_path = self.directory / "monmap"
        address = f"[v2:127.0.0.1:{self.options.base_port + 100}]"
        arguments = ["--create", "--fsid", self.fsid, "--addv", "a", address]
        self.run_tool("monmaptool", *arguments, "--set-min-mon-release", "pacific", monmap_path)
        self.run_tool("ceph-mon", "--mkfs", "-i", "a", "--monmap", monmap_path)
        self.start_named_daemon("ceph-mon", "mon.a")
        # Telemetry is opt-in and stays off. Device monitoring would run smartctl.
        self.run_ceph("config set mgr mgr/devicehealth/enable_monitoring false --force")
        (self.directory / "mgr.a").mkdir()
        self.start_named_daemon("ceph-mgr", "mgr.a")

    def start_osd(self, index: int, disk: HardDisk | None, directory_name: str) -> None:
        """Create OSD `index` on `disk`, or on a tmpfs file if `disk` is None, and start it."""
        osd_directory = self.directory / directory_name
        osd_directory.mkdir()
        if disk is None:
            create_sparse_file(osd_directory / "block", 10_240 * MIB)
        else:
            (osd_directory / "block").symlink_to(disk.device)
            if self.options.ceph_metadata == "tmpfs":
                # BlueStore puts the WAL on the DB device.
                create_sparse_file(osd_directory / "block.db", 30_720 * MIB)
        osd_uuid = uuid.uuid4()
        self.run_ceph(f"osd new {osd_uuid} {index}")
        arguments = ["--osd-data", osd_directory]
        self.run_tool("ceph-osd", "--mkfs", "-i", index, *arguments, "--osd-uuid", osd_uuid)
        self.start_named_daemon("ceph-osd", f"osd.{index}", *arguments)

    def start_osds(self, disks: list[HardDisk]) -> None:
        devices = [*disks, *[None] * (self.osd_count - len(disks))]
        indexes = range(self.osd_count)
        map_concurrently(
            lambda index: self.start_osd(index, devices[index], f"osd.{index}"), indexes
        )
        self.wait_for(lambda: self.count_up_osds() == self.osd_count, "all OSDs to be up")
        for name, members in ("hdd", indexes[: len(disks)]), ("ssd", indexes[len(disks) :]):
            if members:
                self.run_ceph(f"osd crush set-device-class {name} {' '.join(map(str, members))}")

    def create_pools(self) -> None:
        stripe_unit = 65536 if self.options.ceph_stripe_mib else 4096
        metadata_class = "ssd" if self.options.ceph_metadata == "tmpfs" else "hdd"
        self.run_ceph(
            f"osd erasure-code-profile set ec84 plugin=isa k=8 m=4 stripe_unit={stripe_unit}"
            " crush-failure-domain=osd crush-device-class=hdd"
        )
        self.run_ceph(f"osd crush rule create-replicated metadata default osd {metadata_class}")
        commands = [f"{DATA_POOL} {DATA_PG_COUNT} {DATA_PG_COUNT} erasure ec84"] + [
            f"{pool} {METADATA_PG_COUNT} {METADATA_PG_COUNT} replicated metadata"
            for pool in METADATA_POOLS
        ]
        # The data pool is created first so that its id, and therefore its placement, is fixed.
        self.run_ceph(f"osd pool create {commands[0]}")
        map_concurrently(lambda command: self.run_ceph(f"osd pool create {command}"), commands[1:])
        if self.options.ceph_fast_read:
            self.run_ceph(f"osd pool set {DATA_POOL} fast_read 1")

    def start_gateways(self) -> None:
        keys = ["--access-key", self.access_key, "--secret-key", self.secret_key]
        self.run_tool("radosgw-admin", "user", "create", "--uid=rig", "--display-name=rig", *keys)
        for index in range(GATEWAY_COUNT):
            self.start_named_daemon("radosgw", f"client.rgw{index}")
        self.wait_for(lambda: all(map(is_listening, self.ports)), "radosgw to listen")
        self.wait_for(self.is_clean, "all placement groups to be active+clean")

    def wait_for(self, condition: Callable[[], bool], description: str) -> None:
        wait_until(condition, description, self.processes.values())

    def get_status(self) -> Any:
        return json.loads(self.run_ceph("status --format json"))

    def count_up_osds(self) -> int:
        return int(self.get_status()["osdmap"]["num_up_osds"])

    def is_clean(self) -> bool:
        pg_map = self.get_status()["pgmap"]
        states = [state["state_name"] for state in pg_map["pgs_by_state"]]
        return pg_map["num_pgs"] >= PG_COUNT and states == ["active+clean"]

    def adopt_disk(self, index: int, disk: HardDisk) -> None:
        survivors = [other for other in range(self.hdd_count) if other != index]
        map_concurrently(lambda other: self.run_ceph(f"tell osd.{other} cache drop"), survivors)
        process = self.processes.pop(f"osd.{index}")
        self.pids.remove(process.pid)
        process.kill()
        self.wait_for(lambda: self.count_up_osds() < self.osd_count, f"osd.{index} to be down")
        self.run_ceph(f"osd destroy {index} --yes-i-really-mean-it")
        self.start_osd(index, disk, f"osd.{index}.replacement")
        self.wait_for(lambda: self.count_up_osds() == self.osd_count, f"osd.{index} to be up")
