"""The SDK for Ruby of Debian 12 sends no invocation id, so its retry replaces a later write.

With --control, the program adds the SDK's own plugin for that header, as docs/clients.md advises.
"""

import subprocess
import sys

from harness import Cluster, Relay, finish_case, wait_until
from sdk_clients import create_sdk_environment

BASE_PORT, RELAY_PORT = 20000, 20100
PLUGIN = (
    "require 'aws-sdk-core/plugins/invocation_id'; Aws::S3::Client.add_plugin(Aws::Plugins::InvocationId);"
    * ("--control" in sys.argv)
)
PROGRAM = f"""require 'aws-sdk-s3'; {PLUGIN}
Aws::S3::Client.new(endpoint: ENV['AWS_ENDPOINT_URL'], force_path_style: true).put_object(bucket: 'masters', key: 'film', body: 'draft')"""

with Cluster(sys.argv[1], BASE_PORT, node_count=3, disks_per_node=4) as cluster:
    relay = Relay(RELAY_PORT, BASE_PORT + 1)
    relay.forwards_replies.clear()
    with subprocess.Popen(
        ["ruby3.1", "-e", PROGRAM], env=create_sdk_environment(cluster, RELAY_PORT)
    ) as client:
        wait_until(
            lambda: cluster.send_request(0, "HEAD", "film").status == 200, 50, "the first attempt"
        )
        assert cluster.send_request(0, "PUT", "film", body=b"final").status == 200
        relay.reset_connections()
        relay.resume_traffic()
        assert client.wait(60) == 0
    content = bytes(cluster.send_request(0, "GET", "film").body)
    print(f"{content=}")
finish_case("undone_writes", int(content != b"final"), content == b"final")
