"""The description of a workload, and the workloads of run.py."""

import dataclasses
from typing import Any

NODE_COUNT = 12
DATA_SHARD_COUNT = 8
MIB = 1 << 20


@dataclasses.dataclass(frozen=True)
class Variant:
    """One workload of a profile. `storage` is "tmpfs", "disk", "faultfs" or "hddsim"."""

    name: str
    load_arguments: str
    storage: str = "faultfs"
    part_size: int = 8 * MIB
    # Any of "dead", "trickle" and "straggle"; on hddsim also "moving" and "aged".
    faults: tuple[str, ...] = ()
    # Permits per node to run with; 0 selects the system's default admission.
    permits: tuple[int, ...] = (0,)
    # Barrow's configuration keys, each as KEY=VALUE.
    settings: tuple[str, ...] = ()
    # Whether clients and nodes all connect with TLS.
    uses_tls: bool = False
    # Barrow's spares, which stay unmounted unless the benchmark mounts one.
    spares_per_node: int = 0

    @property
    def shard_size(self) -> int:
        return self.part_size // DATA_SHARD_COUNT


CPU_LOAD = "--clients 24 --parts-in-flight 8 --parts 16"
STEADY_LOAD = "--clients 12 --parts 24-40 --masters-per-client 3"
PEAK_OPTIONS: dict[str, Any] = {"part_size": 5 * MIB, "permits": (0, 32)}
PEAK_4X_LOAD = "--clients 96 --parts 16-32"
HDD_LOAD = "--clients 8 --parts-in-flight 4 --parts 24 --deadline 240 --read-window 25"
HDD_LOAD += " --verify-deadline 180"
PROFILES = {
    "cpu": [
        Variant(payload, f"{CPU_LOAD} --payload {payload}", "tmpfs", 64 * MIB)
        for payload in ("unsigned", "signed")
    ],
    "tls": [Variant("default", CPU_LOAD, "tmpfs", 64 * MIB, uses_tls=True)],
    "disk": [Variant("default", "--clients 12 --parts 18", "disk", 64 * MIB)],
    "healthy": [Variant("default", STEADY_LOAD)],
    "straggle": [Variant("default", STEADY_LOAD, faults=("straggle",))],
    "trickle": [Variant("default", STEADY_LOAD, faults=("trickle",))],
    "degraded-peak": [
        Variant("4x", PEAK_4X_LOAD, faults=("straggle", "trickle", "dead"), **PEAK_OPTIONS)
    ],
    "overload": [
        Variant("4x", PEAK_4X_LOAD, **PEAK_OPTIONS),
        Variant("12x", "--clients 288 --parts 16 --deadline 80", **PEAK_OPTIONS),
    ],
    "hdd": [Variant("default", HDD_LOAD, "hddsim", 64 * MIB)],
    "small": [
        Variant(size, f"--clients 96 --object-size {size} --objects-per-client {count}", "tmpfs")
        for size, count in (("4KiB", 300), ("1MiB", 100))
    ],
}
