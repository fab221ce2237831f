"""The modelled disks of a cluster: their faults and their counters."""

import concurrent.futures
import json
import statistics
import subprocess
import time

import hdd
from processes import compute_ratio, read_cpu_ticks, start_process, wait_until
from profiles import DATA_SHARD_COUNT, NODE_COUNT

TRICKLE_DISK_INDEX = 3
DEAD_DISK_INDEX = 7
TRICKLE_BYTES_PER_S = 1_000_000
TRICKLE_SLOW_FACTOR = 200
CONTROL_RELOAD_DELAY_S = 0.15


class FaultDisk:
    """One faultfs mount. `statistics` is set when it is unmounted."""

    def __init__(self, stack, options, backing_directory, mount_point, seed):
        backing_directory.mkdir(parents=True)
        self.mount_point = mount_point
        self.control_path = backing_directory.with_suffix(".json")
        self.statistics = {}
        self.set_faults({})
        command = [options.binary_directory / "faultfs", backing_directory, mount_point]
        command += ["--control", self.control_path, "--seed", seed]
        self.process = start_process(stack, options.load_cpus, command, stdout=subprocess.PIPE)
        stack.callback(self.unmount_disk)
        wait_until(mount_point.is_mount, f"mount of {mount_point}", [self.process])

    def set_faults(self, faults):
        temporary_path = self.control_path.with_suffix(".tmp")
        temporary_path.write_text(json.dumps(faults))
        temporary_path.replace(self.control_path)

    def unmount_disk(self):
        subprocess.run(["umount", "--lazy", self.mount_point], check=False)
        self.statistics = json.loads(self.process.communicate(timeout=30)[0] or "{}")


def create_hard_disk(stack, options, directory):
    arguments = (options.binary_directory, options.load_cpus, directory, options.time_scale)
    disk = hdd.HardDisk(stack, *arguments)
    disk.set_read_ahead(stack, options.read_ahead_kb)
    return disk


def map_disks(function, disks):
    with concurrent.futures.ThreadPoolExecutor(NODE_COUNT) as executor:
        return list(executor.map(function, disks))


def select_hdd_faults(options, variant, index, throttled):
    faults = {"dead": "dead" in variant.faults and index == DEAD_DISK_INDEX}
    if not throttled:
        return faults | hdd.UNTHROTTLED
    if "trickle" in variant.faults and index == TRICKLE_DISK_INDEX:
        faults["slow_factor"] = TRICKLE_SLOW_FACTOR
    return faults | {"min_seek_ms": options.min_seek_ms}


def select_healthy_disks(variant, disks):
    fault_indexes = {"trickle": TRICKLE_DISK_INDEX, "dead": DEAD_DISK_INDEX}
    excluded = {fault_indexes.get(fault) for fault in variant.faults}
    return [disk for index, disk in enumerate(disks) if index not in excluded]


def drop_page_caches(options, variant, disks):
    apply_faults(options, variant, disks, throttled=False)
    live_disks = select_healthy_disks(variant, disks)
    if "trickle" in variant.faults:
        live_disks.append(disks[TRICKLE_DISK_INDEX])
    map_disks(hdd.HardDisk.drop_page_cache, live_disks)


def apply_faults(options, variant, disks, throttled):
    """Write each disk's control file. Without `throttled`, only the dead disk has a fault."""
    for index, disk in enumerate(disks):
        if variant.storage == "hddsim":
            disk.set_faults(select_hdd_faults(options, variant, index, throttled))
            continue
        faults = {
            "dead": "dead" in variant.faults and index == DEAD_DISK_INDEX,
            "straggle_interval_bytes": variant.part_size // DATA_SHARD_COUNT,
        }
        if throttled:
            faults["bandwidth_bytes_per_s"] = options.disk_mb_s * 1_000_000
            faults["fsync_ms"] = options.fsync_ms
            if "straggle" in variant.faults:
                faults.update(straggle_probability=0.03, straggle_ms=[2000, 5000])
            if "trickle" in variant.faults and index == TRICKLE_DISK_INDEX:
                faults["bandwidth_bytes_per_s"] = TRICKLE_BYTES_PER_S
        disk.set_faults(faults)
    time.sleep(CONTROL_RELOAD_DELAY_S)


class DiskMeter:
    """Measures hddsim counters and idle CPU time from its creation."""

    def __init__(self, options, variant, disks):
        self.time_scale, self.disks = options.time_scale, disks
        self.shard_size = variant.part_size // DATA_SHARD_COUNT
        self.start = self.take_sample()

    def take_sample(self):
        return time.monotonic(), read_cpu_ticks(), [disk.read_statistics() for disk in self.disks]

    def summarize_interval(self):
        start_time, (start_idle, start_total), before = self.start
        end_time, (end_idle, end_total), after = self.take_sample()
        drive_seconds = (end_time - start_time) / self.time_scale
        return {
            "seconds": round(end_time - start_time, 3),
            **hdd.summarize_counters(before, after, drive_seconds, self.shard_size),
            "cpu_idle_share": compute_ratio(end_idle - start_idle, end_total - start_total),
        }


def measure_extents(variant, disks):
    shard_size = variant.part_size // DATA_SHARD_COUNT
    healthy_disks = select_healthy_disks(variant, disks)
    counts_by_disk = map_disks(lambda disk: disk.count_extents(shard_size), healthy_disks)
    counts = [count for disk_counts in counts_by_disk for count in disk_counts]
    if not counts:
        return None
    return {"files": len(counts), "mean": round(statistics.mean(counts), 2), "max": max(counts)}
