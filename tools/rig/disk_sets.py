"""The 12 disks of a cluster, and the faults that a variant gives them."""

import argparse
import collections
import contextlib
import json
import random
import threading
from collections.abc import Iterator
from pathlib import Path

from control_file import Faults, wait_for_reload, write_faults
from hdd import MEDIA_MB_S, UNTHROTTLED, HardDisk
from processes import Process, map_concurrently, run_command, start_process, wait_until
from profiles import DATA_SHARD_COUNT, NODE_COUNT, Variant

SLOW_DISK_INDEX = 3
REPLACED_DISK_INDEX = 5
DEAD_DISK_INDEX = 7
SLOW_BYTES_PER_S = 1_000_000
SLOW_FACTOR = 200
SLOW_DISK_MOVE_INTERVAL_S = (20, 30)
AGED_MIN_SEEK_MS = 8


class DiskSet:
    """Plain directories below `root`. Subclasses mount a disk model on each."""

    def __init__(
        self, stack: contextlib.ExitStack, options: argparse.Namespace, variant: Variant, root: Path
    ) -> None:
        # A nested stack lets a disk that is added later outlive the servers too.
        self.stack = stack.enter_context(contextlib.ExitStack())
        self.options, self.variant, self.root = options, variant, root
        self.cluster_directory = root / "cluster"
        self.mount_points = [
            self.cluster_directory / f"node{index}" / "disk0" for index in range(NODE_COUNT)
        ]
        for mount_point in self.mount_points:
            mount_point.mkdir(parents=True)
        self.dead_index = DEAD_DISK_INDEX if "dead" in variant.faults else None
        self.slow_index = SLOW_DISK_INDEX if "trickle" in variant.faults else None
        self.processes: list[Process] = []
        self.roofline_mb_s: float | None = None

    def apply_faults(self, is_throttled: bool) -> None:
        """Without `is_throttled`, disks run at full speed and only the dead one has a fault."""

    def drop_page_caches(self) -> None:
        """Make the next reads reach the disk models."""


class FaultDiskSet(DiskSet):
    """faultfs mounts. `totals` sums their counters once they are unmounted."""

    def mount_disks(self, seed: int) -> None:
        self.roofline_mb_s = self.options.disk_mb_s * DATA_SHARD_COUNT
        self.totals: collections.Counter[str] = collections.Counter()
        self.control_paths = [self.root / f"disk{index}.json" for index in range(NODE_COUNT)]
        for index, mount_point in enumerate(self.mount_points):
            backing_directory = self.root / f"disk{index}"
            backing_directory.mkdir()
            write_faults(self.control_paths[index], {})
            command = [self.options.binary_directory / "faultfs", backing_directory, mount_point]
            command += ["--control", self.control_paths[index], "--seed", seed * NODE_COUNT + index]
            output_path = backing_directory.with_suffix(".out")
            with output_path.open("w") as output:
                process = start_process(self.stack, self.options.load_cpus, command, stdout=output)
            self.processes.append(process)
            self.stack.callback(self.unmount_disk, index, output_path)
            wait_until(mount_point.is_mount, f"mount of {mount_point}", [process])

    def unmount_disk(self, index: int, output_path: Path) -> None:
        run_command("umount", "--lazy", self.mount_points[index], check=False)
        self.processes[index].wait(timeout=30)
        self.totals.update(json.loads(output_path.read_text() or "{}"))

    def apply_faults(self, is_throttled: bool) -> None:
        for index, path in enumerate(self.control_paths):
            faults: dict[str, object] = {
                "dead": index == self.dead_index,
                "straggle_interval_bytes": self.variant.shard_size,
            }
            if is_throttled:
                faults["bandwidth_bytes_per_s"] = self.options.disk_mb_s * 1_000_000
                faults["fsync_ms"] = self.options.fsync_ms
                if "straggle" in self.variant.faults:
                    faults.update(straggle_probability=0.03, straggle_ms=[2000, 5000])
                if index == self.slow_index:
                    faults["bandwidth_bytes_per_s"] = SLOW_BYTES_PER_S
            write_faults(path, faults)
        wait_for_reload()


class HardDiskSet(DiskSet):
    """hddsim disks."""

    def attach_disks(self, has_file_systems: bool) -> None:
        self.roofline_mb_s = MEDIA_MB_S * DATA_SHARD_COUNT / self.options.time_scale
        self.has_file_systems = has_file_systems
        # The disks that have had a fault or were replaced.
        self.faulty_indexes = {self.dead_index, self.slow_index}
        self.disks = [self.create_disk(f"disk{index}", index) for index in range(NODE_COUNT)]
        if has_file_systems:
            map_concurrently(HardDisk.create_file_system, self.disks)

    def create_disk(self, name: str, index: int) -> HardDisk:
        disk = HardDisk(self.stack, self.options, self.root / name, self.mount_points[index])
        self.processes.append(disk.process)
        return disk

    def list_healthy_disks(self) -> list[HardDisk]:
        """Return the disks that have had no fault, or all live ones once there is none."""
        disks = [disk for index, disk in enumerate(self.disks) if index not in self.faulty_indexes]
        return disks or self.list_live_disks()

    def list_live_disks(self) -> list[HardDisk]:
        return [disk for index, disk in enumerate(self.disks) if index != self.dead_index]

    def set_all_faults(self, faults: Faults) -> None:
        for disk in self.disks:
            disk.set_faults(faults)
        wait_for_reload()

    def apply_faults(self, is_throttled: bool) -> None:
        is_aged = "aged" in self.variant.faults
        min_seek_ms = AGED_MIN_SEEK_MS if is_aged else self.options.min_seek_ms
        for index, disk in enumerate(self.disks):
            faults = {"dead": index == self.dead_index, "min_seek_ms": min_seek_ms}
            if index == self.slow_index:
                faults["slow_factor"] = SLOW_FACTOR
            disk.set_faults(faults if is_throttled else faults | UNTHROTTLED)
        wait_for_reload()

    def drop_page_caches(self) -> None:
        """Leaves the disks unthrottled."""
        # BlueStore caches no written data, and without throttling a slow OSD would rejoin.
        if self.has_file_systems:
            self.apply_faults(is_throttled=False)
            map_concurrently(HardDisk.drop_page_cache, self.list_live_disks())

    @contextlib.contextmanager
    def move_slow_disk(self, seed: int) -> Iterator[None]:
        """If the variant has a moving fault, make another disk the slow one at random intervals."""
        generator, stopped = random.Random(seed), threading.Event()

        def run_moves(index: int) -> None:
            while not stopped.wait(generator.uniform(*SLOW_DISK_MOVE_INTERVAL_S)):
                index = self.slow_index = (index + generator.randrange(1, NODE_COUNT)) % NODE_COUNT
                self.faulty_indexes.add(index)
                self.apply_faults(is_throttled=True)

        with contextlib.ExitStack() as stack:
            if "moving" in self.variant.faults:
                thread = threading.Thread(target=run_moves, args=(SLOW_DISK_INDEX,))
                thread.start()
                stack.callback(thread.join)
                stack.callback(stopped.set)
            yield

    def replace_disk(self) -> HardDisk:
        """Put an empty disk in the place of disk REPLACED_DISK_INDEX, and return it."""
        new_disk = self.create_disk("replacement", REPLACED_DISK_INDEX)
        self.disks[REPLACED_DISK_INDEX].unmount_file_system()
        if self.has_file_systems:
            new_disk.create_file_system()
        self.disks[REPLACED_DISK_INDEX] = new_disk
        self.faulty_indexes.add(REPLACED_DISK_INDEX)
        self.apply_faults(is_throttled=True)
        return new_disk
