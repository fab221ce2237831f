#!/usr/bin/env python3
"""Time a video player's range reads on hard disks: alone, beside downloads, and during a refill.

Takes the options of run.py, with `--system barrow --profile hdd`. It needs boto3.
"""

import itertools
import random
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from harness import Run
from processes import map_concurrently
from profiles import MIB, NODE_COUNT, Variant
from refill import measure_refill
from reports import Report
from run import run_profile
from s3_client import create_client
from server_cluster import Cluster

BUCKET = "masters"
MASTER_COUNT = 8
PART_COUNT = 8
PART_SIZE = 64 * MIB
RANGE_SIZE = 2 * MIB
PLAYER_COUNT = 2
PHASE_SECONDS = 15
REFILL_TIMEOUT_S = 600
VARIANT = Variant("ranges", "", "hddsim", PART_SIZE, settings=("storage.require_mount_point=true",))


class Masters:
    """Objects whose parts all have the same random bytes, rotated by the part's index."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.random = random.Random(seed)
        self.content = self.random.randbytes(PART_SIZE) * 2
        self.clients = [create_client(cluster, index, 5) for index in range(NODE_COUNT)]

    def get_content(self, master: int, part: int, offset: int, size: int) -> bytes:
        start = master * PART_COUNT + part + offset
        return self.content[start : start + size]

    def upload_master(self, master: int) -> None:
        client, target = self.clients[master], {"Bucket": BUCKET, "Key": str(master)}
        target["UploadId"] = client.create_multipart_upload(**target)["UploadId"]
        parts = []
        for part in range(PART_COUNT):
            body = self.get_content(master, part, 0, PART_SIZE)
            reply = client.upload_part(**target, PartNumber=part + 1, Body=body)
            parts.append({"PartNumber": part + 1, "ETag": reply["ETag"]})
        client.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})

    def download_master(self, master: int) -> None:
        body = self.clients[master].get_object(Bucket=BUCKET, Key=str(master))["Body"]
        while body.read(MIB):
            pass

    def time_range_read(self) -> float:
        master, part = self.random.randrange(MASTER_COUNT), self.random.randrange(PART_COUNT)
        offset = self.random.randrange(PART_SIZE - RANGE_SIZE)
        start = part * PART_SIZE + offset
        started_at = time.monotonic()
        reply = self.random.choice(self.clients).get_object(
            Bucket=BUCKET, Key=str(master), Range=f"bytes={start}-{start + RANGE_SIZE - 1}"
        )
        body = reply["Body"].read()
        duration = time.monotonic() - started_at
        if body != self.get_content(master, part, offset, RANGE_SIZE):
            raise RuntimeError(f"master {master} has wrong bytes after offset {start}")
        return duration


def measure_latency(masters: Masters, task: Callable[[], Any]) -> Report:
    """Read ranges while `task` runs, and return their latencies and its result."""

    def read_ranges(running: Future[Any]) -> list[float]:
        durations = []
        while not running.done():
            durations.append(masters.time_range_read())
        return durations

    with ThreadPoolExecutor(PLAYER_COUNT + 1) as executor:
        running = executor.submit(task)
        players = executor.map(read_ranges, [running] * PLAYER_COUNT)
    durations = list(itertools.chain.from_iterable(players))
    percentiles = statistics.quantiles(durations, n=100, method="inclusive")
    latencies = {f"p{rank}_ms": round(1000 * percentiles[rank - 1]) for rank in (50, 90, 99)}
    return latencies | {"read_count": len(durations), "task": running.result()}


def run_workload(run: Run) -> Report:
    masters = Masters(run.cluster, run.seed)
    masters.clients[0].create_bucket(Bucket=BUCKET)
    map_concurrently(masters.upload_master, range(MASTER_COUNT))
    tasks: dict[str, Callable[[], Any]] = {
        "alone": lambda: time.sleep(PHASE_SECONDS),
        "downloads": lambda: len(map_concurrently(masters.download_master, range(MASTER_COUNT))),
        "refill": lambda: measure_refill(run, 0, REFILL_TIMEOUT_S)[1],
    }
    report: Report = {}
    for name, task in tasks.items():
        run.disk_set.drop_page_caches()
        run.disk_set.apply_faults(is_throttled=True)
        report[name] = measure_latency(masters, task)
    return report | {"s3load_exit_status": 0}


if __name__ == "__main__":
    sys.exit(run_profile(__doc__, {"hdd": [VARIANT]}, run_workload))
