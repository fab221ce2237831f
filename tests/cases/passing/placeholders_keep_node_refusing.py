"""After one short stall, a node keeps refusing the SDK for Rust although its disks are idle.

Workers with that SDK's User-Agent, 3 attempts and a backoff of up to 1 and 2 s send small bodies through node0.
Each starts one PutObject every --period seconds at most. All disks stall once for --stall seconds; --control omits that.
The requests are UploadParts, 16 workers for each upload, or PutObjects with --objects.
"""

import asyncio
import collections
import os
import random
import sys
import time

from harness import Cluster, finish_case
from limits_common import BINARY, IS_CONTROL, AsyncClient, get_option, get_usage, read_metrics

WORKER_COUNT, PERIOD, STALL, DURATION = (
    get_option("workers", 400),
    get_option("period", 12.0),
    get_option("stall", 12.0),
    get_option("duration", 90),
)
BODY, WINDOW = os.urandom(get_option("size", 2000)), 10


async def run_load(cluster):
    client = AsyncClient(cluster, [0])
    client.user_agent = get_option("agent", "aws-sdk-rust/1.3.5 os/linux lang/rust/1.85.0")
    upload_ids = (
        [await client.create_upload(f"master{n}") for n in range(WORKER_COUNT // 16)]
        if "--objects" not in sys.argv
        else None
    )
    start, windows = time.monotonic(), collections.defaultdict(collections.Counter)

    async def run_worker(index):
        await asyncio.sleep(PERIOD * index / WORKER_COUNT)
        for sequence in range(500):
            begin = time.monotonic()
            key, query = (
                (
                    f"master{index // 16}",
                    {
                        "uploadId": upload_ids[index // 16],
                        "partNumber": sequence * 16 + index % 16 + 1,
                    },
                )
                if upload_ids
                else (f"o{index}-{sequence}", {})
            )
            for attempt in (1, 2, 3):
                reply = await client.send_attempt("PUT", key, query, BODY, attempt=attempt)
                window = windows[int((time.monotonic() - start) // WINDOW)]
                window["stored" if reply.status == 200 else f"refused_attempt_{attempt}"] += 1
                if reply.status == 200:
                    break
                await asyncio.sleep(random.random() * attempt)
            await asyncio.sleep(begin + PERIOD - time.monotonic())

    tasks = [asyncio.create_task(run_worker(index)) for index in range(WORKER_COUNT)]
    await asyncio.sleep(WINDOW)
    if not IS_CONTROL:
        await asyncio.to_thread(cluster.set_disk_fault, "all", "--stall")
        await asyncio.sleep(STALL)
        await asyncio.to_thread(cluster.set_disk_fault, "all", "--stall=false")
    print(f"no fault after {time.monotonic() - start:.0f}s")
    for index in range((WINDOW + DURATION) // WINDOW):
        await asyncio.sleep(start + (index + 1) * WINDOW - time.monotonic())
        metrics = await asyncio.to_thread(read_metrics, cluster, 0)
        print(
            f"until {(index + 1) * WINDOW}s:",
            dict(windows[index]),
            {n: metrics.get(f"barrow_admission_{n}") for n in ("permits_in_use", "queue_depth")},
            f"CPU seconds of all nodes: {sum(get_usage(cluster, node)['cpu'] for node in range(12)):.1f}",
        )
    for task in tasks:
        if task.done():
            task.result()
        task.cancel()
    return sum(count for name, count in windows[index].items() if name != "stored")


with Cluster(BINARY, 21000, settings=["s3.min_part_size=1B"]) as cluster:
    refusal_count = asyncio.run(run_load(cluster))
    finish_case("refusals_in_last_window", refusal_count, refusal_count == 0)
