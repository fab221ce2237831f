#!/usr/bin/env python3
"""Time each S3 operation, one request at a time, on small and large inputs.

Takes the options of run.py, with `--profile operations`. It needs boto3. The report has the median
and the maximum in milliseconds, from sending a request until its whole response has arrived.
"""

import datetime
import random
import statistics
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Run
from profiles import MIB, Variant
from reports import Report
from run import run_profile
from s3_client import create_client

BUCKET = "objects"
REPEAT_COUNT = 9
OBJECT_SIZES = {"1kB": 1000, "300kB": 300_000, "12MB": 12_000_000, "100MB": 100_000_000}
LARGE_KEY_COUNT = 3000
LARGE_PART_COUNT = 100
MIN_PART_SIZE = 5 * MIB
TAGS = {"TagSet": [{"Key": "show", "Value": "pilot"}]}
LIFECYCLE_RULE = {"ID": "a", "Status": "Enabled", "Filter": {"Prefix": "a"}}
BUCKET_SETTINGS: dict[str, dict[str, Any]] = {
    "tagging": {"Tagging": TAGS},
    "versioning": {"VersioningConfiguration": {"Status": "Enabled"}},
    "lifecycle_configuration": {
        "LifecycleConfiguration": {"Rules": [LIFECYCLE_RULE | {"Expiration": {"Days": 9}}]}
    },
}


class Timer:
    """Calls operations, and leaves the time of signing and parsing out of their durations."""

    def __init__(self, run: Run) -> None:
        self.client = create_client(run.cluster, 0, 1)
        self.untimed_client = create_client(run.cluster, 1, 5)
        self.random = random.Random(run.seed)
        self.durations: dict[str, list[float]] = defaultdict(list)
        self.event_times: list[float] = []
        for event in ("before-send.s3", "before-parse.s3"):
            self.client.meta.events.register(event, self.record_event)

    def record_event(self, **_: Any) -> None:
        self.event_times.append(time.perf_counter())

    def call_operation(self, name: str, case: str = "", **arguments: Any) -> Any:
        """Return the reply, in which `Body` is replaced by its bytes."""
        self.event_times.clear()
        bucket = {} if name == "list_buckets" else {"Bucket": BUCKET}
        reply = getattr(self.client, name)(**bucket | arguments)
        if "Body" in reply:
            reply["Body"] = reply["Body"].read()
            self.record_event()
        self.durations[f"{name} {case}".strip()].append(self.event_times[-1] - self.event_times[0])
        return reply


def time_buckets(timer: Timer, index: int) -> None:
    bucket = f"bucket-{index}"
    for name in ("create_bucket", "head_bucket", "get_bucket_location"):
        timer.call_operation(name, Bucket=bucket)
    timer.call_operation("list_buckets")
    for setting, arguments in BUCKET_SETTINGS.items():
        timer.call_operation(f"put_bucket_{setting}", Bucket=bucket, **arguments)
        timer.call_operation(f"get_bucket_{setting}", Bucket=bucket)
    timer.call_operation("delete_bucket", Bucket=bucket)


def time_object(timer: Timer, case: str, key: str) -> None:
    content, call = timer.random.randbytes(OBJECT_SIZES[case]), timer.call_operation
    call("put_object", case, Key=key, Body=content)
    call("head_object", case, Key=key)
    call("copy_object", case, Key=f"{key}-copy", CopySource=f"{BUCKET}/{key}")
    assert call("get_object", case, Key=f"{key}-copy")["Body"] == content
    reply = call("get_object", f"100 B of {case}", Key=key, Range="bytes=500-599")
    assert reply["Body"] == content[500:600]
    call("delete_object", case, Key=f"{key}-copy")
    call("put_object_tagging", Key=key, Tagging=TAGS)
    call("get_object_tagging", Key=key)
    call("get_object_attributes", Key=key, ObjectAttributes=["ETag", "ObjectSize"])
    call("delete_object", case, Key=key)


