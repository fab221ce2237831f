#!/usr/bin/env python3
"""Cut the power of all 12 hddsim disks of a Barrow cluster under load, repeatedly.

After each cut, every acknowledged part must have 9 shard files, and every acknowledged part and
object must read back unchanged. Prints one JSON line, and exits with status 3 after a violation.

With --replication, each version must in the end have an event, and exactly one equal copy at a second
site, which keeps its power.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import dataclasses
import hashlib
import json
import os
import random
import re
import signal
import sys
import threading
import time
from collections.abc import Iterator
from typing import Any

from barrow_cluster import BarrowCluster
from botocore.exceptions import BotoCoreError, ClientError
from delivery_targets import DeliveryTargets, add_link_options, add_rules, create_versioned_bucket
from disk_sets import HardDiskSet
from harness import create_scratch_directory, find_server_binary
from hdd import UNTHROTTLED, HardDisk
from options import create_parser, parse_options
from processes import map_concurrently, wait_until
from profiles import MIB, NODE_COUNT, Variant
from reports import Report
from s3_client import create_client
from server_cluster import Cluster, Launcher

BUCKET = "power-loss"
WRITE_QUORUM = 9
UPLOAD_COUNT = 3
PARTS_IN_FLIGHT = 3
PART_SIZE = 5 * MIB
# In the register, fsynced by its own write, and fsynced in a group.
PUT_SIZES = (1000, 100_000, 2 * MIB)
MAX_PARTS_BEFORE_CUT = 12
# A disk commits a group with one journal write only after several groups, and without a manifest.
LONG_MASTER_PART_COUNTS = (30, 90)
MAX_CUT_DELAY_S = 0.3
DELIVERY_TIMEOUT_S = 600
REQUEST_ERRORS = (BotoCoreError, ClientError)


class Violation(Exception):
    """Acknowledged data is missing or changed."""


@dataclasses.dataclass
class Upload:
    key: str
    upload_id: str
    # The acknowledged bodies by part number.
    parts: dict[int, bytes] = dataclasses.field(default_factory=dict)

    def complete_upload(self, client: Any) -> str:
        """Complete the upload with its acknowledged parts, and return the object's MD5."""
        parts = sorted(self.parts.items())
        listed = [{"PartNumber": number, "ETag": compute_md5(body)} for number, body in parts]
        client.complete_multipart_upload(
            Bucket=BUCKET, Key=self.key, UploadId=self.upload_id, MultipartUpload={"Parts": listed}
        )
        return compute_md5(b"".join(body for _, body in parts))


def compute_md5(body: bytes) -> str:
    return hashlib.md5(body).hexdigest()


class Load:
    """The requests between two cuts, and what was acknowledged of them."""

    def __init__(self, client: Any, seed: str, has_long_masters: bool) -> None:
        self.client, self.seed, self.has_long_masters = client, seed, has_long_masters
        self.uploads: dict[str, Upload] = {}
        # The MD5 of each acknowledged object, by key.
        self.objects: dict[str, str] = {}
        self.part_count = 0
        self.is_cut = threading.Event()

    def generate_keys(self, name: str) -> Iterator[tuple[str, random.Random]]:
        index = 0
        while not self.is_cut.is_set():
            key = f"{self.seed}/{name}/{index}"
            yield key, random.Random(key)
            index += 1

    def put_objects(self, size: int) -> None:
        for key, generator in self.generate_keys(f"put-{size}"):
            body = generator.randbytes(size)
            with contextlib.suppress(*REQUEST_ERRORS):
                self.client.put_object(Bucket=BUCKET, Key=key, Body=body)
                self.objects[key] = compute_md5(body)

    def upload_part(self, upload: Upload, number: int) -> None:
        body = random.Random(f"{upload.key}/{number}").randbytes(PART_SIZE)
        self.client.upload_part(
            Bucket=BUCKET, Key=upload.key, UploadId=upload.upload_id, PartNumber=number, Body=body
        )
        upload.parts[number] = body
        self.part_count += 1

    def upload_masters(self, index: int) -> None:
        for key, generator in self.generate_keys(f"master-{index}"):
            with contextlib.suppress(*REQUEST_ERRORS):
                upload_id = self.client.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]
                upload = self.uploads[key] = Upload(key, upload_id)
                part_count = generator.randint(1, 2 * PARTS_IN_FLIGHT)
                if self.has_long_masters:
                    part_count = LONG_MASTER_PART_COUNTS[1]
                numbers = range(1, part_count + 1)
                with concurrent.futures.ThreadPoolExecutor(PARTS_IN_FLIGHT) as executor:
                    list(executor.map(self.upload_part, [upload] * len(numbers), numbers))
                self.objects[key] = upload.complete_upload(self.client)


