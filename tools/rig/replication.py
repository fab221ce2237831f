#!/usr/bin/env python3
"""Measure events and replication on 12 modelled hard disks, and print one JSON line per run.

The second site is a Barrow on tmpfs, which must hold 1.5 times what is copied. --time-scale slows
the link like the disks, and rates are converted to full speed. The delays of events are not.

  master      copies one master from idle disks
  peak        clients ingest at the brief's peak rate, and saturated as fast as they can
  *-backlog   replication starts after the warm-up, so copy_share shows how fast it catches up
"""

import argparse
import contextlib
import dataclasses
import json
import math
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from disk_time import DiskMeter, measure_window
from harness import Run, add_benchmark_options, find_server_binary, run_variants
from hdd import MEDIA_MB_S
from link import Link
from options import create_parser, parse_options
from processes import start_process, wait_for_exit, wait_until
from profiles import DATA_SHARD_COUNT, NODE_COUNT
from reports import Report, compute_ratio
from s3_client import create_client
from server_cluster import Cluster
from steady import INGEST_MARGIN_S, LOAD, PEAK_DISK_BYTES_PER_S, SteadyRun, define_variant

BUCKET = "masters"
REMOTE_NODE_COUNT = 3
# Added to --base-port.
REMOTE_PORT_OFFSET, LINK_PORT_OFFSET, WEBHOOK_PORT_OFFSET = 40, 50, 51
SUFFIXES = ("", "-backlog", "-without-rules")
VARIANTS = ("master", *(load + suffix for load in ("peak", "saturated") for suffix in SUFFIXES))
# From the request that sets a rule for existing objects until their copies are running.
SCAN_DELAY_S = 10
PRINTED_FIGURES = (
    *("copy_mb_s", "limit_share", "middle_mb_s", "middle_limit_share"),
    *("ingest_share", "copy_share", "event_ms", "masters_failed"),
)


class Webhook(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    arrival_times: dict[str, float]

    def do_POST(self) -> None:
        for record in json.loads(self.rfile.read(int(self.headers["content-length"])))["Records"]:
            self.arrival_times.setdefault(record["s3"]["object"]["key"], time.monotonic())
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


@contextlib.contextmanager
def repeat_in_threads(action: Callable[[], None], count: int, pause_s: float) -> Iterator[None]:
    has_ended = threading.Event()

    def repeat_action() -> None:
        while not has_ended.wait(pause_s):
            action()

    threads = [threading.Thread(target=repeat_action) for _ in range(count)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        has_ended.set()
        for thread in threads:
            thread.join()


def create_bucket(s3: Any) -> None:
    s3.create_bucket(Bucket=BUCKET)
    s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})


