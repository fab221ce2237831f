"""Where the time goes when every client uploads one master: the limit, the phases and the tail."""

import statistics
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from experiments import SET_SIZE, Experiment

Master = dict[str, Any]


def get_size(master: Master) -> int:
    return sum(master["acknowledged_bytes"].values())


def get_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[round(fraction * (len(values) - 1))]


def list_answer_seconds(recordings: list[dict[str, Any]], operation: str) -> list[int]:
    """Return the end of the second in which each request of `operation` was answered."""
    return [
        int(second) + 1
        for recording in recordings
        for second, histogram in recording["latencies"][operation].items()
        for _ in range(sum(histogram.values()))
    ]


def get_end_second(masters: list[Master]) -> float:
    return float(max(master["end_seconds"] for master in masters))


def print_set_group(name: str, sets: list[list[Master]], set_bytes_per_s: float) -> None:
    """Show whether the sets, each given by its masters, had more work or a lower rate."""
    limits = [sum(map(get_size, masters)) / set_bytes_per_s for masters in sets]
    ends = [get_end_second(masters) for masters in sets]
    print(
        f"{name} ({len(sets)}): {statistics.mean(map(len, sets)):.1f} masters, "
        f"{statistics.mean(limits):.0f} s of work, end at {statistics.mean(ends):.0f} s, "
        f"so {sum(limits) / sum(ends):.0%} of their roofline"
    )


def print_phases(recordings: list[dict[str, Any]], experiment: Experiment, disk_count: int) -> int:
    """Return the second in which 90% of the clients had finished."""
    all_masters = [master for recording in recordings for master in recording["masters"]]
    masters = [master for master in all_masters if master["outcome"] == "verified"]
    masters_by_set = defaultdict(list)
    for master in masters:
        masters_by_set[master["set"]].append(master)
    sets = sorted(masters_by_set.values(), key=get_end_second)

    set_bytes_per_s = experiment.compute_roofline(SET_SIZE)
    limit = sum(map(get_size, masters)) / experiment.compute_roofline(disk_count)
    placed_limit = max(sum(map(get_size, it)) for it in sets) / set_bytes_per_s
    print(f"Limit: {limit:.0f} s, or {placed_limit:.0f} s for the set with the most bytes")

    end_seconds = [master["end_seconds"] for master in masters]
    phases: dict[str, Sequence[float]] = {
        "Clients: Create answered": list_answer_seconds(recordings, "create"),
        "Clients: last part stored": [
            max(map(int, it["acknowledged_bytes"])) + 1 for it in masters
        ],
        "Clients: Complete answered": end_seconds,
        "Sets: last Complete answered": [get_end_second(it) for it in sets],
    }
    print(f"{'Second in which had finished':<32}{'half':>8}{'90%':>8}{'all':>8}")
    for name, seconds in phases.items():
        columns = (get_quantile(seconds, fraction) for fraction in (0.5, 0.9, 1))
        print(f"{name:<32}" + "".join(f"{value:>8.0f}" for value in columns))

    tail_index = len(sets) * 9 // 10
    if tail_index:
        print_set_group("The first 90% of the sets", sets[:tail_index], set_bytes_per_s)
    print_set_group("The last 10% of the sets", sets[tail_index:], set_bytes_per_s)
    return round(get_quantile(end_seconds, 0.9))
