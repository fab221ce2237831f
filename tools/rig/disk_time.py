"""Accounts for the time of hddsim disks, and of the CPUs, between two samples."""

import collections
import dataclasses
import time

from harness import Run
from hdd import BUSY_COUNTERS, HardDisk
from reports import Report, compute_ratio
from usage import read_cpu_seconds, read_cpu_ticks


class Sample:
    def __init__(self, run: Run) -> None:
        self.metrics = run.cluster.read_metrics()
        self.counters = {disk: disk.read_statistics() for disk in run.hard_disks.disks}
        self.server_cpu_seconds = read_cpu_seconds(run.cluster.pids)
        self.idle_ticks, self.total_ticks = read_cpu_ticks()
        self.time = time.time()


@dataclasses.dataclass
class Window:
    """The interval between two samples."""

    run: Run
    start: Sample
    end: Sample

    def sum_counters(self, disks: list[HardDisk]) -> dict[str, float]:
        """Return the growth of the counters of `disks`, and their transfers as `shard_count`."""
        totals: dict[str, float] = collections.defaultdict(float)
        for disk in disks:
            for name, value in self.end.counters[disk].items():
                totals[name] += value - self.start.counters[disk][name]
        transferred_bytes = max(totals["read_bytes"] + totals["written_bytes"], 1)
        return totals | {"shard_count": transferred_bytes / self.run.variant.shard_size}

    def summarize_disks(self, disks: list[HardDisk]) -> Report:
        """Return the means over `disks`. Rates are those of a real-time drive."""
        totals = self.sum_counters(disks)
        time_ms, shard_count = totals["time_ms"], totals["shard_count"]
        shares = {name.replace("_ms", "_share"): totals[name] / time_ms for name in BUSY_COUNTERS}
        seek_count = totals["read_seek_count"] + totals["write_seek_count"]
        summary = {
            "read_mb_s": totals["read_bytes"] / time_ms / 1e3,
            "written_mb_s": totals["written_bytes"] / time_ms / 1e3,
            **shares,
            "idle_share": 1 - sum(shares.values()),
            "flush_pending_share": totals["flush_wait_ms"] / time_ms,
            "seeks_per_shard": seek_count / shard_count,
            "flushes_per_shard": totals["flush_count"] / shard_count,
            "commands_per_shard": (totals["read_count"] + totals["write_count"]) / shard_count,
        }
        return {name: round(value, 3) for name, value in summary.items()}

    def summarize_set(self) -> Report:
        """Return the usage of the CPUs and of the disks without faults, and the server's metrics."""
        start, end = self.start, self.end
        seconds = end.time - start.time
        idle_ticks = end.idle_ticks - start.idle_ticks
        growth = {name: value - start.metrics.get(name, 0) for name, value in end.metrics.items()}
        return {
            "seconds": round(seconds, 1),
            "cpu_idle_share": compute_ratio(idle_ticks, end.total_ticks - start.total_ticks),
            "server_cores": compute_ratio(
                end.server_cpu_seconds - start.server_cpu_seconds, seconds
            ),
            "disks": self.summarize_disks(self.run.hard_disks.list_healthy_disks()),
            "metrics": {name: round(value) for name, value in sorted(growth.items()) if value},
        }


class DiskMeter:
    """Measures from its creation."""

    def __init__(self, run: Run) -> None:
        self.run, self.start = run, Sample(run)

    def finish_window(self) -> Window:
        return Window(self.run, self.start, Sample(self.run))


def measure_window(run: Run, delay_s: float, duration_s: float) -> Window:
    time.sleep(delay_s)
    meter = DiskMeter(run)
    time.sleep(duration_s)
    return meter.finish_window()
