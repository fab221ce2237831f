"""Version 2 of the SDK for Java fails a call after one attempt if its node dies after the early 200.

One of 4 nodes is killed 27 s into a CopyObject on slow disks, and the relay sends new connections to another node, as a load
balancer does. The disks are fast again from then on. With --complete, the call is a Complete that rebuilds shards.
With --netty, the asynchronous client makes the copy.
With --control, the node is killed after 20 s, before the early 200, and the SDK retries.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from harness import MIB, Cluster, Relay, compute_md5, finish_case
from sdk_clients import build_java_command, create_sdk_environment

BASE_PORT, RELAY_PORT = 20000, 20100
USES_NETTY = "--netty" in sys.argv
with Cluster(sys.argv[1], BASE_PORT, node_count=4, disks_per_node=3) as cluster:
    relay, content, arguments = Relay(RELAY_PORT, BASE_PORT), os.urandom(64 * MIB), []
    if "--complete" in sys.argv:
        arguments = [cluster.create_upload(1, "film"), compute_md5(content)]
        assert cluster.upload_part(1, "film", arguments[0], 1, content).status == 200
    else:
        assert cluster.send_request(1, "PUT", "incoming", body=content).status == 200
    command = build_java_command(
        cluster, 2, Path(__file__).with_name("LongRequest.java"), *arguments
    )
    with subprocess.Popen(
        command,
        env=create_sdk_environment(cluster, RELAY_PORT)
        | ({"USES_NETTY": "1"} if USES_NETTY else {}),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    ) as client:
        try:
            assert client.stdout.readline() == "READY\n"
            if arguments:
                paths = [paths for _, paths in sorted(cluster.list_upload_files("film").items())]
                for path in (
                    path
                    for disk_paths in paths[-4:]
                    for path in disk_paths
                    if path.endswith(".shard")
                ):
                    cluster.set_disk_fault("all", "--bandwidth=200KB").check_returncode()
                    os.remove(path)
            cluster.set_disk_fault("all", "--bandwidth=200KB").check_returncode()
            print(file=client.stdin, flush=True)
            time.sleep(20 if "--control" in sys.argv else 32 if USES_NETTY else 27)
            assert client.poll() is None, (
                f"the call has ended before the fault: {client.stdout.read()}"
            )
            relay.target_port = BASE_PORT + 1
            cluster.kill_nodes(0)
            cluster.start_nodes(0)
            cluster.run_command("fault", "clear", "--disk=all")
            output = client.communicate(timeout=150)[0].strip()
        finally:
            client.kill()
    print(output, f"head_status={cluster.send_request(1, 'HEAD', 'film').status}", sep="\n")
finish_case("failed_calls", int(output != "SUCCEEDED"), output == "SUCCEEDED")
