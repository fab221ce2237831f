"""The state of every disk and node in each second. Every host derives the same from the seed."""

import dataclasses
import json
import random
import subprocess
from collections import Counter
from typing import Any

from experiments import Experiment, Site

# A disk takes 78 MB/s at peak, and a slow one 1 MB/s.
SLOW_DISK_RATIO = 78
SLOW_SET_RATIO = 10
MAX_BAD_DISKS_PER_SET = 3
STALL_PERIOD_S, MAX_STALL_S = 20, 5
UNCAPPED_BYTES_PER_S = 10**9


@dataclasses.dataclass(frozen=True)
class Condition:
    """The fields are those of `barrow bench sweep --dry-run --json`."""

    speed_share: float = 1
    latency_seconds: float = 0
    straggle_rate: float = 0
    straggle_seconds: float = 3
    error_rate: float = 0
    is_stalled: bool = False

    def list_options(self, healthy_bytes_per_s: int) -> list[str]:
        return [
            f"--bandwidth={healthy_bytes_per_s * self.speed_share:.0f}",
            f"--latency={self.latency_seconds * 1000:.0f}ms",
            f"--straggle-rate={self.straggle_rate}",
            f"--straggle-delay={self.straggle_seconds * 1000:.0f}ms",
            f"--error-rate={self.error_rate}",
            f"--stall={json.dumps(self.is_stalled)}",
        ]


DEAD = Condition(error_rate=1)
SLOW = Condition(speed_share=1 / SLOW_DISK_RATIO)
STALLED = Condition(is_stalled=True)


@dataclasses.dataclass(frozen=True)
class DiskFault:
    condition: Condition
    start_second: float = float("-inf")
    kind: str = "constant"
    period_seconds: int = 1

    def find_member(self, first_member: int, second: float) -> int | None:
        """Return the index in its set of the disk that has the fault in `second`."""
        if second < self.start_second:
            return None
        if self.kind == "constant":
            return first_member
        step, offset = divmod(int(second - self.start_second), self.period_seconds)
        if self.kind == "irregular":
            generator = random.Random(f"{self.start_second} {step}")
            start = generator.randrange(self.period_seconds - MAX_STALL_S)
            is_active = start <= offset < start + generator.randint(1, MAX_STALL_S)
            return generator.randrange(12) if is_active else None
        if self.kind == "moving":
            return (first_member + step) % 12
        return None if step % 2 else first_member


def draw_sweep_faults(binary: str, seed: int, count: int) -> list[DiskFault]:
    options = [f"--seed={seed}", f"--count={count}", "--dry-run", "--json"]
    output = subprocess.check_output([binary, "bench", "sweep", *options])
    faults: list[dict[str, Any]] = [json.loads(line) for line in output.splitlines()[:count]]
    return [
        DiskFault(Condition(**fault["condition"]), fault["start_second"], **fault["pattern"])
        for fault in faults
    ]


class FaultPlan:
    def __init__(self, experiment: Experiment, site: Site, seed: int, binary: str) -> None:
        self.experiment = experiment
        faults, generator = experiment.faults, random.Random(seed)
        lost, starved, replaced = generator.sample([node["name"] for node in site.nodes], 3)
        self.lost_node = lost if faults.has_lost_node else None
        self.starved_node = starved if faults.has_starved_node else None
        self.replaced_node = None if faults.replacement_second is None else replaced
        # Each fault with the disks of its set and the index of its first one.
        self.disk_faults: list[tuple[DiskFault, list[str], int]] = []
        self.slow_set_disks: set[str] = set()

        pending = [DiskFault(SLOW)] * faults.slow_disk_count
        pending += [
            DiskFault(SLOW, -generator.uniform(0, 20), "moving", generator.randint(20, 30))
            for _ in range(faults.moving_fault_count)
        ]
        pending += [
            DiskFault(STALLED, -generator.uniform(0, 20), "irregular", STALL_PERIOD_S)
            for _ in range(faults.stalling_fault_count)
        ]
        pending += [DiskFault(DEAD)] * faults.dead_disk_count
        if faults.random_disk_count:
            pending += draw_sweep_faults(binary, seed, faults.random_disk_count)
        if pending or faults.slow_set_count:
            status = json.loads(site.run_command("admin", "status", "--json").stdout)
            sets: list[list[str]] = [it["disks"] for it in status["sets"]]
            self.slow_set_disks.update(*generator.sample(sets, faults.slow_set_count))
            self.assign_disks(pending, sets, generator)

    def assign_disks(
        self, pending: list[DiskFault], sets: list[list[str]], generator: random.Random
    ) -> None:
        """Give each fault a random disk, so that every set keeps a write quorum."""
        bad_nodes = {self.lost_node, self.starved_node, self.replaced_node}
        bad_counts: Counter[int] = Counter()
        candidates = []
        for set_index, disks in enumerate(sets):
            for member, disk in enumerate(disks):
                if disk.partition("/")[0] in bad_nodes:
                    bad_counts[set_index] += 1
                else:
                    candidates.append((set_index, member))
        generator.shuffle(candidates)
        for set_index, member in candidates:
            if pending and bad_counts[set_index] < MAX_BAD_DISKS_PER_SET:
                bad_counts[set_index] += 1
                self.disk_faults.append((pending.pop(), sets[set_index], member))

    def list_options(self, disk: str, second: float) -> list[str]:
        """Return the options of `barrow fault set` for `disk` in `second` of the load."""
        is_released = second >= self.experiment.release_second
        condition = Condition(straggle_rate=self.experiment.faults.straggle_rate)
        for fault, disks, first_member in self.disk_faults:
            member = fault.find_member(first_member, min(second, self.experiment.release_second))
            # A fault that moves onto a dead disk does not revive it.
            if member is not None and disks[member] == disk and condition != DEAD:
                is_lost = fault.kind == "constant" and fault.condition == DEAD
                condition = fault.condition if is_lost or not is_released else Condition()
        ratio = SLOW_SET_RATIO if disk in self.slow_set_disks else 1
        bytes_per_s = self.experiment.disk_bytes_per_s // ratio
        if is_released:
            condition = Condition(error_rate=condition.error_rate)
            bytes_per_s = UNCAPPED_BYTES_PER_S
        return condition.list_options(bytes_per_s)
