"""Operator steps and a comparison of version histories, on top of `harness.Cluster`."""

import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from harness import (
    BUCKET,
    Cluster,
    wait_until,
)

IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


def print_step(message):
    print(f"[{time.monotonic() - START_TIME:5.1f} s] {message}", flush=True)


def generate_body(seed, size):
    return random.Random(str(seed)).randbytes(size)


class RecoveryCluster(Cluster):
    def __init__(self, binary, base_port=21000, spares_per_node=0, settings=(), **options):
        super().__init__(binary, base_port, settings=["faults.enabled=true", *settings], **options)
        if spares_per_node:
            self.up_command.append(f"--spares-per-node={spares_per_node}")
        self.old_disk_count = 0

    def create_client(self, node=11, access_key=None, secret_key=None, attempts=3, timeout=60):
        return boto3.client(
            "s3",
            endpoint_url=f"http://127.0.0.1:{self.base_port + node}",
            region_name="us-east-1",
            aws_access_key_id=access_key or self.access_key,
            aws_secret_access_key=secret_key or self.secret_key,
            config=Config(
                retries={"total_max_attempts": attempts},
                read_timeout=timeout,
                s3={"addressing_style": "path"},
            ),
        )

    def run_admin(self, verb, *arguments, group="admin", is_quiet=False, timeout=180):
        command = [self.binary, group, verb, f"--config={self.config}", *map(str, arguments)]
        try:
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL
            )
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(command, 124, "", f"timeout={timeout}s expired")
        if not is_quiet:
            output = (
                (result.stdout + result.stderr)
                .replace(str(self.directory), "")
                .strip()
                .splitlines()
            )
            output = output if len(output) <= 30 else output[:15] + ["..."] + output[-14:]
            arguments = " ".join(map(str, arguments)).replace(str(self.directory), "")
            print_step(f"barrow {group} {verb} {arguments} -> exit status {result.returncode}")
            print("".join(f"          | {line}\n" for line in output), end="", flush=True)
        return result

    def get_disk_path(self, disk_id):
        return self.root / disk_id

    def list_members(self, set_number=0):
        return self.get_status()["sets"][set_number]["disks"]

    def replace_disks(self, *disk_ids):
        """Mounts empty directories in place of `disk_ids`, and returns the new paths of the old ones."""
        old_paths = []
        for disk_id in disk_ids:
            self.old_disk_count += 1
            old_paths.append(self.directory / f"old{self.old_disk_count}")
            os.rename(self.get_disk_path(disk_id), old_paths[-1])
        for disk_id in disk_ids:
            self.get_disk_path(disk_id).mkdir()
        return old_paths

    def lose_disks(self, *disk_ids):
        """Like `replace_disks`, with all their nodes stopped meanwhile, so that none of them catches up."""
        nodes = sorted(
            {int(re.match(r"node(\d+)", disk_id)[1]) for disk_id in disk_ids} & set(self.processes)
        )
        self.stop_nodes(*nodes)
        old_paths = self.replace_disks(*disk_ids)
        self.start_nodes(*nodes)
        self.wait_for_nodes(*nodes)
        return old_paths

    def stop_nodes(self, *indexes):
        processes = [self.processes.pop(index) for index in indexes]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def wait_for_nodes(self, *indexes):
        for index in indexes:
            wait_until(
                lambda: self.send_request(index, "OPTIONS", "", timeout=2).status,
                30,
                f"node{index} to answer",
            )

    def reset_sets(self, *arguments):
        """Repeats the command while the replaced disks are still opening."""
        for _ in range(10):
            result = self.run_admin("reset-set", *arguments, "--accept-data-loss")
            if result.returncode == 0 or "repeat" not in result.stderr:
                return result
            time.sleep(2)
        return result

    def write_risk_list(self):
        """Runs step 2 of "Restore lost objects", and returns the file's path and its objects."""
        self.run_admin("repair", "--wait", is_quiet=True)
        path = self.directory / "lost.json"
        path.write_text(self.run_admin("at-risk", "--json", is_quiet=True).stdout)
        return path, json.loads(path.read_text())["objects"]

    def append_configuration(self, text):
        for path in [Path(self.config), *self.root.glob("node*.toml")]:
            path.write_text(path.read_text() + text)
        for process in self.processes.values():
            process.send_signal(signal.SIGHUP)

    def add_remote(self, name, remote, buckets=(BUCKET,), port=None):
        (self.root / f"{name}.key").write_text(remote.secret_key)
        table = ", ".join(f'{bucket} = "{bucket}"' for bucket in buckets)
        self.append_configuration(
            f'\n[remotes.{name}]\nendpoint = "http://127.0.0.1:{port or remote.base_port}"\naccess_key = "{remote.access_key}"\n'
            f'secret = {{ file = "{name}.key" }}\nbuckets = {{ {table} }}\n'
        )
        time.sleep(1)


def enable_versioning(client, bucket=BUCKET):
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})


def enable_replication(client, remote_name, bucket=BUCKET, copies_markers=False):
    client.put_bucket_replication(
        Bucket=bucket,
        ReplicationConfiguration={
            "Role": "",
            "Rules": [
                {
                    "Status": "Enabled",
                    "Filter": {},
                    "Priority": 1,
                    "ExistingObjectReplication": {"Status": "Enabled"},
                    "DeleteMarkerReplication": {
                        "Status": "Enabled" if copies_markers else "Disabled"
                    },
                    "Destination": {"Bucket": f"arn:barrow:replication::{remote_name}:{bucket}"},
                }
            ],
        },
    )


def read_body(client, key, bucket=BUCKET, **options):
    """Returns the body, or the error as text."""
    try:
        return client.get_object(Bucket=bucket, Key=key, **options)["Body"].read()
    except ClientError as error:
        return f"{error.response['Error']['Code']}: {error.response['Error'].get('Message')}"
    except BotoCoreError as error:
        return type(error).__name__
