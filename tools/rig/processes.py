"""Starts, waits for and stops processes."""

import concurrent.futures
import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeVar

Process = subprocess.Popen[str]
Argument = TypeVar("Argument")
Result = TypeVar("Result")

STARTUP_TIMEOUT_S = 90
MAX_THREAD_COUNT = 16


def wait_until(
    condition: Callable[[], object], description: str, processes: Iterable[Process]
) -> None:
    """Poll `condition`, and fail if one of `processes` exits first."""
    deadline = time.monotonic() + STARTUP_TIMEOUT_S
    while not condition():
        for process in processes:
            if process.poll() is not None:
                raise RuntimeError(f"exit status {process.returncode}: {process.args!r}")
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout of {STARTUP_TIMEOUT_S} s waiting for {description}")
        time.sleep(0.05)


def map_concurrently(
    function: Callable[[Argument], Result], arguments: Iterable[Argument]
) -> list[Result]:
    with concurrent.futures.ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
        return list(executor.map(function, arguments))


def run_command(*command: object, check: bool = True) -> str:
    """Return the standard output of `command`."""
    arguments = list(map(str, command))
    # A new session keeps a terminal's SIGINT from interrupting a cleanup command.
    return subprocess.run(
        arguments, check=check, stdout=subprocess.PIPE, text=True, start_new_session=True
    ).stdout


def stop_process_group(process: Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def wait_for_exit(process: Process, timeout_s: float) -> None:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout_s)


def start_process(
    stack: contextlib.ExitStack, cpus: str, command: Sequence[object], **popen_options: Any
) -> Process:
    """Start `command` on `cpus` in a new process group that `stack` kills on exit."""
    arguments = ["taskset", "-c", cpus, *map(str, command)]
    process = subprocess.Popen(arguments, start_new_session=True, text=True, **popen_options)
    stack.callback(stop_process_group, process)
    return process


def exit_on_termination_signals() -> None:
    """Make SIGTERM and SIGHUP raise SystemExit, so that every ExitStack is unwound."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