def cut_power_under_load(
    load: Load, cluster: Cluster, disk_set: HardDiskSet, faults: dict[str, bool]
) -> None:
    generator = random.Random(load.seed)
    part_count = generator.randint(1, MAX_PARTS_BEFORE_CUT)
    put_sizes = () if load.has_long_masters else PUT_SIZES
    if load.has_long_masters:
        part_count = generator.randint(*LONG_MASTER_PART_COUNTS)
    disk_set.set_all_faults(faults)
    with concurrent.futures.ThreadPoolExecutor(len(PUT_SIZES) + UPLOAD_COUNT) as executor:
        futures = [executor.submit(load.put_objects, size) for size in put_sizes]
        futures += [executor.submit(load.upload_masters, index) for index in range(UPLOAD_COUNT)]
        try:
            wait_until(lambda: load.part_count >= part_count, f"{part_count} parts", [])
            time.sleep(generator.uniform(0, MAX_CUT_DELAY_S))
        finally:
            # The nodes outlive their disks, so they can also mistake an I/O error for success.
            disk_set.set_all_faults({"power_loss": True})
            load.is_cut.set()
            for pid in cluster.pids:
                os.kill(pid, signal.SIGKILL)
    for future in futures:
        future.result()


def check_shard_files(load: Load, disks: list[HardDisk]) -> None:
    """Count shards before any node starts, because repair would replace a missing one."""
    counts: collections.Counter[tuple[str, str]] = collections.Counter()
    for upload in load.uploads.values():
        register = hashlib.sha256(f"{BUCKET}/{upload.key}".encode()).hexdigest()
        for disk in disks:
            paths = disk.mount_point.glob(f"uploads/{register[:2]}/{register}-*/*.shard")
            names = {path.stem for path in paths if path.stat().st_size > PART_SIZE // 8}
            counts.update((upload.key, re.split("[-+]", name)[5]) for name in names)
        for number, body in upload.parts.items():
            if (count := counts[upload.key, compute_md5(body)]) < WRITE_QUORUM:
                raise Violation(f"part {number} of {upload.key} has {count} shard files")


def check_objects(client: Any, uploads: list[Upload], objects: dict[str, str]) -> None:
    """Complete `uploads`, add them to `objects`, and compare all of those."""

    def complete_upload(upload: Upload) -> None:
        objects[upload.key] = upload.complete_upload(client)

    def compare_object(key: str) -> None:
        if compute_md5(client.get_object(Bucket=BUCKET, Key=key)["Body"].read()) != objects[key]:
            raise Violation(f"{key} has changed")

    try:
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(complete_upload, uploads))
            list(executor.map(compare_object, objects))
    except REQUEST_ERRORS as error:
        raise Violation(f"acknowledged data is unavailable: {error}") from error


def list_versions(client: Any) -> list[tuple[str, str]]:
    pages = client.get_paginator("list_object_versions").paginate(Bucket=BUCKET)
    return [(it["Key"], it["VersionId"]) for page in pages for it in page.get("Versions", [])]


def describe_versions(client: Any) -> collections.Counter[tuple[str, ...]]:
    """Count the versions by their key, the id of their original, their ETag and their MD5."""

    def describe_version(version: tuple[str, str]) -> tuple[str, ...]:
        key, version_id = version
        response = client.get_object(Bucket=BUCKET, Key=key, VersionId=version_id)
        source_id = response["Metadata"].get("barrow-source-version", version_id)
        return key, source_id, response["ETag"], compute_md5(response["Body"].read())

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        return collections.Counter(executor.map(describe_version, list_versions(client)))


