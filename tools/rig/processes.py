"""Starts and stops processes, and reads their resource usage."""

import contextlib
import os
import shlex
import signal
import subprocess
import time
from pathlib import Path

STARTUP_TIMEOUT_S = 45
MIN_AVAILABLE_MEMORY_FRACTION = 0.15


def wait_until(condition, description, processes):
    deadline = time.monotonic() + STARTUP_TIMEOUT_S
    while not condition():
        for process in processes:
            if process.poll() is not None:
                raise RuntimeError(f"exit status {process.returncode}: {shlex.join(process.args)}")
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout of {STARTUP_TIMEOUT_S} s waiting for {description}")
        time.sleep(0.05)


def stop_process_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def terminate_process(process):
    process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout=10)


def start_process(stack, cpus, command, **popen_options):
    """Start `command` on `cpus` in a new process group that `stack` kills on exit."""
    command = ["taskset", "-c", cpus, *map(str, command)]
    process = subprocess.Popen(command, start_new_session=True, text=True, **popen_options)
    stack.callback(stop_process_group, process)
    return process


def read_cpu_seconds(pids):
    """Return the total user and system CPU time of `pids`."""
    rows = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def read_memory_mb(path, field):
    for line in Path(path).read_text().splitlines():
        if line.startswith(f"{field}:"):
            return round(int(line.split()[1]) * 1024 / 1e6)
    raise RuntimeError(f"{path} has no {field} field; the process exited during the run")


def read_peak_rss_mb(pids):
    return [read_memory_mb(f"/proc/{pid}/status", "VmHWM") for pid in pids]


def monitor_memory(load_process, low_memory):
    """Kill `load_process` and set `low_memory` before the machine runs out of memory."""
    minimum_mb = read_memory_mb("/proc/meminfo", "MemTotal") * MIN_AVAILABLE_MEMORY_FRACTION
    while load_process.poll() is None:
        if read_memory_mb("/proc/meminfo", "MemAvailable") < minimum_mb:
            low_memory.set()
            load_process.kill()
        time.sleep(0.1)


def read_tcp_pressure_ms():
    """Return the total duration of the kernel's finished TCP memory pressure periods."""
    names, values = map(str.split, Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index("TCPMemoryPressuresChrono")])


def compute_ratio(numerator, denominator):
    return round(numerator / denominator, 3) if denominator else None


def read_cpu_ticks():
    """Return the idle and total time of the CPUs that this process may use."""
    names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [list(map(int, row[1:9])) for row in rows if row[0] in names]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))
