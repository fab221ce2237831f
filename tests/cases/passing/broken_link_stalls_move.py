"""One or two broken links stall a drain or a takeover (known issues). The control run leaves the links intact.

- `drain`: the link between set 0's first two nodes is broken, and their movers replace each other's target.
- `spare-node`: the mover cannot reach the node that has all spares.
- `two-movers`: the first two movers cannot reach the same node of another set, and another node dies.
"""

import time
from pathlib import Path

from harness import MIB, Relay, finish_case
from spare_cluster import BASE_PORT, SpareCluster, parse_arguments

arguments = parse_arguments(__doc__, case=["drain", "spare-node", "two-movers"])


def insert_relay(cluster, source, target):
    """Restarts node `source` with the address of a relay for node `target`."""
    port, relay_port = (
        cluster.list_node_entries()[target]["rpc_port"],
        BASE_PORT + 100 + len(cluster.relays),
    )
    cluster.relays[source, target] = Relay(relay_port, port)
    text = (
        Path(cluster.config)
        .read_text()
        .replace(f"rpc_port = {port}\n", f"rpc_port = {relay_port}\n")
    )
    (cluster.root / f"node{source}.toml").write_text(text)
    cluster.kill_nodes(source)
    cluster.start_nodes(source)
    cluster.wait_until_healthy()


def break_links(cluster):
    for relay in [] if arguments.control else cluster.relays.values():
        relay.close_listener()
        relay.reset_connections()


def wait_for_move(cluster, disk, timeout):
    """Returns whether the member of `disk` has moved within `timeout` seconds."""
    targets, deadline = [], time.monotonic() + timeout
    while (
        disk in (status := cluster.get_status())["sets"][0]["disks"] and time.monotonic() < deadline
    ):
        targets += [
            drain["target"]
            for drain in status["moves"]["drains"]
            if targets[-1:] != [drain["target"]]
        ]
        time.sleep(1)
    has_moved = disk not in status["sets"][0]["disks"]
    print(
        f"  has_moved={has_moved} drain_targets={targets} takeovers={status['moves']['takeovers']}"
    )
    return has_moved


def run_drain_case():
    with SpareCluster(arguments.program, relayed_links=[(0, 1), (1, 0)]) as cluster:
        cluster.set_disk_fault("all", "--bandwidth=2MB")
        cluster.put_objects(40, 4 * MIB)
        for index in range(2, 12):
            cluster.set_disk_fault(f"node{index}/spare0", "--error-rate=1")
        cluster.wait_until_healthy()
        time.sleep(3)
        cluster.run_command("admin", "drain", "node5/disk0")
        break_links(cluster)
        return wait_for_move(cluster, "node5/disk0", 70)


def run_spare_node_case():
    with SpareCluster(arguments.program, spares_per_node=0) as cluster:
        cluster.put_objects(5, MIB)
        cluster.add_spare_nodes(1, 2)
        insert_relay(cluster, 0, 12)
        break_links(cluster)
        cluster.set_disk_fault("node5/disk0", "--error-rate=1")
        return wait_for_move(cluster, "node5/disk0", 40)


def run_two_movers_case():
    with SpareCluster(arguments.program, node_count=24) as cluster:
        cluster.put_objects(5, MIB)
        first_nodes, second_nodes = (
            [int(disk.split("/")[0].removeprefix("node")) for disk in cluster.list_members(index)]
            for index in (0, 1)
        )
        for mover in first_nodes[:2]:
            insert_relay(cluster, mover, second_nodes[8])
        break_links(cluster)
        cluster.kill_nodes(first_nodes[5])
        return wait_for_move(cluster, f"node{first_nodes[5]}/disk0", 40)


cases = {
    "drain": run_drain_case,
    "spare-node": run_spare_node_case,
    "two-movers": run_two_movers_case,
}
stalled_cases = []
for name in [arguments.case] if arguments.case else cases:
    print(f"{name}:")
    if not cases[name]():
        stalled_cases.append(name)
finish_case("stalled_cases", stalled_cases, not stalled_cases)
