"""Measures Barrow's scrub and the refill of a replaced disk."""

import subprocess
import time

from disks import DiskMeter, apply_faults, drop_page_caches
from profiles import DATA_SHARD_COUNT

REPLACED_DISK_INDEX = 5
MAINTENANCE_TIMEOUT_S = 600


def run_barrow_admin(options, directory, action):
    command = ["taskset", "-c", options.load_cpus, options.server_binary, "admin", action]
    command += ["--wait", "--config", directory / "cluster.toml"]
    result = subprocess.run(
        command, check=False, capture_output=True, timeout=MAINTENANCE_TIMEOUT_S
    )
    return {"exit_status": result.returncode}


def run_maintenance(options, variant, directory, disks, spare_disk):
    """Measure a cold scrub, then the refill of one disk that `spare_disk` replaces."""
    drop_page_caches(options, variant, disks)
    apply_faults(options, variant, disks, throttled=True)
    meter = DiskMeter(options, variant, disks)
    report = {"scrub": run_barrow_admin(options, directory, "scrub") | meter.summarize_interval()}

    drop_page_caches(options, variant, disks)
    report["refill"], report["refill_sources"] = refill_disk(options, variant, disks, spare_disk)
    report["refill"] |= run_barrow_admin(options, directory, "repair")
    return report


def refill_disk(options, variant, disks, spare_disk):
    """Replace one disk, wait for its shards, and return its counters and those of the others."""
    old_disk = disks.pop(REPLACED_DISK_INDEX)
    mount_point = old_disk.mount_point
    expected_count = len(old_disk.count_extents(variant.part_size // DATA_SHARD_COUNT))
    apply_faults(options, variant, disks, throttled=True)
    old_disk.unmount_file_system()
    spare_disk.create_file_system(options.file_system, mount_point)
    apply_faults(options, variant, [spare_disk], throttled=True)
    meters = [DiskMeter(options, variant, group) for group in ([spare_disk], list(disks))]
    disks.insert(REPLACED_DISK_INDEX, spare_disk)
    deadline = time.monotonic() + MAINTENANCE_TIMEOUT_S
    while (shard_count := sum(name.endswith(".shard") for name in spare_disk.list_files())) < (
        expected_count
    ) and time.monotonic() < deadline:
        time.sleep(0.25)
    target, sources = (meter.summarize_interval() for meter in meters)
    return target | {"shard_count": shard_count, "expected_count": expected_count}, sources
