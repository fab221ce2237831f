"""Reads the usage of CPUs, memory and TCP buffers from /proc."""

import os
from collections.abc import Iterable
from pathlib import Path

MIN_AVAILABLE_MEMORY_FRACTION = 0.15


def read_cpu_seconds(pids: Iterable[int]) -> float:
    """Return the total user and system CPU time of `pids`."""
    rows = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def read_cpu_ticks() -> tuple[int, int]:
    """Return the idle and total time of the CPUs that this process may use."""
    names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    rows = [list(map(int, fields[1:9])) for fields in lines if fields[0] in names]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def read_memory_mb(path: str, field: str) -> int:
    """Return 0 if `path` has no `field`, as for a process that has exited."""
    for line in Path(path).read_text().splitlines():
        if line.startswith(f"{field}:"):
            return round(int(line.split()[1]) * 1024 / 1e6)
    return 0


def read_peak_rss_mb(pids: Iterable[int]) -> list[int]:
    return [read_memory_mb(f"/proc/{pid}/status", "VmHWM") for pid in pids]


def is_memory_low() -> bool:
    minimum_mb = read_memory_mb("/proc/meminfo", "MemTotal") * MIN_AVAILABLE_MEMORY_FRACTION
    return read_memory_mb("/proc/meminfo", "MemAvailable") < minimum_mb


def read_tcp_pressure_ms() -> int:
    """Return the total duration of the kernel's finished TCP memory pressure periods."""
    names, values = map(str.split, Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index("TCPMemoryPressuresChrono")])
