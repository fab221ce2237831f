"""A second site behind a long link, and a webhook, for the events and copies of one bucket."""

import argparse
import contextlib
import json
import math
import sys
import tempfile
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NamedTuple

from harness import find_server_binary
from link import Link
from processes import start_process, wait_for_exit, wait_until
from profiles import MIB
from s3_client import create_client
from server_cluster import Cluster

REMOTE_NODE_COUNT = 3
# Added to --base-port.
REMOTE_PORT_OFFSET, LINK_PORT_OFFSET, WEBHOOK_PORT_OFFSET = 40, 50, 51


class Event(NamedTuple):
    key: str
    version_id: str
    arrival_time: float


def add_link_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("link to the second site").add_argument
    add_option("--link-mb-s", type=float, default=math.inf, help="the rate of the link")
    add_option("--round-trip-ms", type=float, default=80)
    add_option("--tcp-window-mib", type=int, default=4, help="the default is that of Linux")


def create_versioned_bucket(s3: Any, bucket: str) -> None:
    s3.create_bucket(Bucket=bucket)
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})


def add_rules(s3: Any, bucket: str, existing_status: str) -> None:
    queue = {"QueueArn": "arn:barrow:sqs::pipeline:webhook", "Events": ["s3:ObjectCreated:*"]}
    s3.put_bucket_notification_configuration(
        Bucket=bucket, NotificationConfiguration={"QueueConfigurations": [queue]}
    )
    rule = {
        "Status": "Enabled",
        "Filter": {},
        "ExistingObjectReplication": {"Status": existing_status},
        "Destination": {"Bucket": f"arn:barrow:replication::dr:{bucket}"},
    }
    s3.put_bucket_replication(Bucket=bucket, ReplicationConfiguration={"Role": "", "Rules": [rule]})


class DeliveryTargets:
    """Both targets run until `stack` closes. The first site needs `settings` to reach them."""

    def __init__(
        self, stack: contextlib.ExitStack, options: argparse.Namespace, bucket: str
    ) -> None:
        self.events: list[Event] = []
        self.settings = [
            f"remotes.dr.buckets.{bucket}={bucket}",
            f"webhooks.pipeline.buckets={bucket}",
        ]
        self.start_remote(stack, options)
        create_versioned_bucket(self.remote_s3, bucket)
        self.start_webhook(stack, options.base_port + WEBHOOK_PORT_OFFSET)

    def start_remote(self, stack: contextlib.ExitStack, options: argparse.Namespace) -> None:
        directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=options.tmpfs_directory))
        )
        base_port = options.base_port + REMOTE_PORT_OFFSET
        ports = range(base_port, base_port + REMOTE_NODE_COUNT)
        link_port, scale = options.base_port + LINK_PORT_OFFSET, options.time_scale
        rate, rtt_s = options.link_mb_s * 1e6 / scale, options.round_trip_ms / 1000 * scale
        self.link = Link(link_port, ports, rate, rtt_s, options.tcp_window_mib * MIB)
        self.link.start_process(stack)
        command = [find_server_binary("barrow"), "cluster", "up", "--dir", directory]
        command += ["--nodes", REMOTE_NODE_COUNT, "--base-port", base_port]
        process = start_process(stack, options.load_cpus, command, stdout=sys.stderr)
        stack.callback(wait_for_exit, process, timeout_s=10)
        stack.callback(process.terminate)
        wait_until((directory / "cluster.json").exists, "the second site", [process])
        manifest = json.loads((directory / "cluster.json").read_text())
        access_key, secret_key = manifest["access_key"], manifest["secret_key"]
        remote = Cluster([f"127.0.0.1:{base_port}"], [], access_key, secret_key)
        self.remote_s3 = create_client(remote, 0, attempt_count=3)
        (directory / "remote.key").write_text(secret_key)
        self.settings += [
            f"remotes.dr.endpoint=http://127.0.0.1:{link_port}",
            f"remotes.dr.access_key={access_key}",
            f"remotes.dr.secret.file={directory / 'remote.key'}",
        ]

    def start_webhook(self, stack: contextlib.ExitStack, port: int) -> None:
        events = self.events

        class Webhook(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["content-length"])))
                for details in (record["s3"]["object"] for record in body["Records"]):
                    key = urllib.parse.unquote_plus(details["key"])
                    events.append(Event(key, details["versionId"], time.monotonic()))
                self.send_response(204)
                self.end_headers()

            def handle(self) -> None:
                # A node that is killed resets its connections.
                with contextlib.suppress(ConnectionError):
                    super().handle()

            def log_message(self, *_: Any) -> None:
                pass

        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", port), Webhook))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)
        self.settings.append(f"webhooks.pipeline.url=http://127.0.0.1:{port}/")
