"""Counts the shards that are missing on local disks, without asking the nodes."""

import argparse
import contextlib
import dataclasses
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from experiments import SET_SIZE

DATA_SHARD_COUNT = 8
# A shard's file has a footer of this size, which a rebuild writes but does not read.
FOOTER_BYTES = 4096
# The weight of repair in a disk's scheduler, over that and the weight of client writes.
REPAIR_SHARE = 10 / 66
# The shards of a younger part may be on their way. Status uses the same threshold.
LATE_THRESHOLD_S = 30


@dataclasses.dataclass
class Backlog:
    shard_count: int = 0
    # Those of them that belong to uploads without a manifest.
    open_shard_count: int = 0
    # By disk.
    shard_counts: dict[str, int] = dataclasses.field(default_factory=dict)
    # By set: the parts that lack a shard, and the shards.
    set_counts: list[tuple[int, int]] = dataclasses.field(default_factory=list)

    def compute_limit_s(self, options: argparse.Namespace) -> float:
        """Return the least time in which repair's share of the disks allows the rebuilds.

        Each part takes 8 reads, and each shard a write. No disk can take the writes of another.
        """
        shard_bytes = options.part_size / DATA_SHARD_COUNT
        file_bytes = shard_bytes + FOOTER_BYTES
        loads = [count * file_bytes for count in self.shard_counts.values()]
        loads += [
            (part_count * DATA_SHARD_COUNT * shard_bytes + shard_count * file_bytes) / SET_SIZE
            for part_count, shard_count in self.set_counts
        ]
        return float(max(loads, default=0) / (REPAIR_SHARE * options.disk_bytes_per_s))


def list_names(path: Path) -> list[str]:
    """A directory that was deleted is empty."""
    with contextlib.suppress(FileNotFoundError):
        return os.listdir(path)
    return []


def parse_version(part: str) -> tuple[int, str]:
    _, counter, attempt_id, *_ = part.split("-")
    return int(counter), attempt_id


def is_overdue(directory: Path, part: str) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return (directory / f"{part}.shard").stat().st_mtime < time.time() - LATE_THRESHOLD_S
    return False


class BacklogCounter:
    def __init__(self, disk_paths: dict[str, Path]) -> None:
        self.disk_paths = disk_paths
        self.sets: list[list[str]] = []
        # For each disk, the uploads that had their manifest on it. They are not read again.
        self.finished_uploads: dict[str, set[str]] = defaultdict(set)

    def record_members(self, sets: Iterable[list[str]]) -> None:
        """Keep the previous members if `sets` is empty."""
        self.sets = list(sets) or self.sets

    def list_uploads(self, disk: str) -> set[str]:
        root = self.disk_paths[disk] / "uploads"
        return {f"{it}/{name}" for it in list_names(root) for name in list_names(root / it)}

    def find_missing_shards(self, disks: list[str], upload: str) -> list[list[str]]:
        """Return the disks that lack each part of `upload` that a rebuild should restore."""
        holders, marked_parts, is_published = defaultdict(list), set(), False
        for disk in disks:
            for name in list_names(self.disk_paths[disk] / "uploads" / upload):
                part, _, extension = name.rpartition(".")
                if extension == "shard":
                    holders[part].append(disk)
                elif extension == "marker":
                    marked_parts.add(part)
                elif extension == "manifest":
                    self.finished_uploads[disk].add(upload)
                    is_published = True
        # A name starts with the part's number and version. Only its last acknowledged version counts.
        parts = sorted(holders if is_published else marked_parts, key=parse_version)
        latest_parts = {part.partition("-")[0]: part for part in parts}.values()
        return [
            [disk for disk in disks if disk not in holders[part]]
            for part in latest_parts
            if DATA_SHARD_COUNT <= len(holders[part]) < SET_SIZE
            and any(
                is_overdue(self.disk_paths[it] / "uploads" / upload, part) for it in holders[part]
            )
        ]

    def count_backlog(self) -> Backlog:
        backlog, disk_counts = Backlog(), Counter[str]()
        for disks in self.sets:
            finished = [self.finished_uploads[disk] for disk in disks]
            uploads = set[str]().union(*map(self.list_uploads, disks))
            part_count = shard_count = 0
            for upload in uploads - set.intersection(*finished):
                parts = self.find_missing_shards(disks, upload)
                part_count += len(parts)
                shard_count += sum(map(len, parts))
                disk_counts.update(disk for part in parts for disk in part)
                if not any(upload in it for it in finished):
                    backlog.open_shard_count += sum(map(len, parts))
            backlog.shard_count += shard_count
            backlog.set_counts.append((part_count, shard_count))
        backlog.shard_counts = dict(disk_counts)
        return backlog
