"""HAProxy with the configuration that `barrow cluster haproxy` prints."""

import os
import random
import re
import selectors
import signal
import socket
import socketserver
import struct
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from io import BytesIO
from pathlib import Path

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from cluster import DEFAULT_BINARY, find_base_port, run_cluster, wait_until
from programs import build_command, run_process

MASTER = random.Random(1).randbytes(33 << 20)


def write_configuration(command, directory):
    path = directory / "haproxy.cfg"
    path.write_text(subprocess.check_output([*command, "--unprivileged"], text=True))
    return str(path)


def start_haproxy(cluster, directory, processes, *options):
    port = find_base_port(1)
    options += ("--instance=0", f"--bind=127.0.0.1:{port}")
    options += (f"--ca-certificate={cluster.ca_certificate}",)
    path = write_configuration(build_command(cluster, "cluster", "haproxy", *options), directory)
    processes.enter_context(run_process(["haproxy", "-f", path]))
    wait_until(lambda: is_listening(port))
    return port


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


def test_download_survives_the_restart_of_its_node(tmp_path):
    setting = "cluster.drain_timeout=100ms"
    with run_cluster("https", setting, node_count=6) as cluster, ExitStack() as processes:
        nodes, port = cluster.description["nodes"], start_haproxy(cluster, tmp_path, processes)
        s3 = replace(cluster, endpoint=f"https://127.0.0.1:{port}").create_client()
        s3.create_bucket(Bucket="masters")
        content = MASTER * 3
        s3.upload_fileobj(BytesIO(content), "masters", "master")
        body = s3.get_object(Bucket="masters", Key="master")["Body"]

        def is_sending(node):
            gateway = replace(cluster, endpoint=node["endpoint"])
            return gateway.sum_metric("barrow_s3_sent_bytes_total") > 0

        (node,) = filter(is_sending, nodes)
        log_path = Path(node["disks"][0]["path"]).with_name("server.log")
        with ThreadPoolExecutor(max_workers=1) as executor:
            restart = executor.submit(restart_node, cluster, node, processes)
            wait_until(lambda: "waiting for downloads" in log_path.read_text())
            assert body.read() == content
            restart.result()


def test_uploads_spread_over_nodes_and_survive_a_rolling_restart(tmp_path):
    with run_cluster("https", node_count=6) as cluster, ExitStack() as processes:
        nodes, port = cluster.description["nodes"], start_haproxy(cluster, tmp_path, processes)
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


