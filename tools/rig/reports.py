"""The arithmetic of reports."""

import statistics
from collections.abc import Sequence
from typing import Any

Report = dict[str, Any]


def compute_ratio(numerator: float, denominator: float) -> float | None:
    return round(numerator / denominator, 3) if denominator else None


def compute_slope(points: Sequence[tuple[float, float]]) -> float:
    """Return the least-squares slope of the (x, y) `points`."""
    return statistics.linear_regression(*zip(*points)).slope
