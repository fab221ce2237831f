"""All clocks are 10 minutes ahead when the cluster is formatted. They are corrected and confirmed as clocks.md says.

A key with a lifetime of 5 s has expired before that, and must stay expired. The control run formats with correct
clocks, which then run 10 minutes ahead.
"""

import time

from harness import Cluster, describe_reply, finish_case
from operator_common import parse_arguments

OFFSET_SECONDS = 600
arguments = parse_arguments(__doc__)


class AheadCluster(Cluster):
    """Formats through `cluster format`, so that the clock shim applies from the first start."""

    def start_cluster(self):
        import re
        import subprocess
        import tomllib
        from pathlib import Path

        from harness import CLOCK_SHIM_SOURCE, wait_until

        subprocess.run(
            [
                self.binary,
                "cluster",
                "init",
                f"--dir={self.root}",
                "--hosts=node{0..3}",
                "--no-tls",
                "--disks",
                f"{self.root}/{{node}}/disk{{0..2}}",
                "--set=storage.require_mount_point=false",
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        format_address = lambda match: (
            f'host = "127.0.0.1"\ns3_port = {self.base_port + int(match[1])}\nrpc_port = {self.base_port + 4 + int(match[1])}'
        )
        text = re.sub(r'(?m)^host = "node(\d+)"', format_address, Path(self.config).read_text())
        Path(self.config).write_text(text)
        document, self.tls_context = tomllib.loads(text), None
        self.access_key, self.secret_key = (
            document["access_keys"][0]["id"],
            (self.root / "secrets/admin.key").read_text().strip(),
        )
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-O2",
                "-xc",
                "-",
                "-o",
                str(self.directory / "clock_shim.so"),
                "-ldl",
            ],
            input=CLOCK_SHIM_SOURCE.encode(),
            check=True,
        )
        for index, entry in enumerate(document["nodes"]):
            for path in entry["disks"]:
                Path(path).mkdir(parents=True)
            (self.root / f"node{index}.toml").write_text(text)
            self.set_clock_offset(index, 0 if arguments.control else OFFSET_SECONDS)
        self.start_nodes(*range(4))
        wait_until(
            lambda: self.run_command("cluster", "format").returncode == 0, 60, "cluster format", 1
        )
        self.wait_until_healthy()
        wait_until(lambda: self.send_request(0, "PUT", "").status == 200, 30, "CreateBucket")


def set_offsets(seconds):
    for index in range(4):
        cluster.set_clock_offset(index, seconds)
    time.sleep(5)


def read_as_vendor(description):
    admin_key = cluster.access_key, cluster.secret_key
    cluster.access_key, cluster.secret_key = "vendor", secret
    replies = [cluster.send_request(node, "GET", "master") for node in range(4)]
    cluster.access_key, cluster.secret_key = admin_key
    print(f"{description}: {sorted({describe_reply(reply) for reply in replies})}")
    return [reply.status for reply in replies]


with AheadCluster(arguments.program, 21000, 4, 3, uses_clock_shim=True) as cluster:
    time.sleep(3)
    set_offsets(OFFSET_SECONDS)
    cluster.send_request(0, "PUT", "master", body=b"content")
    output = cluster.run_command(
        "admin", "create-key", "vendor", "--allow", "masters=read", "--expires", "5s"
    ).stdout
    secret = next(word.split("=")[-1] for word in output.split() if "barrow-sk-" in word)
    assert read_as_vendor("before the expiry") == [200] * 4
    time.sleep(8)
    assert read_as_vendor("after the expiry") == [403] * 4
    set_offsets(0)
    read_as_vendor("after the correction")
    result = cluster.run_command(
        "admin", "confirm-clock", time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
    )
    print(f"confirm-clock: exit_code={result.returncode} {result.stderr.strip()}")
    for _ in range(14):
        time.sleep(5)
        if (statuses := read_as_vendor("after the confirmation")) == [200] * 4:
            break
    print(cluster.run_command("admin", "list-keys").stdout)
finish_case("accepting_node_count", statuses.count(200), 200 not in statuses)
