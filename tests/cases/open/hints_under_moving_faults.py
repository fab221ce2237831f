"""Saturated disks, with stalls, pauses and kills of up to 3 nodes at a time. Masters must complete and read back. --control has no faults."""

import asyncio
import os
import random
import time

from harness import Cluster, build_part_list, compute_md5, describe_reply, finish_case
from limits_common import BINARY, IS_CONTROL, AsyncClient, get_option, list_exited_nodes

DURATION, BODY = get_option("duration", 110), os.urandom(256 << 10)


async def run_load(cluster):
    client, start, keys, failures, times = (
        AsyncClient(cluster, range(3)),
        time.monotonic(),
        [],
        [],
        [],
    )
    await client.upload_master("warm", BODY, 24, 4)

    async def write_masters(index):
        for sequence in range(50):
            if time.monotonic() > start + DURATION:
                return
            key, part_count = f"m{index}-{sequence}", random.randrange(8, 50)
            upload_id, semaphore = await client.create_upload(key), asyncio.Semaphore(12)

            async def send_part(number):
                async with semaphore:
                    return (
                        await client.send_request(
                            "PUT", key, {"uploadId": upload_id, "partNumber": number}, BODY
                        )
                    ).status

            statuses = await asyncio.gather(*map(send_part, range(1, part_count + 1)))
            begin = time.monotonic()
            reply = await client.send_request(
                "POST",
                key,
                {"uploadId": upload_id},
                build_part_list({n: compute_md5(BODY) for n in range(1, part_count + 1)}),
                timeout=100,
            )
            times.append(round(time.monotonic() - begin))
            keys.append((key, part_count)) if reply.status == 200 else failures.append(
                (key, set(statuses), describe_reply(reply))
            )

    def inject_faults():
        while not IS_CONTROL and time.monotonic() < start + DURATION - 20:
            nodes, kind = random.sample(range(3, 12), 3), random.choice(["stall", "pause", "kill"])
            if kind == "stall":
                [cluster.set_disk_fault(f"node{n}/disk0", "--stall") for n in nodes]
            else:
                (cluster.pause_nodes if kind == "pause" else cluster.kill_nodes)(*nodes)
            time.sleep(random.uniform(5, 14))
            if kind == "pause":
                cluster.resume_nodes(*nodes)
            if kind == "kill":
                cluster.start_nodes(*nodes)
                time.sleep(1.5)
            [
                cluster.set_disk_fault(f"node{n}/disk0", "--stall=false", "--bandwidth=400KB")
                for n in nodes
            ]
            time.sleep(random.uniform(1, 5))

    await asyncio.gather(asyncio.to_thread(inject_faults), *map(write_masters, range(4)))
    print("Complete seconds", times, dict(client.failures), failures)
    return keys, len(failures)


with Cluster(BINARY, 21000, settings=["s3.min_part_size=1B"]) as cluster:
    cluster.set_disk_fault("all", "--bandwidth=400KB")
    keys, error_count = asyncio.run(run_load(cluster))
    print(
        "holders",
        [len(cluster.inspect_object(key)["holders"]) for key, _ in keys],
        "exited",
        list_exited_nodes(cluster),
    )
    cluster.run_command("fault", "clear", "--disk=all")
    cluster.wait_until_healthy()
    cluster.kill_nodes(3, 5, 8, 11)
    error_count += sum(
        cluster.send_request(0, "GET", key).body != BODY * part_count for key, part_count in keys
    )
    finish_case("error_count", error_count, error_count == 0)
