"""Upgrades from 0.5.0 under load, with a rollback of 3 nodes, and then kills nodes. --control omits the restarts."""

import collections
import os
import random
import threading
import time

from harness import (
    Cluster,
    build_part_list,
    compute_md5,
    describe_reply,
    find_xml_text,
    finish_case,
    start_thread,
    wait_until,
)
from limits_common import BINARY, IS_CONTROL

OLD = os.environ["BARROW_0_5_0"]
with Cluster(OLD, 21000, settings=["s3.min_part_size=1B", "garbage.grace_period=2s"]) as cluster:
    stop, objects, errors, counts, available = (
        threading.Event(),
        {},
        [],
        collections.Counter(),
        set(range(12)),
    )

    def send_with_retries(method, key, query=None, body=b""):
        if query is None:
            query = {}
        for attempt in range(3):
            reply = cluster.send_request(random.choice(list(available)), method, key, query, body)
            if 0 < reply.status < 500 and reply.code != "Truncated":
                return reply
            counts[describe_reply(reply)[:90]] += 1
            time.sleep(attempt + 0.5)
        errors.append(f"{method} {key} {query}: {describe_reply(reply)}")
        return reply

    def check_object(key):
        reply = send_with_retries("GET", key)
        if reply.status != 200 or compute_md5(reply.body) != objects[key]:
            errors.append(f"wrong GET {key}: {reply.status}")

    def write_objects(index):
        for sequence in range(400):
            if stop.wait(0.3):
                return
            key = f"k{index}-{sequence % 12}"
            objects.pop(key, None)
            bodies = [
                os.urandom(random.choice([100, 70_000, 900_000]))
                for _ in range(1 + 3 * (index % 2))
            ]
            if len(bodies) == 1:
                reply = send_with_retries("PUT", key, body=bodies[0])
            else:
                upload_id = find_xml_text(
                    send_with_retries("POST", key, {"uploads": ""}).body, "UploadId"
                )
                for number, body in enumerate(bodies, 1):
                    send_with_retries(
                        "PUT", key, {"uploadId": upload_id, "partNumber": number}, body
                    )
                reply = send_with_retries(
                    "POST",
                    key,
                    {"uploadId": upload_id},
                    build_part_list({n: compute_md5(b) for n, b in enumerate(bodies, 1)}),
                )
            if reply.status != 200:
                errors.append(f"write {key}: {describe_reply(reply)}")
                continue
            objects[key] = compute_md5(b"".join(bodies))
            counts["objects"] += 1
            check_object(key)
            if (
                f"<Key>{key}</Key>".encode()
                not in send_with_retries("GET", "", {"prefix": key}).body
            ):
                errors.append(f"{key} is not listed")

    def is_serving(node):
        return cluster.send_request(node, "HEAD", "", timeout=3).status == 200

    def restart_node(node, binary):
        available.discard(node)
        start = time.monotonic()
        cluster.processes[node].terminate()
        code = cluster.processes[node].wait()
        cluster.binary = binary
        cluster.start_nodes(node)
        wait_until(lambda: is_serving(node), 60, f"node{node}")
        available.add(node)
        time.sleep(1)
        print(
            node,
            os.path.basename(binary),
            "exit",
            code,
            f"{time.monotonic() - start:.1f}s",
            counts["objects"],
        )

    joins = [start_thread(write_objects, index) for index in range(4)]
    time.sleep(3)
    if not IS_CONTROL:
        for node in range(6):
            restart_node(node, BINARY)
        for node in range(3):
            restart_node(node, OLD)
        for node in [0, 1, 2, *range(6, 12)]:
            restart_node(node, BINARY)
        for _ in range(4):
            nodes = random.sample(range(12), 3)
            available.difference_update(nodes)
            cluster.kill_nodes(*nodes)
            time.sleep(3)
            cluster.start_nodes(*nodes)
            wait_until(lambda: all(map(is_serving, nodes)), 60, "restart")
            available.update(nodes)
    stop.set()
    [join() for join in joins]
    cluster.wait_until_healthy()
    print(cluster.run_command("admin", "status").stdout[:500])
    for node in range(12):
        text = (cluster.root / f"node{node}.log").read_text()
        print(
            node,
            "gaps",
            text.count("AuditGap"),
            {line[28:170] for line in text.splitlines() if " ERROR " in line or "panicked" in line},
        )
    cluster.kill_nodes(0, 3, 6, 9)
    available -= {0, 3, 6, 9}
    for key in objects:
        check_object(key)
    print(counts, errors[:10])
    finish_case("error_count", len(errors), not errors)