class ReplicationRun(SteadyRun):
    """The phases of one run."""

    def __init__(self, run: Run, link: Link) -> None:
        self.link, self.s3 = link, create_client(run.cluster, 0, attempt_count=3)
        self.completion_times: dict[str, float] = {}
        create_bucket(self.s3)
        super().__init__(run)

    def build_load_arguments(self) -> str:
        options, name = self.options, self.run.variant.name
        arguments = f"{LOAD} --bucket {BUCKET} --progress {self.progress_path} --sparse"
        arguments += " --read-window 0.001 --verify-deadline 5"
        if name == "master":
            arguments += " --clients 1 --masters-per-client 1 --deadline 3600"
            return f"{arguments} --parts {options.parts}"
        if name.startswith("peak"):
            rate = PEAK_DISK_BYTES_PER_S * DATA_SHARD_COUNT // options.time_scale
            arguments += f" --rate-limit {rate}"
        if name == "peak-backlog":
            arguments += f" --rate-limit-delay {options.warm_up}"
        deadline_s = options.warm_up + options.window + INGEST_MARGIN_S
        deadline_s += SCAN_DELAY_S * name.endswith("-backlog")
        # At the peak, few clients complete their masters soon enough for the copies to start.
        client_count = 2 if name.startswith("peak") else 8
        return f"{arguments} --clients {client_count} --parts 48-96 --deadline {deadline_s}"

    def add_rules(self, existing_status: str) -> None:
        queue = {"QueueArn": "arn:barrow:sqs::pipeline:webhook", "Events": ["s3:ObjectCreated:*"]}
        self.s3.put_bucket_notification_configuration(
            Bucket=BUCKET, NotificationConfiguration={"QueueConfigurations": [queue]}
        )
        rule = {
            "Status": "Enabled",
            "Filter": {},
            "ExistingObjectReplication": {"Status": existing_status},
            "Destination": {"Bucket": f"arn:barrow:replication::dr:{BUCKET}"},
        }
        self.s3.put_bucket_replication(
            Bucket=BUCKET, ReplicationConfiguration={"Role": "", "Rules": [rule]}
        )

    def upload_probe(self) -> None:
        key = f"probe{time.monotonic_ns()}"
        upload = {"Bucket": BUCKET, "Key": key}
        upload["UploadId"] = self.s3.create_multipart_upload(**upload)["UploadId"]
        etag = self.s3.upload_part(**upload, PartNumber=1, Body=bytes(100_000))["ETag"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        self.s3.complete_multipart_upload(**upload, MultipartUpload=parts)
        self.completion_times[key] = time.monotonic()

    def wait_for_bytes(self, byte_count: float) -> tuple[float, int]:
        """Return the time at which the link has delivered `byte_count`, and the exact count."""
        while self.link.delivered_bytes.value < byte_count:
            time.sleep(0.01)
        return time.monotonic(), self.link.delivered_bytes.value

    def measure_master(self) -> Report:
        """Measure from the first request to the remote until the master is COMPLETED.

        The rate of the middle half is that of a long master, whose start and end do not matter.
        """
        # After unthrottled writes, the nodes would take their disks for SSDs.
        self.disk_set.apply_faults(is_throttled=True)
        self.load.start_phase()
        self.load.wait_for_phase("read")
        [master] = self.s3.list_objects_v2(Bucket=BUCKET)["Contents"]
        self.prepare_cold_phase()
        self.add_rules("Enabled")
        # The scan for existing objects starts with a delay, which a new master does not have.
        start_time, initial_bytes = self.wait_for_bytes(self.link.delivered_bytes.value + 1)
        size, scale = master["Size"], self.options.time_scale
        first_time, first_bytes = self.wait_for_bytes(initial_bytes + size / 4)
        meter = DiskMeter(self.run)
        last_time, last_bytes = self.wait_for_bytes(initial_bytes + size * 3 / 4)
        window, head = meter.finish_window(), {"Bucket": BUCKET, "Key": master["Key"]}
        while self.s3.head_object(**head).get("ReplicationStatus") != "COMPLETED":
            time.sleep(0.1)
        rate_mb_s = size / 1e6 / (time.monotonic() - start_time) * scale
        middle_mb_s = (last_bytes - first_bytes) / 1e6 / (last_time - first_time) * scale
        limit_mb_s = min(
            self.options.link_mb_s, MEDIA_MB_S * (NODE_COUNT - len(self.options.fault))
        )
        return {
            "copy_mb_s": round(rate_mb_s, 1),
            "limit_share": compute_ratio(rate_mb_s, limit_mb_s),
            "middle_mb_s": round(middle_mb_s, 1),
            "middle_limit_share": compute_ratio(middle_mb_s, limit_mb_s),
            **self.summarize_window(window),
        }

    def measure_load(self) -> Report:
        has_rules = not self.run.variant.name.endswith("without-rules")
        has_backlog = self.run.variant.name.endswith("-backlog")
        if has_rules and not has_backlog:
            self.add_rules("Disabled")
        self.disk_set.apply_faults(is_throttled=True)
        self.load.start_phase()
        time.sleep(self.options.warm_up)
        if has_backlog:
            self.add_rules("Enabled")
            time.sleep(SCAN_DELAY_S)
        initial_bytes = self.link.delivered_bytes.value
        with repeat_in_threads(self.upload_probe, self.options.probers, pause_s=0.2):
            window = measure_window(self.run, 0, self.options.window)
            sent_mb = (self.link.delivered_bytes.value - initial_bytes) / 1e6
        self.load.wait_for_phase("read")
        report = self.summarize_rate("ingest_share", "acknowledged_bytes", window)
        report["copy_share"] = compute_ratio(
            sent_mb / self.options.window, self.disk_set.roofline_mb_s or 0
        )
        if has_rules and self.completion_times:
            # An event can arrive before the answer to its Complete.
            delays = sorted(
                max(0, Webhook.arrival_times.get(key, math.inf) - completion_time) * 1000
                for key, completion_time in self.completion_times.items()
            )
            report["event_ms"] = {
                "count": len(delays),
                "p50": round(statistics.median(delays), 1),
                "p99": round(delays[math.ceil(0.99 * len(delays)) - 1], 1),
                "max": round(delays[-1], 1),
            }
        return report | self.summarize_window(window)

    def run_phases(self) -> Report:
        self.load.wait_for_phase("ingest")
        report = self.measure_master() if self.run.variant.name == "master" else self.measure_load()
        self.s3.delete_bucket_replication(Bucket=BUCKET)
        self.load.start_phase()
        self.load.wait_for_phase("verify")
        report |= self.verify_masters()
        if self.options.trace:
            self.add_causes()
        figures = (f"{name}={report[name]}" for name in PRINTED_FIGURES if name in report)
        print(self.run.variant.name, *figures, file=sys.stderr)
        return report


def start_remote(
    stack: contextlib.ExitStack, options: argparse.Namespace
) -> tuple[Link, list[str]]:
    """Return the link to a new second site, and the settings that name it."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.tmpfs_directory)))
    base_port = options.base_port + REMOTE_PORT_OFFSET
    ports = range(base_port, base_port + REMOTE_NODE_COUNT)
    link_port, scale = options.base_port + LINK_PORT_OFFSET, options.time_scale
    rate, rtt_s = options.link_mb_s * 1e6 / scale, options.round_trip_ms / 1000 * scale
    link = Link(link_port, ports, rate, rtt_s)
    link.start_process(stack)
    command = [find_server_binary("barrow"), "cluster", "up", "--dir", directory]
    command += ["--nodes", REMOTE_NODE_COUNT, "--base-port", base_port]
    process = start_process(stack, options.load_cpus, command, stdout=sys.stderr)
    stack.callback(wait_for_exit, process, timeout_s=10)
    stack.callback(process.terminate)
    wait_until((directory / "cluster.json").exists, "the second site", [process])
    manifest = json.loads((directory / "cluster.json").read_text())
    access_key, secret_key = manifest["access_key"], manifest["secret_key"]
    remote = Cluster([f"127.0.0.1:{base_port}"], [], access_key, secret_key)
    create_bucket(create_client(remote, 0, attempt_count=3))
    (directory / "remote.key").write_text(secret_key)
    return link, [
        f"remotes.dr.endpoint=http://127.0.0.1:{link_port}",
        f"remotes.dr.access_key={access_key}",
        f"remotes.dr.secret.file={directory / 'remote.key'}",
        f"remotes.dr.buckets.{BUCKET}={BUCKET}",
    ]


def measure_variant(options: argparse.Namespace, name: str) -> int:
    with contextlib.ExitStack() as stack:
        link, settings = start_remote(stack, options)
        address, Webhook.arrival_times = ("127.0.0.1", options.base_port + WEBHOOK_PORT_OFFSET), {}
        server = stack.enter_context(ThreadingHTTPServer(address, Webhook))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)
        settings += [f"webhooks.pipeline.url=http://{address[0]}:{address[1]}/"]
        settings += [f"webhooks.pipeline.buckets={BUCKET}"]
        _, variant = define_variant(name, faults=tuple(options.fault))
        variant = dataclasses.replace(variant, settings=(*variant.settings, *settings))
        return run_variants(options, [variant], lambda run: ReplicationRun(run, link).run_phases())


def main() -> int:
    parser = create_parser(__doc__, time_scale=2)
    add_benchmark_options(parser)
    add_option = parser.add_argument
    add_option("--variant", nargs="+", default=["master"], choices=VARIANTS)
    add_option("--link-mb-s", type=float, default=math.inf, help="the rate of the link")
    add_option("--round-trip-ms", type=float, default=80)
    add_option("--parts", type=int, default=320, help="of the variant master")
    add_option("--fault", action="append", default=[], choices=("dead", "trickle"))
    add_option("--probers", type=int, default=0, help="clients that time events")
    add_option("--warm-up", type=float, default=25, help="ingest time before the window")
    add_option("--window", type=float, default=30, help="measured ingest time")
    add_option("--trace", action="store_true", help="attribute the time of the disks to causes")
    add_option("--timeline-directory", type=Path, help="with --trace, gets one disk's accesses")
    options = parse_options(parser)
    if options.system != "barrow" or options.repeats != 1:
        parser.error("replication needs --system barrow and --repeats 1")
    return max(measure_variant(options, name) for name in options.variant)


if __name__ == "__main__":
    sys.exit(main())
