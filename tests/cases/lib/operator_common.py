"""Shell and client helpers for the operator cases."""

import argparse
import os
import re
import subprocess
from pathlib import Path

SOURCE_DIRECTORY = Path(os.environ.get("BARROW_SOURCE_DIRECTORY", Path(__file__).parents[3]))


def parse_arguments(description, **options):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("program")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    for name, choices in options.items():
        parser.add_argument(f"--{name}", choices=choices, default=choices[0])
    return parser.parse_args()


def read_blocks(page, heading):
    """Returns the shell blocks under `heading` of docs/`page`."""
    section = re.split(
        r"(?m)^#+ ", (SOURCE_DIRECTORY / "docs" / page).read_text().split(f"# {heading}\n", 1)[1]
    )[0]
    return re.findall(r"(?ms)^ *```sh\n(.*?)^ *```", section)


def create_client(cluster, node=0, key=None):
    import boto3
    import botocore.config

    key_id, secret = key or (cluster.access_key, cluster.secret_key)
    return boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=f"http://127.0.0.1:{cluster.base_port + node}",
        aws_access_key_id=key_id,
        aws_secret_access_key=secret,
        config=botocore.config.Config(signature_version="s3v4", retries={"total_max_attempts": 1}),
    )


class Workstation:
    """A shell with the rclone remotes of docs/clients.md. `other` serves the remotes `backup` and `old`."""

    def __init__(self, cluster, other=None):
        self.directory = cluster.directory / "workstation"
        (self.directory / "bin").mkdir(parents=True)
        (self.directory / "bin/barrow").symlink_to(os.path.abspath(cluster.binary))
        self.environment = {
            "PATH": f"{self.directory}/bin:{os.environ['PATH']}",
            "HOME": str(self.directory),
            "BARROW_CONFIG": cluster.config,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": cluster.access_key,
            "AWS_SECRET_ACCESS_KEY": cluster.secret_key,
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{cluster.base_port}",
            "LANG": "C.UTF-8",
        }
        self.functions = read_blocks("backup.md", "Keys that rclone cannot copy")[0]
        for name, store in {
            "barrow": cluster,
            "backup": other or cluster,
            "old": other or cluster,
        }.items():
            self.run_shell(
                f"rclone config create {name} s3 provider=Other list_url_encode=true endpoint=http://127.0.0.1:{store.base_port} "
                f"access_key_id={store.access_key} secret_access_key={store.secret_key}",
                is_quiet=True,
            )

    def run_shell(self, command, timeout=120, is_quiet=False):
        result = subprocess.run(
            ["timeout", str(timeout), "bash", "-c", self.functions + command],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            errors="replace",
        )
        if not is_quiet:
            print(
                f"$ {command.strip()}\n  exit_code={result.returncode} {(result.stdout + result.stderr).strip()[-900:]}",
                flush=True,
            )
        return result


def add_nodes(cluster, node_count, *options, starts_nodes=True):
    """Adds nodes on loopback ports to a `SpareCluster`, and returns their indexes and the arguments of `cluster expand`."""
    first_index = len(cluster.list_node_entries())
    indexes = list(range(first_index, first_index + node_count))
    arguments = ["--hosts", *(f"node{index}" for index in indexes), *options]
    marker = cluster.root / "cluster.json"
    marker.write_text("{}")
    result = cluster.run_command("cluster", "expand", *arguments, "--timeout=0s")
    assert len(cluster.list_node_entries()) > first_index, result.stderr
    for entry in cluster.list_node_entries()[first_index:]:
        for path in entry["disks"] + entry.get("spares", []):
            (cluster.root / path).mkdir(parents=True, exist_ok=True)
    cluster.push_configuration(*indexes)
    for index in indexes:
        cluster.set_clock_offset(index, 0)
    if starts_nodes:
        cluster.start_nodes(*indexes)
        result = cluster.run_command("cluster", "expand", *arguments)
        assert result.returncode == 0, result.stderr
    return indexes, arguments


def print_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    print(
        f"$ barrow {' '.join(arguments)}\n  exit_code={result.returncode} {(result.stdout + result.stderr).strip()[-1500:]}",
        flush=True,
    )
    return result
