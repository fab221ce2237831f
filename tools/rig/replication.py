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
import itertools
import math
import statistics
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from delivery_targets import DeliveryTargets, add_link_options, add_rules, create_versioned_bucket
from disk_time import DiskMeter, measure_window
from harness import Run, add_benchmark_options, run_variants
from hdd import MEDIA_MB_S
from options import create_parser, parse_options
from profiles import DATA_SHARD_COUNT, MIB, NODE_COUNT
from reports import Report, compute_ratio
from s3_client import create_client
from steady import INGEST_MARGIN_S, LOAD, PEAK_DISK_BYTES_PER_S, SteadyRun, define_variant

BUCKET = "masters"
SUFFIXES = ("", "-backlog", "-without-rules")
VARIANTS = ("master", *(load + suffix for load in ("peak", "saturated") for suffix in SUFFIXES))
# From the request that sets a rule for existing objects until their copies are running.
SCAN_DELAY_S = 10
PRINTED_FIGURES = (
    *("copy_mb_s", "limit_share", "middle_mb_s", "middle_limit_share", "step_seconds"),
    *("ingest_share", "copy_share", "event_ms", "masters_failed"),
)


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


class ReplicationRun(SteadyRun):
    """The phases of one run."""

    def __init__(self, run: Run, targets: DeliveryTargets) -> None:
        self.targets, self.link = targets, targets.link
        self.s3 = create_client(run.cluster, 0, attempt_count=3)
        self.completion_times: dict[str, float] = {}
        create_versioned_bucket(self.s3, BUCKET)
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
        add_rules(self.s3, BUCKET, "Enabled")
        # The scan for existing objects starts with a delay, which a new master does not have.
        start_time, initial_bytes = self.wait_for_bytes(self.link.delivered_bytes.value + 1)
        size, scale = master["Size"], self.options.time_scale
        body_time, _ = self.wait_for_bytes(initial_bytes + MIB)
        first_time, first_bytes = self.wait_for_bytes(initial_bytes + size / 4)
        meter = DiskMeter(self.run)
        last_time, last_bytes = self.wait_for_bytes(initial_bytes + size * 3 / 4)
        window, head = meter.finish_window(), {"Bucket": BUCKET, "Key": master["Key"]}
        sent_time, _ = self.wait_for_bytes(initial_bytes + size)
        while self.s3.head_object(**head).get("ReplicationStatus") != "COMPLETED":
            time.sleep(0.1)
        end_time = time.monotonic()
        rate_mb_s = size / 1e6 / (end_time - start_time) * scale
        middle_mb_s = (last_bytes - first_bytes) / 1e6 / (last_time - first_time) * scale
        step_times = (start_time, body_time, first_time, last_time, sent_time, end_time)
        limit_mb_s = min(
            self.options.link_mb_s, MEDIA_MB_S * (NODE_COUNT - len(self.options.fault))
        )
        return {
            "copy_mb_s": round(rate_mb_s, 1),
            "limit_share": compute_ratio(rate_mb_s, limit_mb_s),
            "middle_mb_s": round(middle_mb_s, 1),
            "middle_limit_share": compute_ratio(middle_mb_s, limit_mb_s),
            # Until the first MiB, a quarter, three quarters and all have arrived, and until the end.
            "step_seconds": [
                round((end - start) / scale, 2) for start, end in itertools.pairwise(step_times)
            ],
            **self.summarize_window(window),
        }

    def measure_load(self) -> Report:
        has_rules = not self.run.variant.name.endswith("without-rules")
        has_backlog = self.run.variant.name.endswith("-backlog")
        if has_rules and not has_backlog:
            add_rules(self.s3, BUCKET, "Disabled")
        self.disk_set.apply_faults(is_throttled=True)
        self.load.start_phase()
        time.sleep(self.options.warm_up)
        if has_backlog:
            add_rules(self.s3, BUCKET, "Enabled")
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
            arrival_times = {
                event.key: event.arrival_time for event in reversed(self.targets.events)
            }
            # An event can arrive before the answer to its Complete.
            delays = sorted(
                max(0, arrival_times.get(key, math.inf) - completion_time) * 1000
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


def measure_variant(options: argparse.Namespace, name: str) -> int:
    with contextlib.ExitStack() as stack:
        targets = DeliveryTargets(stack, options, BUCKET)
        _, variant = define_variant(name, faults=tuple(options.fault))
        variant = dataclasses.replace(variant, settings=(*variant.settings, *targets.settings))
        return run_variants(
            options, [variant], lambda run: ReplicationRun(run, targets).run_phases()
        )


def main() -> int:
    parser = create_parser(__doc__, time_scale=2)
    add_benchmark_options(parser)
    add_link_options(parser)
    add_option = parser.add_argument
    add_option("--variant", nargs="+", default=["master"], choices=VARIANTS)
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
