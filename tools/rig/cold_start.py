#!/usr/bin/env python3
"""Fill one hddsim disk of a Barrow cluster with tiny shards, and restart it with cold caches.

Prints one JSON line with the time and the device reads until the disk serves, counts in status and
has finished its inventory pass, and with the device time that deleting objects takes. The other
11 disks are directories on tmpfs.
"""

import argparse
import contextlib
import json
import time
from collections.abc import Iterator

from barrow_cluster import BarrowCluster
from control_file import wait_for_reload
from disk_sets import AGED_MIN_SEEK_MS, DiskSet
from harness import create_scratch_directory, find_server_binary
from hdd import BUSY_COUNTERS, UNTHROTTLED, HardDisk
from load import Load
from options import create_parser, parse_options
from profiles import Variant
from reports import Report
from s3_client import create_client
from server_cluster import Launcher

CLIENT_COUNT = 16
VARIANT = Variant(
    "cold-start", "", "tmpfs", settings=("s3.min_part_size=1B", "garbage.grace_period=1s")
)


class ColdStart:
    def __init__(self, stack: contextlib.ExitStack, options: argparse.Namespace) -> None:
        self.options = options
        root, self.log_file = stack.enter_context(create_scratch_directory(options.tmpfs_directory))
        self.disk_set = DiskSet(stack, options, VARIANT, root)
        self.disk = HardDisk(stack, options, root / "hdd", self.disk_set.mount_points[0])
        self.disk.create_file_system()

    @contextlib.contextmanager
    def start_cluster(self) -> Iterator[BarrowCluster]:
        with contextlib.ExitStack() as stack:
            yield BarrowCluster(Launcher(stack, self.options, self.disk_set, self.log_file))
            self.disk.set_faults(UNTHROTTLED)

    def drop_caches(self) -> None:
        self.disk.discard_host_state()
        self.disk.mount_file_system()

    def throttle_disk(self) -> None:
        self.disk.set_faults({"min_seek_ms": self.options.min_seek_ms})
        wait_for_reload()

    def upload_objects(self) -> None:
        options = self.options
        arguments = f"--clients {CLIENT_COUNT} --parts {options.parts} --part-size 100"
        arguments += f" --masters-per-client {options.objects // CLIENT_COUNT} --deadline 3600"
        arguments += " --expect-continue off --read-window 0.001 --verify-deadline 0.001"
        with self.start_cluster() as cluster, contextlib.ExitStack() as stack:
            load = Load(stack, options, cluster, arguments)
            for phase in ("ingest", "read", "verify"):
                load.wait_for_phase(phase)
                load.start_phase()
            if (report := load.read_report())["s3load_exit_status"]:
                raise RuntimeError(f"s3load failed: {report}")
            cluster.run_admin("repair", "--wait")

    def measure_restart(self) -> Report:
        self.drop_caches()
        self.throttle_disk()
        start_time, start_count = time.monotonic(), self.disk.read_statistics()["read_count"]

        def measure_progress() -> Report:
            read_count = self.disk.read_statistics()["read_count"] - start_count
            return {"seconds": round(time.monotonic() - start_time, 1), "device_reads": read_count}

        with self.start_cluster() as cluster:
            report = {"serving": measure_progress()}
            while "inventoried" not in report:
                status = json.loads(cluster.run_admin("status", "--json", check=False))
                if status["health"] == "healthy":
                    report.setdefault("counted", measure_progress())
                    if not status["repair"]["is_auditing"]:
                        report["inventoried"] = measure_progress()
                time.sleep(0.5)
        return report

    def measure_deletion(self) -> Report:
        """Delete CLIENT_COUNT objects after an inventory pass, and return the device's busy time."""
        self.drop_caches()
        with self.start_cluster() as cluster:
            cluster.run_admin("repair", "--wait")
            client = create_client(cluster, 0, attempt_count=5)
            objects = client.list_objects_v2(Bucket="masters")["Contents"][:CLIENT_COUNT]
            uploads = self.disk.mount_point / "uploads"
            expected_count = len(list(uploads.glob("*/*"))) - CLIENT_COUNT
            self.disk.write_back()
            self.throttle_disk()
            before = self.disk.read_statistics()
            for entry in objects:
                client.delete_object(Bucket="masters", Key=entry["Key"])
            while len(list(uploads.glob("*/*"))) > expected_count:
                time.sleep(0.5)
            self.disk.write_back()
            wait_for_reload()
            after = self.disk.read_statistics()
        busy_ms = sum(after[name] - before[name] for name in BUSY_COUNTERS)
        return {"deletion_ms_per_shard": round(busy_ms / CLIENT_COUNT / self.options.parts, 3)}


def main() -> None:
    parser = create_parser(__doc__, time_scale=1)
    parser.add_argument("--objects", type=int, default=160, help=f"a multiple of {CLIENT_COUNT}")
    parser.add_argument("--parts", type=int, default=1500, help="of each object")
    parser.add_argument("--repeats", type=int, default=1, help="restarts")
    parser.set_defaults(min_seek_ms=AGED_MIN_SEEK_MS)
    options = parse_options(parser)
    options.server_binary = find_server_binary("barrow")
    with contextlib.ExitStack() as stack:
        cold_start = ColdStart(stack, options)
        cold_start.upload_objects()
        size = {"shards": options.objects * options.parts, "objects": options.objects}
        for _ in range(options.repeats):
            print(json.dumps(size | cold_start.measure_restart()), flush=True)
        print(json.dumps(cold_start.measure_deletion()))


if __name__ == "__main__":
    main()
