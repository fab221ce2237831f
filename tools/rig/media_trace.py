"""Attributes the time in hddsim's traces to shards, the XFS log, registers and other metadata."""

import bisect
import collections
import os
import re
from collections.abc import Iterator
from typing import NamedTuple

from disk_time import Window
from hdd import PAGE_SIZE, HardDisk
from processes import map_concurrently, run_command
from reports import Report

TICKS_PER_MS = 200_000
# An access of this size that lies in no remaining file belongs to a shard that was deleted since.
MIN_SHARD_ACCESS_BYTES = 128 << 10
OWNER_PATTERNS = {
    "shard": re.compile(r"\.shard$|^part\.\d+$"),
    "registers": re.compile(r"^registers\."),
}
EXTENT_PATTERN = re.compile(r"^ *\d+: +\d+\.\. *\d+: +(\d+)\.\. *(\d+):", re.MULTILINE)
FILEFRAG_BATCH_SIZE = 1000


class Extent(NamedTuple):
    start: int
    end: int
    owner: str


class Access(NamedTuple):
    """A media access, or a FLUSH whose `length` is the content of the write cache."""

    cause: str
    start_ms: float
    offset: int
    length: int
    seek_ms: float
    rotation_ms: float


def list_file_extents(paths: list[str], owner: str) -> Iterator[Extent]:
    for index in range(0, len(paths), FILEFRAG_BATCH_SIZE):
        batch = paths[index : index + FILEFRAG_BATCH_SIZE]
        text = run_command("filefrag", "-e", f"-b{PAGE_SIZE}", *batch, check=False)
        for first, last in EXTENT_PATTERN.findall(text):
            yield Extent(int(first) * PAGE_SIZE, (int(last) + 1) * PAGE_SIZE, owner)


def find_log_extent(disk: HardDisk) -> Extent:
    text = run_command("xfs_db", "-r", "-c", "sb 0", "-c", "print", disk.device)
    fields = dict(line.split(" = ") for line in text.splitlines() if " = " in line)
    group_index, block_index = divmod(int(fields["logstart"]), 1 << int(fields["agblklog"]))
    start = (group_index * int(fields["agblocks"]) + block_index) * PAGE_SIZE
    return Extent(start, start + int(fields["logblocks"]) * PAGE_SIZE, "log")


class DiskTrace:
    """The trace of a disk, with the owners that its sectors have at the end of the run."""

    def __init__(self, disk: HardDisk) -> None:
        self.disk, self.extents = disk, [find_log_extent(disk)]
        paths = disk.list_files()
        for owner, pattern in OWNER_PATTERNS.items():
            owned_paths = [path for path in paths if pattern.search(os.path.basename(path))]
            self.extents += list_file_extents(owned_paths, owner)
        self.extents.sort()

    def find_cause(self, kind: str, offset: int, length: int) -> str:
        if kind == "F":
            return "flush"
        index = bisect.bisect(self.extents, offset, key=lambda extent: extent.start)
        start, end, owner = self.extents[index - 1]
        if not start <= offset < end:
            owner = "shard" if length >= MIN_SHARD_ACCESS_BYTES else "other"
        return f"{owner}_{'read' if kind == 'R' else 'write'}"

    def read_accesses(self, window: Window) -> Iterator[Access]:
        start_ms = window.start.counters[self.disk]["time_ms"]
        end_ms = window.end.counters[self.disk]["time_ms"]
        # The last line may be incomplete.
        for kind, *fields in map(str.split, self.disk.trace_path.read_text().splitlines()[:-1]):
            ticks, offset, length, seek, rotation = map(int, fields)
            if start_ms <= (time_ms := ticks / TICKS_PER_MS) < end_ms:
                cause = self.find_cause(kind, offset, length)
                positioning = seek / TICKS_PER_MS, rotation / TICKS_PER_MS
                yield Access(cause, time_ms, offset, length, *positioning)


def summarize_causes(traces: list[DiskTrace], window: Window) -> Report:
    """Return the milliseconds and visits of each cause, per second of a real-time drive.

    The positioning back to the shards counts for the metadata access that has left them.
    """
    seconds = window.sum_counters([trace.disk for trace in traces])["time_ms"] / 1e3
    totals: dict[tuple[str, str], float] = collections.defaultdict(float)
    for trace in traces:
        previous_cause = "shard_write"
        for cause, _, _, length, seek_ms, rotation_ms in trace.read_accesses(window):
            if cause == "flush":
                totals[cause, "nonempty_count" if length else "empty_count"] += 1
                continue
            is_return = cause.startswith("shard") and not previous_cause.startswith("shard")
            totals[previous_cause if is_return else cause, "positioning_ms"] += (
                seek_ms + rotation_ms
            )
            totals[cause, "transfer_ms"] += length / TICKS_PER_MS
            totals[cause, "seek_count"] += seek_ms + rotation_ms > 0
            previous_cause = cause
    causes: Report = collections.defaultdict(dict)
    for (cause, field), total in sorted(totals.items()):
        causes[cause][field] = round(total / seconds, 1)
    return causes


def load_traces(disks: list[HardDisk]) -> dict[HardDisk, DiskTrace]:
    return dict(zip(disks, map_concurrently(DiskTrace, disks)))
