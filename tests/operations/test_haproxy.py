"""The HAProxy example in front of a cluster that restarts one node at a time."""

import os
import random
import re
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from io import BytesIO
from pathlib import Path

from cluster import find_base_port, run_cluster, wait_until
from programs import REPOSITORY, build_command, run_process

MASTER = random.Random(1).randbytes(33 << 20)


def adapt_example(cluster, port):
    """Returns the example with only its addresses and its CA path replaced."""
    text = (REPOSITORY / "deploy/haproxy/haproxy.cfg").read_text()
    text = re.sub(r" +server store.*\n", "", text).replace("bind :9000", f"bind 127.0.0.1:{port}")
    for node in cluster.description["nodes"]:
        text += f"    server {node['name']} {node['endpoint'].removeprefix('https://')}\n"
    return text.replace("/etc/haproxy/barrow-ca.crt", cluster.ca_certificate)


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def restart_node(cluster, node, processes):
    """Follows the upgrade procedure of the runbook."""
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{node['pid']}").exists())
    processes.enter_context(run_process(node["command"]))
    status_command = build_command(cluster, "admin", "status")
    wait_until(lambda: subprocess.call(status_command, stdout=subprocess.DEVNULL) == 0)


def test_uploads_spread_over_nodes_and_survive_a_rolling_restart(tmp_path):
    with run_cluster("https", node_count=6) as cluster, ExitStack() as processes:
        nodes, port = cluster.description["nodes"], find_base_port(1)
        config_path = tmp_path / "haproxy.cfg"
        config_path.write_text(adapt_example(cluster, port))
        processes.enter_context(run_process(["haproxy", "-f", str(config_path)]))
        wait_until(lambda: is_listening(port))
        s3 = replace(cluster, endpoint=f"https://127.0.0.1:{port}").create_client()
        s3.create_bucket(Bucket="masters")

        keys = ["first"]
        s3.upload_fileobj(BytesIO(MASTER), "masters", keys[0])
        gateways = [replace(cluster, endpoint=node["endpoint"]) for node in nodes]
        assert sum(node.sum_metric("barrow_s3_received_bytes_total") > 0 for node in gateways) > 1

        with ThreadPoolExecutor(max_workers=1) as executor:
            restarts = [executor.submit(restart_node, cluster, node, processes) for node in nodes]
            while not restarts[-1].done():
                # Keys repeat, which bounds the live data on a slow machine.
                keys.append(f"master-{len(keys) % 8}")
                s3.upload_fileobj(BytesIO(MASTER), "masters", keys[-1])
            for restart in restarts:
                restart.result()

        for key in set(keys):
            assert s3.get_object(Bucket="masters", Key=key)["Body"].read() == MASTER