def test_requests_get_503_while_no_node_is_up(tmp_path):
    with run_cluster("http") as cluster, ExitStack() as processes:
        port = start_haproxy(cluster, tmp_path, processes)
        balancer = replace(cluster, endpoint=f"http://127.0.0.1:{port}")
        s3 = balancer.create_client(config=Config(retries={"total_max_attempts": 1}))
        s3.create_bucket(Bucket="masters")
        for node in cluster.description["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)

        def read_health():
            with suppress(ConnectionError):
                return balancer.send_request("GET", "/_barrow/health")[0]

        wait_until(lambda: read_health() == 503)
        with pytest.raises(ClientError, match="ServiceUnavailable"):
            s3.put_object(Bucket="masters", Key="master", Body=MASTER)
        for node in cluster.description["nodes"]:
            wait_until(lambda node=node: not Path(f"/proc/{node['pid']}").exists())
            processes.enter_context(run_process(node["command"]))
        wait_until(lambda: read_health() == 200)


def test_nodes_log_the_address_of_a_proxied_client(tmp_path):
    setting = "s3.trusted_proxies=['127.0.0.1']"
    with run_cluster("https", setting) as cluster, ExitStack() as processes:
        assert subprocess.call(build_command(cluster, "cluster", "haproxy", "--instance=0")) == 2
        port = start_haproxy(cluster, tmp_path, processes, "--proxy-protocol")
        connection = replace(cluster, endpoint=f"https://127.0.0.1:{port}").open_connection()
        connection.source_address = ("127.0.0.77", 0)
        connection.request("GET", "/")
        assert connection.getresponse().status == 403
        connection.close()
        logs = list(Path(cluster.description["config"]).parent.glob("node*/server.log"))
        wait_until(lambda: any("client=127.0.0.77:" in log.read_text() for log in logs))


def describe_nodes(directory, addresses):
    """Returns the generator's command for a cluster whose nodes have these hosts and S3 ports."""
    text = f'[cluster]\nid = "{"1" * 32}"\nsecret.file = "absent"\n'
    text += '[[access_keys]]\nid = "admin"\nsecret.file = "absent"\nadmin = true\n'
    for index, (host, port) in enumerate(addresses):
        text += f'[[nodes]]\nname = "n{index}"\nhost = "{host}"\ndisks = ["/d{index}"]\n'
        text += f"s3_port = {port}\nrpc_port = {index + 1}\n"
    (directory / "cluster.toml").write_text(text)
    program = os.environ.get("BARROW_BIN", str(DEFAULT_BINARY))
    return [program, "cluster", "haproxy", f"--config={directory}/cluster.toml"]


def accept_request(selector, expected):
    """Answers health checks, and returns the connection on which a mock node gets `expected`."""
    while True:
        events = selector.select(timeout=60)
        assert events, "no mock node got the request"
        for key, _ in events:
            connection = key.fileobj.accept()[0]
            with suppress(ConnectionError):
                if connection.recv(1024) == expected:
                    return connection
                connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            connection.close()


def connect_when_listening(port):
    client = socket.socket()
    wait_until(lambda: client.connect_ex(("127.0.0.1", port)) == 0)
    return client


def test_100_fresh_instances_load_48_nodes_within_a_quarter_of_the_mean(tmp_path):
    with ExitStack() as resources:
        selector = resources.enter_context(selectors.DefaultSelector())
        nodes = [resources.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(48)]
        for node in nodes:
            selector.register(node, selectors.EVENT_READ)
        command = describe_nodes(tmp_path, [("localhost", node.getsockname()[1]) for node in nodes])
        loads = Counter()
        for instance in range(1, 101):
            port = find_base_port(1)
            options = [f"--instance={instance}", f"--bind=127.0.0.1:{port}"]
            path = write_configuration(command + options, tmp_path)
            with run_process(["haproxy", "-f", path]), ExitStack() as connections:
                for _ in range(10):
                    connections.enter_context(connect_when_listening(port)).sendall(b"part")
                    accepted = connections.enter_context(accept_request(selector, b"part"))
                    loads[accepted.getsockname()] += 1
        print(f"connections per node: {min(loads.values())} to {max(loads.values())}")
        assert len(loads) == 48
        assert all(abs(load * 48 / 1000 - 1) <= 0.25 for load in loads.values()), loads


def test_connections_avoid_three_nodes_that_have_died_since_their_last_check(tmp_path):
    with ExitStack() as resources:
        selector = resources.enter_context(selectors.DefaultSelector())
        nodes = [resources.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(12)]
        for node in nodes:
            selector.register(node, selectors.EVENT_READ)
        command = describe_nodes(tmp_path, [("localhost", node.getsockname()[1]) for node in nodes])
        port = find_base_port(1)
        options = ["--instance=0", f"--bind=127.0.0.1:{port}"]
        path = write_configuration(command + options, tmp_path)
        resources.enter_context(run_process(["haproxy", "-f", path]))

        def open_connection():
            resources.enter_context(connect_when_listening(port)).sendall(b"part")
            return resources.enter_context(accept_request(selector, b"part"))

        # A node that has passed no check would be taken out by its first failed one.
        for node in nodes:
            with node.accept()[0] as check:
                check.recv(1024)
                check.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        for node in nodes[9:]:
            selector.unregister(node)
            node.close()
        # The dead nodes soon have the fewest connections.
        ports = {open_connection().getsockname()[1] for _ in range(27)}
        assert ports == {node.getsockname()[1] for node in nodes[:9]}


def replace_resolver(text, port):
    """Without libc and the system's name servers, no query leaves this machine."""
    text = text.replace("last,libc,none", "last,none")
    return text.replace("parse-resolv-conf", f"nameserver n 127.0.0.1:{port}")


def test_qualified_names_follow_dns_and_need_not_resolve_at_the_start(tmp_path):
    hosts = ["::1", "localhost", *(f"store{index}.invalid" for index in range(10))]
    command = [*describe_nodes(tmp_path, [(host, 9000) for host in hosts]), "--instance=1"]
    text = subprocess.check_output(command, text=True)
    assert len(re.findall(r"ipv4@\S+:9000 resolvers system resolve-prefer ipv4", text)) == 10
    assert "resolvers" not in subprocess.check_output([*command, "--no-dns"], text=True)
    (tmp_path / "haproxy.cfg").write_text(replace_resolver(text, 1))
    subprocess.run(["haproxy", "-c", "-f", tmp_path / "haproxy.cfg"], check=True)


class DualStackResolver(socketserver.DatagramRequestHandler):
    """Gives every name the addresses 127.0.0.1 and ::1."""

    def handle(self):
        query = self.rfile.read()
        question = query[12 : query.index(0, 12) + 5]
        address = b"\x7f\0\0\1" if question[-4:-2] == b"\0\1" else bytes(15) + b"\1"
        header = query[:2] + struct.pack(">5H", 0x8180, 1, 1, 0, 0)
        self.wfile.write(header + 2 * question + struct.pack(">IH", 60, len(address)) + address)


def test_a_name_with_both_address_families_reaches_every_ipv4_node_on_it(tmp_path):
    with ExitStack() as resources:
        resolver = resources.enter_context(
            socketserver.UDPServer(("127.0.0.1", 0), DualStackResolver)
        )
        resources.enter_context(ThreadPoolExecutor()).submit(resolver.serve_forever)
        resources.callback(resolver.shutdown)
        nodes = [resources.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(12)]
        addresses = [("store.invalid", node.getsockname()[1]) for node in nodes]
        options = ["--instance=1", f"--bind=127.0.0.1:{find_base_port(1)}"]
        path = Path(write_configuration(describe_nodes(tmp_path, addresses) + options, tmp_path))
        path.write_text(replace_resolver(path.read_text(), resolver.server_address[1]))
        resources.enter_context(run_process(["haproxy", "-f", path]))
        for node in nodes:
            node.settimeout(60)
            connection = resources.enter_context(node.accept()[0])
            assert connection.recv(1024).startswith(b"GET /_barrow/health")
