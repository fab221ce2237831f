#!/usr/bin/env python3
"""Show how many masters each set had in progress, and what goodput it reached with that many."""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path

MASTER_COUNT_CLASSES = [(0, 0), (1, 1), (2, 2), (3, 4), (5, 8), (9, 12), (13, 20), (21, 9999)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--warmup", type=int, required=True, help="initial seconds to omit")
    parser.add_argument("paths", type=Path, nargs="+", metavar="RECORDING.json")
    options = parser.parse_args()
    recordings = [json.loads(path.read_text()) for path in options.paths]
    masters = [master for recording in recordings for master in recording["masters"]]
    seconds = range(options.warmup, min(recording["stop_second"] or 0 for recording in recordings))
    if not seconds:
        parser.error(f"the run needs a --duration longer than --warmup {options.warmup}")

    master_counts: Counter[tuple[int, int]] = Counter()
    byte_counts: Counter[tuple[int, int]] = Counter()
    for master in masters:
        for second in range(round(master["start_seconds"]), round(master["end_seconds"])):
            master_counts[master["set"], second] += 1
        if master["outcome"] == "verified":
            for second, byte_count in master["acknowledged_bytes"].items():
                byte_counts[master["set"], int(second)] += byte_count

    sets = {master["set"] for master in masters}
    rates = defaultdict(list)
    for sample in ((set_index, second) for set_index in sets for second in seconds):
        limits = next(pair for pair in MASTER_COUNT_CLASSES if master_counts[sample] <= pair[1])
        rates[limits].append(byte_counts[sample] / 1e6)
    print(f"{'Masters in the set':<20}{'Share of time':>14}{'MB/s':>10}")
    for (minimum, maximum), values in sorted(rates.items()):
        share = len(values) / len(sets) / len(seconds)
        print(f"{f'{minimum} to {maximum}':<20}{share:>14.1%}{statistics.mean(values):>10.2f}")
    print(f"The busiest set had {max(master_counts.values())} masters.")


if __name__ == "__main__":
    main()
