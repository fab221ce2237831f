"""A listing waits for about 35 s instead of 25 s while 5 of 12 nodes are paused. --control kills them instead."""

import time

from harness import Cluster, describe_reply, finish_case
from limits_common import BINARY, IS_CONTROL

with Cluster(BINARY, 21000) as cluster:
    (cluster.kill_nodes if IS_CONTROL else cluster.pause_nodes)(*range(7, 12))
    start = time.monotonic()
    reply = cluster.send_request(
        0, "GET", "", {"list-type": 2}, headers={"user-agent": "aws-sdk-java/2.30.0"}, timeout=130
    )
    seconds = round(time.monotonic() - start, 1)
    print(describe_reply(reply))
    finish_case("listing_seconds", seconds, reply.status == 503 and seconds < 27)