def time_upload(timer: Timer, key: str, part_count: int) -> None:
    content, call = timer.random.randbytes(MIN_PART_SIZE), timer.call_operation
    case = f"{part_count} parts"
    upload = {"Key": key, "UploadId": call("create_multipart_upload", Key=key)["UploadId"]}
    parts = []
    for number in range(1, part_count + 1):
        reply = call("upload_part", "5MiB", **upload, PartNumber=number, Body=content)
        parts.append({"PartNumber": number, "ETag": reply["ETag"]})
    assert len(call("list_parts", case, **upload)["Parts"]) == part_count
    call("list_multipart_uploads")
    call("complete_multipart_upload", case, **upload, MultipartUpload={"Parts": parts})
    call("head_object", case, Key=key)
    assert call("get_object", f"part of {case}", Key=key, PartNumber=1)["Body"] == content
    upload["UploadId"] = call("create_multipart_upload", Key=key)["UploadId"]
    source = {"CopySource": f"{BUCKET}/{key}", "CopySourceRange": f"bytes=0-{MIN_PART_SIZE - 1}"}
    call("upload_part_copy", "5MiB", **upload, **source, PartNumber=1)
    call("abort_multipart_upload", **upload)
    call("delete_object", case, Key=key)


def time_key_ranges(timer: Timer, key_count: int) -> None:
    keys = [f"{key_count}/{index // 100}/{index}" for index in range(key_count)]
    with ThreadPoolExecutor(8) as executor:
        put_object = timer.untimed_client.put_object
        list(executor.map(lambda key: put_object(Bucket=BUCKET, Key=key, Body=b"a"), keys))
    case, prefix, page_size = f"{key_count} keys", f"{key_count}/", min(key_count, 1000)
    for _ in range(REPEAT_COUNT):
        assert timer.call_operation("list_objects_v2", case, Prefix=prefix)["KeyCount"] == page_size
        timer.call_operation("list_objects_v2", f"{case}, delimiter", Prefix=prefix, Delimiter="/")
        timer.call_operation("list_object_versions", case, Prefix=prefix)
    for start in range(0, key_count, page_size):
        objects = [{"Key": key} for key in keys[start : start + page_size]]
        reply = timer.call_operation(
            "delete_objects", f"{page_size} keys", Delete={"Objects": objects}
        )
        assert len(reply["Deleted"]) == page_size


def time_locks(timer: Timer) -> None:
    timer.untimed_client.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
    date = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
    retention, call = {"Mode": "GOVERNANCE", "RetainUntilDate": date}, timer.call_operation
    for _ in range(REPEAT_COUNT):
        target = {"Bucket": "locked", "Key": "versions"}
        call("put_object", "1kB, versioned", **target, Body=bytes(1000))
        call("put_object_retention", **target, Retention=retention)
        call("get_object_retention", **target)
        call("put_object_legal_hold", **target, LegalHold={"Status": "ON"})
        call("get_object_legal_hold", **target)
        call("delete_object", "versioned", **target)


def measure_operations(run: Run) -> Report:
    timer = Timer(run)
    timer.untimed_client.create_bucket(Bucket=BUCKET)
    for index in range(REPEAT_COUNT):
        time_buckets(timer, index)
        for case in OBJECT_SIZES:
            time_object(timer, case, f"{case}-{index}")
        time_upload(timer, f"short-{index}", 1)
    for index in range(3):
        time_upload(timer, f"long-{index}", LARGE_PART_COUNT)
    time_locks(timer)
    for key_count in (10, LARGE_KEY_COUNT):
        time_key_ranges(timer, key_count)
    milliseconds = {
        name: [round(1000 * summarize(durations), 2) for summarize in (statistics.median, max)]
        for name, durations in sorted(timer.durations.items())
    }
    return {"milliseconds": milliseconds, "s3load_exit_status": 0}


if __name__ == "__main__":
    variant = Variant("default", "", "tmpfs")
    sys.exit(run_profile(__doc__, {"operations": [variant]}, measure_operations))
