"""A cluster of 12 nodes with correct clocks gets 4 nodes whose clocks are an hour ahead, or with --clocks behind.

An added node must serve a correct client or answer 503, and must not serve an expired URL. Status must name its clock.
The control run gives only one added node a wrong clock.
"""

import time
import urllib.error
import urllib.request
from unittest import mock

from harness import describe_reply, finish_case
from operator_common import add_nodes, create_client, parse_arguments, print_command
from spare_cluster import SpareCluster


def fetch_status(url):
    try:
        return urllib.request.urlopen(url, timeout=30).status
    except urllib.error.HTTPError as error:
        return error.code


arguments = parse_arguments(__doc__, clocks=["ahead", "behind"])
with SpareCluster(arguments.program, 12, 1, 0, uses_clock_shim=True) as cluster:
    cluster.put_objects(1, 1000)
    indexes, options = add_nodes(
        cluster, 4, "--disks", "disk{0..2}", "--accept-lower-tolerance", starts_nodes=False
    )
    for index in indexes[:1] if arguments.control else indexes:
        cluster.set_clock_offset(index, 3600 if arguments.clocks == "ahead" else -3600)
    cluster.start_nodes(*indexes)
    if print_command(cluster, "cluster", "expand", *options, "--timeout=30s").returncode:
        finish_case("expansion", "refused", not arguments.control)
    time.sleep(8)
    port, failures = cluster.get_s3_port(indexes[0]), []
    replies = [
        cluster.send_request(0, "PUT", "master", body=b"content", port=port) for _ in range(10)
    ]
    health_status = fetch_status(f"http://127.0.0.1:{port}/_barrow/health")
    print(f"PUT: {describe_reply(replies[-1])}\nhealth_status={health_status}")
    failures += ["correct_client_gets_403"] * any(reply.status == 403 for reply in replies)

    import datetime

    import botocore.auth

    signing_time = datetime.datetime.utcnow() - datetime.timedelta(seconds=3660)
    with mock.patch.object(botocore.auth, "get_current_datetime", lambda *_, **__: signing_time):
        urls = [
            create_client(cluster, node_port - cluster.base_port).generate_presigned_url(
                "get_object", {"Bucket": "masters", "Key": "master0"}, 900
            )
            for node_port in (cluster.base_port, port)
        ]
    url_statuses = [fetch_status(url) for url in urls]
    print(
        f"URL that expired 46 minutes ago: old_node={url_statuses[0]} added_node={url_statuses[1]}"
    )
    failures += ["expired_url_is_served"] * (200 in url_statuses)

    problems = cluster.describe_problems()
    print(f"status_exit_code={cluster.get_status_code()}", *problems[:3], sep="\n")
    failures += ["status_omits_clock"] * (
        not any(line.startswith("node12") and "clock" in line for line in problems)
    )
finish_case("failures", failures, not failures)
