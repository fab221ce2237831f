#!/usr/bin/env python3
"""Fill one hddsim disk of a Barrow cluster with tiny shards, and restart it with cold caches.

Prints one JSON line with the time and the device reads until the disk serves, counts in status and
has finished its inventory pass, and with the device time that deleting objects takes. The other
 11 disks are directories on tmpfs.
"""

import argparse
import contextlib
import json
import subprocess
import time
from pathlib import Path
from typing import Any

import hdd
from profiles import NODE_COUNT, Variant
from restarts import create_client, create_scratch_directory, parse_restart_options
from systems import start_barrow

CLIENT_COUNT = 16
VARIANT = Variant(
    "cold-start", "", "hddsim", settings=("s3.min_part_size=1B", "garbage.grace_period=1s")
)


def read_status(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    command = [options.server_binary, "admin", "status", "--json"]
    output = hdd.run_command(*command, "--config", directory / "cluster.toml", check=False)
    return json.loads(output)


def upload_objects(options: argparse.Namespace, cluster: Any) -> None:
    command = [options.binary_directory / "s3load", "--endpoints", ",".join(cluster.endpoints)]
    command += [f"--access-key={cluster.access_key}", f"--secret-key={cluster.secret_key}"]
    command += ["--clients", CLIENT_COUNT, "--masters-per-client", options.objects // CLIENT_COUNT]
    command += ["--parts", options.parts, "--part-size", 100, "--expect-continue", "off"]
    command += ["--deadline", 3600, "--read-window", 0.001, "--verify-deadline", 0.001]
    subprocess.run(list(map(str, command)), stdout=subprocess.DEVNULL, check=True)


def drop_caches(options: argparse.Namespace, disk: hdd.HardDisk) -> None:
    mount_point = disk.mount_point
    disk.discard_host_state()
    disk.mount_file_system(options.file_system, mount_point)


def run_inventory_pass(options: argparse.Namespace, directory: Path) -> None:
    command = [options.server_binary, "admin", "repair", "--wait"]
    hdd.run_command(*command, "--config", directory / "cluster.toml")


def measure_restart(
    options: argparse.Namespace, directory: Path, disk: hdd.HardDisk, log_file: Any
) -> dict[str, Any]:
    drop_caches(options, disk)
    disk.set_faults({"min_seek_ms": options.min_seek_ms})
    time.sleep(hdd.CONTROL_RELOAD_DELAY_S)
    start_time, start_count = time.monotonic(), disk.read_statistics()["read_count"]

    def measure_progress() -> dict[str, float]:
        read_count = disk.read_statistics()["read_count"] - start_count
        return {"seconds": round(time.monotonic() - start_time, 1), "device_reads": read_count}

    with contextlib.ExitStack() as processes:
        start_barrow(processes, options, VARIANT, directory, 0, log_file)
        report: dict[str, Any] = {"serving": measure_progress()}
        while "inventoried" not in report:
            status = read_status(options, directory)
            if status["health"] == "healthy":
                report.setdefault("counted", measure_progress())
                if not status["repair"]["is_auditing"]:
                    report["inventoried"] = measure_progress()
            time.sleep(0.5)
        disk.set_faults(hdd.UNTHROTTLED)
    return report


def measure_deletion(
    options: argparse.Namespace, directory: Path, disk: hdd.HardDisk, log_file: Any
) -> dict[str, float]:
    """Delete CLIENT_COUNT objects after an inventory pass, and return the device's busy time per shard."""
    with contextlib.ExitStack() as processes:
        cluster = start_barrow(processes, options, VARIANT, directory, 0, log_file)
        run_inventory_pass(options, directory)
        client = create_client(cluster, 0, attempt_count=5)
        objects = client.list_objects_v2(Bucket="masters")["Contents"][:CLIENT_COUNT]
        uploads = disk.mount_point / "uploads"
        expected_count = len(list(uploads.glob("*/*"))) - CLIENT_COUNT
        hdd.run_command("sync", "--file-system", uploads)
        disk.set_faults({"min_seek_ms": options.min_seek_ms})
        time.sleep(hdd.CONTROL_RELOAD_DELAY_S)
        before = disk.read_statistics()
        for entry in objects:
            client.delete_object(Bucket="masters", Key=entry["Key"])
        while len(list(uploads.glob("*/*"))) > expected_count:
            time.sleep(0.5)
        # Freezing also writes the metadata that is so far only in the journal.
        for action in ("--freeze", "--unfreeze"):
            hdd.run_command("fsfreeze", action, disk.mount_point)
        time.sleep(hdd.CONTROL_RELOAD_DELAY_S)
        after = disk.read_statistics()
        disk.set_faults(hdd.UNTHROTTLED)
    busy_ms = sum(after[key] - before[key] for key in hdd.BUSY_COUNTERS)
    return {"deletion_ms_per_shard": round(busy_ms / CLIENT_COUNT / options.parts, 3)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=160, help=f"a multiple of {CLIENT_COUNT}")
    parser.add_argument("--parts", type=int, default=1500, help="of each object")
    parser.add_argument("--min-seek-ms", type=int, default=8, help="as if the disk were full")
    parser.add_argument("--repeats", type=int, default=1, help="restarts")
    options = parse_restart_options(parser)
    with contextlib.ExitStack() as stack:
        root, log_file = create_scratch_directory(stack, options)
        directory = root / "cluster"
        for index in range(NODE_COUNT):
            (directory / f"node{index}" / "disk0").mkdir(parents=True)
        disk = hdd.HardDisk(stack, options.binary_directory, options.server_cpus, root / "hdd", 1)
        disk.create_file_system(options.file_system, directory / "node0" / "disk0")
        with contextlib.ExitStack() as processes:
            upload_objects(
                options, start_barrow(processes, options, VARIANT, directory, 0, log_file)
            )
            run_inventory_pass(options, directory)
        shard_count = options.objects * options.parts
        for _ in range(options.repeats):
            report = measure_restart(options, directory, disk, log_file)
            print(
                json.dumps({"shards": shard_count, "objects": options.objects, **report}),
                flush=True,
            )
        drop_caches(options, disk)
        print(json.dumps(measure_deletion(options, directory, disk, log_file)))


if __name__ == "__main__":
    main()
