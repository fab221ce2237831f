"""A bucket exceeds its quota with the parts of open uploads. The first node of its set is restarted with SIGTERM.

Expected: PutObject keeps getting 403 QuotaExceeded, and `admin usage` shows every upload or exits with 2.
--control leaves out the restart."""

import asyncio
import os
import re
import time

from harness import BUCKET, Cluster, finish_case, wait_until
from limits_common import BINARY, IS_CONTROL, AsyncClient, get_option, run_concurrently

UPLOAD_COUNT, PART_BODY, DISK_LATENCY = (
    get_option("uploads", 6000),
    os.urandom(4000),
    get_option("latency", "10ms"),
)


async def create_open_uploads(cluster):
    client = AsyncClient(cluster)

    async def create_open_upload(index):
        upload_id = await client.create_upload(f"upload-{index}")
        return (
            await client.send_request(
                "PUT", f"upload-{index}", {"uploadId": upload_id, "partNumber": 1}, PART_BODY
            )
        ).status

    assert set(await run_concurrently(48, range(UPLOAD_COUNT), create_open_upload)) == {200}


def put_probe(cluster):
    return cluster.send_request(5, "PUT", "probe", body=b"x").status


def read_usage(cluster):
    result = cluster.run_command("admin", "usage")
    match = re.search(r"(\d+) open uploads", result.stdout)
    return result.returncode, int(match[1]) if match else 0, result.stdout.strip()


with Cluster(BINARY, 20000, settings=["s3.min_part_size=1KiB"]) as cluster:
    asyncio.run(create_open_uploads(cluster))
    cluster.wait_until_healthy()
    cluster.run_command(
        "admin", "set-quota", BUCKET, f"{UPLOAD_COUNT * len(PART_BODY) * 95 // 100}B"
    )
    wait_until(lambda: put_probe(cluster) == 403, 40, "QuotaExceeded", 1)
    print("before:", read_usage(cluster)[2])
    cluster.set_disk_fault("all", f"--latency={DISK_LATENCY}")
    if not IS_CONTROL:
        cluster.processes[0].terminate()
        cluster.processes[0].wait()
        cluster.start_nodes(0)
        wait_until(
            lambda: cluster.set_disk_fault("all", f"--latency={DISK_LATENCY}").returncode == 0,
            20,
            "node0 to start",
        )
    start, accepted_times, wrong_usage_count = time.monotonic(), [], 0
    while time.monotonic() < start + 70:
        if put_probe(cluster) == 200:
            accepted_times.append(time.monotonic() - start)
        exit_code, listed_count, text = read_usage(cluster)
        if exit_code == 0 and listed_count != UPLOAD_COUNT:
            wrong_usage_count += 1
            print(f"after {time.monotonic() - start:.0f} s, exit code 0: {text}")
        time.sleep(1)
print("seconds at which PutObject got 200:", [round(seconds) for seconds in accepted_times])
finish_case(
    "accepted_writes,wrong_usage_reports",
    f"{len(accepted_times)},{wrong_usage_count}",
    not accepted_times and not wrong_usage_count,
)
