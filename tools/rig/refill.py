"""Replaces a disk, and measures how fast it gets its shards back."""

import os
import time

from disk_sets import REPLACED_DISK_INDEX
from disk_time import DiskMeter, Window
from harness import Run
from hdd import HardDisk
from reports import Report, compute_slope

POLL_INTERVAL_S = 0.5
# Fewer rebuilds run concurrently at the end of a refill, so only this much of it is measured.
MEASURED_FRACTION = 0.9


def list_shard_names(disk: HardDisk) -> set[str]:
    return {os.path.basename(path) for path in disk.list_files() if path.endswith(".shard")}


def measure_refill(run: Run, delay_s: float, duration_s: float) -> tuple[Window, Report]:
    """Replace a disk, and measure from `delay_s` after that.

    The window ends after `duration_s`, or when the refill is nearly complete. Barrow's rate counts
    only the shards that the old disk had. Ceph has no files, so its rate counts all written bytes.
    """
    names = list_shard_names(run.hard_disks.disks[REPLACED_DISK_INDEX])
    new_disk = run.hard_disks.replace_disk()
    run.cluster.adopt_disk(REPLACED_DISK_INDEX, new_disk)
    start_time = time.monotonic()
    # The seconds since `start_time`, and the shards that had returned.
    points: list[tuple[float, int]] = []

    def count_shards_until(end_s: float) -> None:
        while (elapsed_s := time.monotonic() - start_time) < end_s:
            points.append((elapsed_s, len(names & list_shard_names(new_disk))))
            if points[-1][1] > len(names) * MEASURED_FRACTION:
                return
            time.sleep(POLL_INTERVAL_S)

    count_shards_until(delay_s)
    meter, first_index = DiskMeter(run), len(points)
    count_shards_until(delay_s + duration_s)
    window = meter.finish_window()
    if len(points) < first_index + 2:
        raise RuntimeError(f"the refill of {len(names)} shards ended within delay_s={delay_s}")
    target = window.summarize_disks([new_disk])
    shard_mb = run.variant.shard_size / 1e6
    shard_mb_s = compute_slope(points[first_index:]) * shard_mb * run.options.time_scale
    return window, {
        "refill_mb_s": round(shard_mb_s if names else target["written_mb_s"], 1),
        "first_shard_s": next((round(seconds, 1) for seconds, count in points if count), None),
        "shard_count": points[-1][1],
        "expected_count": len(names),
        "target_disk": target,
    }
