"""A disk of a full set hangs. No spare takes over, and status lists neither a takeover nor an obstacle.

The control run leaves the set empty enough.
"""

import time

from harness import MIB, finish_case
from spare_cluster import SpareCluster, parse_arguments

HUNG_DISK = "node3/disk0"
OBSERVATION_SECONDS = 120

arguments = parse_arguments(__doc__)
with SpareCluster(arguments.program, spare_delay="3s") as cluster:

    def get_hung_disk():
        return next(
            disk
            for node in cluster.get_status()["nodes"]
            for disk in node["disks"]
            if disk["id"] == HUNG_DISK
        )

    cluster.put_objects(40, 4 * MIB)
    cluster.wait_until_healthy()
    if not arguments.control:
        cluster.fill_disks()
    cluster.set_disk_fault(HUNG_DISK, "--stall")
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while (is_member := HUNG_DISK in cluster.list_members()) and time.monotonic() < deadline:
        time.sleep(2)
    moves = cluster.get_status()["moves"]
    print(
        {name: moves[name] for name in ("ready_spare_count", "takeovers", "drains", "departures")}
    )
    if is_member:
        print({name: get_hung_disk()[name] for name in ("state", "is_stalled", "is_full", "error")})
        print(*(line for line in cluster.describe_problems() if HUNG_DISK in line), sep="\n")
finish_case("hung_members_without_takeover", int(is_member), not is_member)
