#!/usr/bin/env python3
"""Time a video player's range reads on hard disks: alone, beside downloads, and during a refill.

Takes the options of run.py, with `--system barrow --profile hdd`. It needs boto3.
"""

import argparse
import contextlib
import functools
import itertools
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import run
from botocore.config import Config
from disks import apply_faults, create_hard_disk, drop_page_caches, map_disks
from hdd import HardDisk
from maintenance import refill_disk
from profiles import MIB, Variant
from systems import Cluster

Report = dict[str, Any]

BUCKET = "masters"
MASTER_COUNT = 8
PART_COUNT = 8
PART_SIZE = 64 * MIB
RANGE_SIZE = 2 * MIB
PLAYER_COUNT = 2
PHASE_SECONDS = 15
VARIANT = Variant("ranges", "", "hddsim", PART_SIZE, settings=("storage.require_mount_point=true",))


class Masters:
    """Objects whose parts all have the same random bytes, rotated by the part's index."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.random = random.Random(seed)
        self.content = self.random.randbytes(PART_SIZE) * 2
        self.clients = [
            boto3.client(
                "s3",
                endpoint_url=f"http://{endpoint.removeprefix('http://')}",
                aws_access_key_id=cluster.access_key,
                aws_secret_access_key=cluster.secret_key,
                region_name="us-east-1",
                config=Config(response_checksum_validation="when_required"),
            )
            for endpoint in cluster.endpoints
        ]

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


def run_workload(
    outer_stack: contextlib.ExitStack,
    stack: contextlib.ExitStack,
    options: argparse.Namespace,
    variant: Variant,
    cluster: Cluster,
    disks: list[HardDisk],
    seed: int,
) -> Report:
    # The spare disk must outlive the servers, which `stack` stops.
    directory = outer_stack.enter_context(tempfile.TemporaryDirectory(dir=options.tmpfs_directory))
    spare_disk = create_hard_disk(outer_stack, options, Path(directory) / "spare")
    stack.callback(spare_disk.unmount_file_system)
    masters = Masters(cluster, seed)
    masters.clients[0].create_bucket(Bucket=BUCKET)
    map_disks(masters.upload_master, range(MASTER_COUNT))
    tasks: dict[str, Callable[[], Any]] = {
        "alone": lambda: time.sleep(PHASE_SECONDS),
        "downloads": lambda: len(map_disks(masters.download_master, range(MASTER_COUNT))),
        "refill": lambda: refill_disk(options, variant, disks, spare_disk)[0],
    }
    report: Report = {}
    for name, task in tasks.items():
        drop_page_caches(options, variant, disks)
        apply_faults(options, variant, disks, throttled=True)
        report[name] = measure_latency(masters, task)
    return report | {"s3load_exit_status": 0}


if __name__ == "__main__":
    with contextlib.ExitStack() as main_stack:
        sys.exit(run.main({"hdd": [VARIANT]}, functools.partial(run_workload, main_stack)))
