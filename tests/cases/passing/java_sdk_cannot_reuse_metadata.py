"""Version 1 of the SDK for Java cannot send the ObjectMetadata of a response back, as in a copy that changes one entry.

Barrow spells `content-length` in lower case. The SDK removes that header from a request only as `Content-Length`.
With --control, the relay changes the case of this one header in responses.
"""

import subprocess
import sys
from pathlib import Path

from harness import Cluster, Relay, finish_case
from sdk_clients import build_java_command, create_sdk_environment

BASE_PORT, RELAY_PORT = 20000, 20100


class CapitalizingRelay(Relay):
    def copy_bytes(self, source, destination, gate, is_reply):
        try:
            while data := source.recv(1 << 18):
                destination.sendall(
                    data.replace(b"\r\ncontent-length:", b"\r\nContent-Length:")
                    if is_reply
                    else data
                )
        except OSError:
            pass


with Cluster(sys.argv[1], BASE_PORT, node_count=3, disks_per_node=4) as cluster:
    relay = CapitalizingRelay(RELAY_PORT, BASE_PORT)
    environment = create_sdk_environment(
        cluster, RELAY_PORT if "--control" in sys.argv else BASE_PORT
    )
    command = build_java_command(cluster, 1, Path(__file__).with_name("CopyMetadata.java"))
    output = subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=200
    ).stdout
    results = [line for line in output.splitlines() if line.startswith(("SUCCEEDED", "FAILED"))]
    assert len(results) == 2, output
    print(*results, sep="\n")
failure_count = sum(line.startswith("FAILED") for line in results)
finish_case("failed_calls", failure_count, failure_count == 0)
