"""A node that one set's coordinator cannot reach keeps that set's old share of a quota, although its peers have the new one.

24 nodes form two sets without a common node. Only the link from the coordinator of the other set to the gateway is cut.
The bucket starts above its quota and is then emptied, and later the other way round. `--control` leaves the link intact.
"""

import sys
import time

from harness import MIB, Cluster, describe_reply, finish_case
from studio_client import get_admin_credentials, require_success, send_request

NODE_COUNT, OBJECT_COUNT, QUOTA_MIB, SETTLING_SECONDS = 24, 40, 10, 50

with Cluster(sys.argv[1], 21000, NODE_COUNT, settings=["placement.sample_count=1"]) as probe:
    members = [
        [int(disk.split("/")[0].removeprefix("node")) for disk in status["disks"]]
        for status in probe.get_status()["sets"]
    ]
coordinator, gateway, peer = members[1][0], members[0][5], members[0][6]

with Cluster(
    sys.argv[1],
    21000,
    NODE_COUNT,
    settings=["placement.sample_count=1"],
    relayed_links=[(coordinator, gateway)],
) as cluster:
    admin, relay = get_admin_credentials(cluster), cluster.relays[coordinator, gateway]
    set_quota = lambda size: cluster.run_command(
        "admin", "set-quota", "masters", size
    ).check_returncode()
    keys = []

    def fill_bucket():
        """Leaves about 20 MiB, all on set 1."""
        for index in range(OBJECT_COUNT):
            key = f"{index}.mov"
            require_success(
                send_request(cluster, peer, admin, "PUT", f"/masters/{key}", body=bytes(MIB))
            )
            if cluster.inspect_object(key)["set"] == 1:
                keys.append(key)
            else:
                require_success(send_request(cluster, peer, admin, "DELETE", f"/masters/{key}"))

    def set_link(is_cut):
        relay.hold_traffic() if is_cut and "--control" not in sys.argv else relay.resume_traffic()

    def check_gateway(expected_status):
        time.sleep(SETTLING_SECONDS)
        print(cluster.run_command("admin", "usage", "masters").stdout, end="")
        replies = {
            node: send_request(cluster, node, admin, "PUT", f"/masters/probe-{node}", body=b"1")
            for node in (peer, gateway)
        }
        health = send_request(cluster, gateway, admin, "GET", "/_barrow/health").status
        print(
            f"expected {expected_status}: peer {replies[peer].status}, gateway {replies[gateway].status} "
            f"{replies[gateway].code or ''}; its health check gets {health}"
        )
        return replies[gateway].status == expected_status

    fill_bucket()
    set_quota(f"{QUOTA_MIB}MiB")
    time.sleep(15)
    set_link(is_cut=True)
    while keys:
        require_success(send_request(cluster, peer, admin, "DELETE", f"/masters/{keys.pop()}"))
    require_success(send_request(cluster, peer, admin, "PUT", "/new-show"))
    cluster.run_command("admin", "set-quota", "new-show", "1TB").check_returncode()
    results = {"accepts_below_quota": check_gateway(200)}
    reply = send_request(cluster, gateway, admin, "PUT", "/new-show/1.mov", body=b"1")
    print("an empty bucket that got its quota during the fault:", describe_reply(reply))
    results["accepts_in_new_bucket"] = reply.status == 200

    set_link(is_cut=False)
    set_quota("1GiB")
    time.sleep(15)
    set_link(is_cut=True)
    fill_bucket()
    set_quota(f"{QUOTA_MIB}MiB")
    results["refuses_above_quota"] = check_gateway(403)
    finish_case("gateway", results, all(results.values()))