def check_deliveries(client: Any, targets: DeliveryTargets) -> Report:
    """Wait for the copy and the event of every version, acknowledged or not, and compare them."""
    versions, deadline = set(list_versions(client)), time.monotonic() + DELIVERY_TIMEOUT_S

    def is_delivered(key: str, version_id: str) -> bool:
        response = client.head_object(Bucket=BUCKET, Key=key, VersionId=version_id)
        has_event = any(event[:2] == (key, version_id) for event in targets.events)
        return has_event and response.get("ReplicationStatus") == "COMPLETED"

    for version in versions:
        while not is_delivered(*version):
            if time.monotonic() > deadline:
                raise Violation(f"{version} lacks its copy or event after {DELIVERY_TIMEOUT_S} s")
            time.sleep(1)
    if unknown := {(event.key, event.version_id) for event in targets.events} - versions:
        raise Violation(f"events name versions that do not exist: {unknown}")
    expected, actual = describe_versions(client), describe_versions(targets.remote_s3)
    if actual != expected:
        raise Violation(f"missing copies: {expected - actual}; extra copies: {actual - expected}")
    return {"versions": len(versions), "events": len(targets.events)}


def run_cuts(stack: contextlib.ExitStack, options: argparse.Namespace, report: Report) -> None:
    targets = DeliveryTargets(stack, options, BUCKET) if options.replication else None
    variant = Variant(
        "power-loss", "", "hddsim", settings=tuple(targets.settings if targets else ())
    )
    root, log_file = stack.enter_context(create_scratch_directory(options.tmpfs_directory))
    disk_set = HardDiskSet(stack, options, variant, root)
    disk_set.attach_disks(has_file_systems=True)

    load: Load | None = None
    all_objects: dict[str, str] = {}
    while True:
        with contextlib.ExitStack() as processes:
            cluster = BarrowCluster(Launcher(processes, options, disk_set, log_file))
            node_index = report["cuts"] % NODE_COUNT
            client = create_client(cluster, node_index, attempt_count=5)
            if load is None and targets:
                create_versioned_bucket(client, BUCKET)
                add_rules(client, BUCKET, "Disabled")
            elif load is None:
                client.create_bucket(Bucket=BUCKET)
            else:
                uploads = [
                    upload for key, upload in load.uploads.items() if key not in load.objects
                ]
                check_objects(client, [upload for upload in uploads if upload.parts], load.objects)
                all_objects |= load.objects
            if report["cuts"] == options.cuts:
                check_objects(client, [], all_objects)
                report |= check_deliveries(client, targets) if targets else {}
                return
            seed = f"{options.seed}-{report['cuts']}"
            load = Load(
                create_client(cluster, node_index, attempt_count=1), seed, options.long_masters
            )
            cut_power_under_load(
                load, cluster, disk_set, {"ignore_flushes": options.ignore_flushes}
            )
        report["cuts"] += 1
        report["acknowledged_parts"] += load.part_count
        report["acknowledged_objects"] += len(load.objects)
        map_concurrently(HardDisk.discard_host_state, disk_set.disks)
        disk_set.set_all_faults(UNTHROTTLED)
        map_concurrently(HardDisk.mount_file_system, disk_set.disks)
        check_shard_files(load, disk_set.disks)


def main() -> int:
    parser = create_parser(__doc__, time_scale=2)
    add_option = parser.add_argument
    add_option("--cuts", type=int, default=100)
    add_option("--seed", type=int, default=1)
    add_option("--ignore-flushes", action="store_true", help="disks ignore FLUSH, so the run fails")
    add_option("--long-masters", action="store_true", help="only parts, and no Complete")
    add_option("--replication", action="store_true", help="also check events and copies")
    add_link_options(parser)
    options = parse_options(parser)
    options.server_binary = find_server_binary("barrow")

    report = {"file_system": options.file_system, "seed": options.seed, "violation": None}
    report |= dict.fromkeys(("cuts", "acknowledged_parts", "acknowledged_objects"), 0)
    try:
        with contextlib.ExitStack() as stack:
            run_cuts(stack, options, report)
    except Violation as violation:
        report["violation"] = str(violation)
    print(json.dumps(report))
    return 3 if report["violation"] else 0


if __name__ == "__main__":
    sys.exit(main())
