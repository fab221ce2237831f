"""Replication to a second cluster and, if `minio` is on `PATH`, to MinIO."""

import base64
import json
import random
import shutil
import uuid
import zlib
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any

import pytest
from adapters import AwsCli
from boto3.s3.transfer import TransferConfig
from botocore.config import Config
from botocore.exceptions import ClientError
from cluster import Cluster, run_cluster, wait_until
from targets import Link, Receiver, run_minio, serve_in_thread

PART_SIZE = 5 << 20
BUCKET_COUNT = 32
RIGHTS = "read,list,write,overwrite,delete,lock"
SOURCE_HEADERS = {"barrow-source-version", "barrow-source-date", "barrow-source-order"}
EXISTING = {"ExistingObjectReplication": {"Status": "Enabled"}}
HEAD_FIELDS = [
    *("ETag", "ContentLength", "ContentType", "ContentDisposition", "CacheControl"),
    *("ObjectLockMode", "ObjectLockRetainUntilDate"),
]


@dataclass
class Sites:
    first: Cluster
    second: Cluster
    link: Link
    receiver: Receiver
    source: Any
    target: Any
    bucket_count: int = 0

    def create_buckets(self, **options: Any) -> str:
        """Returns the name of a new bucket with versioning, which both sites have."""
        name = f"masters-{self.bucket_count}"
        self.bucket_count += 1
        for s3 in [self.source, self.target]:
            s3.create_bucket(Bucket=name, **options)
            s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
        return name

    def wait_until_copied(self) -> None:
        wait_until(lambda: not self.first.read_status()["delivery_backlogs"])

    @contextmanager
    def break_link(self):
        self.link.byte_limit = 0
        try:
            yield
        finally:
            self.link.byte_limit = float("inf")


def describe_remote(name, endpoint, server, directory, buckets):
    """Returns the settings of the remote `name`, with the key of `server`."""
    secret_path = directory / f"{uuid.uuid4()}.key"
    secret_path.write_text(server.secret_key)
    values = {"endpoint": endpoint, "access_key": server.access_key, "secret.file": secret_path}
    values |= {f"buckets.{bucket}": bucket for bucket in buckets}
    return [f"remotes.{name}.{key}={value}" for key, value in values.items()]


@contextmanager
def run_sites(kind, directory):
    with ExitStack() as stack:
        if kind == "minio":
            second = replicator = stack.enter_context(run_minio())
        else:
            second = stack.enter_context(run_cluster("http"))
            created = second.run_admin("create-key", "dr", f"--allow=masters-*={RIGHTS}", "--json")
            secret = json.loads(created.stdout)["secret"]
            replicator = replace(second, access_key="dr", secret_key=secret)
        link = stack.enter_context(serve_in_thread(Link(second.endpoint)))
        receiver = stack.enter_context(serve_in_thread(Receiver()))
        buckets = [f"masters-{index}" for index in range(BUCKET_COUNT)]
        wrong_key = replace(replicator, secret_key="not the secret")
        settings = [
            *describe_remote("dr", link.endpoint, replicator, directory, buckets),
            *describe_remote("wrong-key", link.endpoint, wrong_key, directory, buckets),
            *describe_remote("no-s3", receiver.url.split("/events")[0], second, directory, buckets),
            "remotes.dr.transfers_per_node=2",
            f"webhooks.pipeline.url={receiver.url}",
            "webhooks.pipeline.buckets=*",
            "garbage.lifecycle_day=1s",
        ]
        first = stack.enter_context(run_cluster("http", *settings))
        yield Sites(first, second, link, receiver, first.create_client(), second.create_client())


@pytest.fixture(scope="module", params=["barrow", "minio"])
def kind(request):
    if request.param == "minio" and not shutil.which("minio"):
        pytest.skip("needs minio")
    return request.param


@pytest.fixture(scope="module")
def sites(kind, tmp_path_factory):
    with run_sites(kind, tmp_path_factory.mktemp("secrets")) as sites:
        yield sites


def create_rule(bucket, remote="dr", markers="Disabled", **fields):
    return {
        "ID": "all",
        "Priority": 1,
        "Status": "Enabled",
        "Filter": {},
        "Destination": {"Bucket": f"arn:barrow:replication::{remote}:{bucket}"},
        "DeleteMarkerReplication": {"Status": markers},
        **fields,
    }


def put_rules(s3, bucket, *rules):
    configuration = {"Role": "", "Rules": list(rules)}
    s3.put_bucket_replication(Bucket=bucket, ReplicationConfiguration=configuration)


def read_versions(s3, bucket):
    """Returns everything that replication preserves of each object, by key and newest first."""
    descriptions = []
    for version in s3.list_object_versions(Bucket=bucket).get("Versions", []):
        target = {"Bucket": bucket, "Key": version["Key"], "VersionId": version["VersionId"]}
        head = s3.head_object(**target, ChecksumMode="ENABLED")
        checksums = [
            name for name in head if name.startswith("Checksum") and name != "ChecksumType"
        ]
        # Barrow reports this algorithm beside any other.
        checksums = [name for name in checksums if name != "ChecksumCRC64NVME"] or checksums
        tags = s3.get_object_tagging(**target)["TagSet"]
        descriptions.append(
            {
                "key": version["Key"],
                "is_latest": version["IsLatest"],
                "body": hash(s3.get_object(**target)["Body"].read()),
                "tags": {tag["Key"]: tag["Value"] for tag in tags},
                "metadata": {k: v for k, v in head["Metadata"].items() if k not in SOURCE_HEADERS},
                "is_held": head.get("ObjectLockLegalHoldStatus") == "ON",
                **{name: head.get(name) for name in HEAD_FIELDS + checksums},
            }
        )
    return descriptions


def read_current(s3, **target):
    """Returns `None` if the key has no current object."""
    with suppress(s3.exceptions.NoSuchKey):
        return s3.get_object(**target)["Body"].read()


def get_status(s3, bucket, key, **options):
    return s3.head_object(Bucket=bucket, Key=key, **options).get("ReplicationStatus")


def upload_parts(s3, path, bucket, key, **arguments):
    config = TransferConfig(multipart_threshold=PART_SIZE, multipart_chunksize=PART_SIZE)
    s3.upload_file(path, bucket, key, arguments, Config=config)


def get_future_date(days):
    return datetime.now(UTC).replace(microsecond=0) + timedelta(days=days)


def test_master_of_the_aws_cli_is_copied_and_announced(kind, sites, master_path, tmp_path):
    bucket, aws = sites.create_buckets(), AwsCli(sites.first, tmp_path)
    configuration = {"Role": "unused", "Rules": [create_rule(bucket, Filter={"Prefix": "reel"})]}
    aws.run_command(
        *("s3api", "put-bucket-replication", "--bucket", bucket),
        *("--replication-configuration", json.dumps(configuration)),
    )
    stored = aws.run_command("s3api", "get-bucket-replication", "--bucket", bucket)
    assert json.loads(stored) == {"ReplicationConfiguration": configuration}
    rule = {"QueueArn": "arn:barrow:sqs::pipeline:webhook", "Events": ["s3:Replication:*"]}
    sites.source.put_bucket_notification_configuration(
        Bucket=bucket, NotificationConfiguration={"QueueConfigurations": [rule]}
    )
    key = "reel 1/é+%20&.mov"
    aws.copy_file(master_path, f"{bucket}/{key}")
    sites.source.put_object(Bucket=bucket, Key="unselected")

    [record] = sites.receiver.wait_for_records(bucket, 1)
    assert record["eventName"] == "Replication:OperationCompletedReplication"
    assert get_status(sites.source, bucket, key) == "COMPLETED"
    assert get_status(sites.source, bucket, "unselected") is None
    assert read_versions(sites.target, bucket) == read_versions(sites.source, bucket)[:1]
    copy = sites.target.head_object(Bucket=bucket, Key=key)
    assert copy["Metadata"]["barrow-source-version"] == record["s3"]["object"]["versionId"]
    assert kind == "minio" or copy["ReplicationStatus"] == "REPLICA"


def test_copy_has_the_checksum_headers_tags_and_lock(sites, tmp_path):
    bucket, path = sites.create_buckets(ObjectLockEnabledForBucket=True), tmp_path / "master"
    put_rules(sites.source, bucket, create_rule(bucket))
    path.write_bytes(random.Random(2).randbytes(2 * PART_SIZE + 1))
    attributes = {
        "ContentType": "video/quicktime",
        "ContentDisposition": 'attachment; filename="a b.mov"',
        "CacheControl": "no-store",
        "Metadata": {"shot": "a  b"},
        "Tagging": "stage=final%20cut&empty=",
        "ObjectLockMode": "COMPLIANCE",
        "ObjectLockRetainUntilDate": get_future_date(1),
        "ObjectLockLegalHoldStatus": "ON",
    }
    # Without an algorithm this client sends no checksum, and the object gets a CRC64NVME.
    s3 = sites.first.create_client(config=Config(request_checksum_calculation="when_required"))
    for algorithm in ["default", "CRC32", "SHA1", "SHA256"]:
        arguments = attributes | (
            {} if algorithm == "default" else {"ChecksumAlgorithm": algorithm}
        )
        upload_parts(s3, path, bucket, f"parts-{algorithm}", **arguments)
        for size in [0, 100, 2 << 20]:
            s3.put_object(Bucket=bucket, Key=algorithm, Body=bytes(size), **arguments)
    crc32 = base64.b64encode(zlib.crc32(path.read_bytes()).to_bytes(4)).decode()
    upload_parts(s3, path, bucket, "full-object", ChecksumCRC32=crc32)
    sites.wait_until_copied()
    assert read_versions(sites.target, bucket) == read_versions(sites.source, bucket)

    upload = {"Bucket": bucket, "Key": "empty-part"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1)["ETag"]}
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    wait_until(lambda: get_status(s3, bucket, "empty-part") == "COMPLETED")


def test_later_changes_are_copied_but_no_deletion_of_a_version(sites):
    bucket, s3 = sites.create_buckets(ObjectLockEnabledForBucket=True), sites.source
    put_rules(s3, bucket, create_rule(bucket))
    target = {"Bucket": bucket, "Key": "key"}
    old, current = (
        {**target, "VersionId": s3.put_object(**target, Body=body, Tagging="a=b")["VersionId"]}
        for body in [b"old", b"current"]
    )
    sites.wait_until_copied()
    s3.put_object_tagging(**old, Tagging={"TagSet": [{"Key": "c", "Value": "d"}]})
    s3.delete_object_tagging(**current)
    s3.put_object_legal_hold(**current, LegalHold={"Status": "ON"})
    for days in [1, 2]:
        retention = {"Mode": "GOVERNANCE", "RetainUntilDate": get_future_date(days)}
        s3.put_object_retention(**old, Retention=retention)
        sites.wait_until_copied()
        assert read_versions(sites.target, bucket) == read_versions(s3, bucket)

    s3.put_object_legal_hold(**current, LegalHold={"Status": "OFF"})
    sites.wait_until_copied()
    expected = read_versions(s3, bucket)
    s3.delete_object(**target)
    for version in [old, current]:
        s3.delete_object(**version, BypassGovernanceRetention=True)
    sites.wait_until_copied()
    assert read_versions(sites.target, bucket) == expected


def test_restored_version_becomes_current_at_the_remote(sites):
    bucket, s3 = sites.create_buckets(), sites.source
    put_rules(s3, bucket, create_rule(bucket, markers="Enabled"))
    target = {"Bucket": bucket, "Key": "key"}
    s3.put_object(**target, Body=b"right")
    for make_mistake in [partial(s3.put_object, Body=b"wrong"), s3.delete_object]:
        version_id = make_mistake(**target)["VersionId"]
        sites.wait_until_copied()
        s3.delete_object(**target, VersionId=version_id)
        sites.wait_until_copied()
        assert sites.target.get_object(**target)["Body"].read() == b"right"
    assert len(read_versions(sites.target, bucket)) == 4


def test_only_a_release_ends_a_hold_and_only_a_change_of_tags_replaces_them(sites):
    bucket, s3 = sites.create_buckets(ObjectLockEnabledForBucket=True), sites.source
    put_rules(s3, bucket, create_rule(bucket))
    held, tagged = ({"Bucket": bucket, "Key": key} for key in ["held", "tagged"])
    tagging = {"Tagging": {"TagSet": [{"Key": "qc", "Value": "passed"}]}}
    for target in [held, tagged]:
        s3.put_object(**target, Body=b"master", ObjectLockLegalHoldStatus="OFF")
    sites.wait_until_copied()
    sites.target.put_object_legal_hold(**held, LegalHold={"Status": "ON"})
    sites.target.put_object_tagging(**tagged, **tagging)
    s3.put_object_tagging(**held, **tagging)
    s3.put_object_legal_hold(**tagged, LegalHold={"Status": "ON"})
    sites.wait_until_copied()
    copies = [(it["is_held"], it["tags"]) for it in read_versions(sites.target, bucket)]
    assert copies == [(True, {"qc": "passed"})] * 2

    # A repair restores the hold that a client of the remote has released, and releases none.
    sites.target.put_object_legal_hold(**tagged, LegalHold={"Status": "OFF"})
    report = json.loads(sites.first.run_admin("compare", bucket, "--json", "--requeue").stdout)
    findings = [(it["key"], it["difference"]) for it in report["differences"] + report["notes"]]
    assert findings == [("tagged", "legal hold"), ("held", "further hold")]
    sites.wait_until_copied()
    assert [it["is_held"] for it in read_versions(sites.target, bucket)] == [True, True]
    s3.put_object_legal_hold(**tagged, LegalHold={"Status": "OFF"})
    sites.wait_until_copied()
    assert [it["is_held"] for it in read_versions(sites.target, bucket)] == [True, False]


def test_restore_hides_no_newer_object_of_the_remote(sites):
    bucket, s3 = sites.create_buckets(), sites.source
    put_rules(s3, bucket, create_rule(bucket))
    for key, make_mistake in [("upload", s3.put_object), ("marker", s3.delete_object)]:
        target = {"Bucket": bucket, "Key": key}
        s3.put_object(**target, Body=b"restored")
        version_id = make_mistake(**target)["VersionId"]
        sites.wait_until_copied()
        sites.target.put_object(**target, Body=b"newer")
        s3.delete_object(**target, VersionId=version_id)
        sites.wait_until_copied()
        assert read_current(sites.target, **target) == b"newer"


def test_newest_copy_is_current_below_versions_that_are_not_replicated(sites):
    bucket, s3, tag = sites.create_buckets(), sites.source, {"Key": "final", "Value": "yes"}
    put_rules(s3, bucket, create_rule(bucket, Filter={"Tag": tag}))
    late, restored = ({"Bucket": bucket, "Key": key} for key in ["late", "restored"])
    draft_id = s3.put_object(**late, Body=b"draft")["VersionId"]
    for target in [late, restored]:
        s3.put_object(**target, Body=b"right", Tagging="final=yes")
    s3.delete_object(**late)
    wrong_ids = [s3.put_object(**restored, Tagging=it)["VersionId"] for it in ["final=yes", "a=b"]]
    sites.wait_until_copied()
    s3.put_object_tagging(**late, VersionId=draft_id, Tagging={"TagSet": [tag]})
    for version_id in wrong_ids:
        s3.delete_object(**restored, VersionId=version_id)
    sites.wait_until_copied()
    assert [read_current(sites.target, **target) for target in [late, restored]] == [b"right"] * 2
    assert sites.first.run_admin("compare", bucket).returncode == 0


def test_rule_that_returns_sends_what_the_remote_has_missed_or_lost(sites):
    bucket, s3 = sites.create_buckets(), sites.source
    put_rules(s3, bucket, create_rule(bucket, **EXISTING))
    lost, restored = ({"Bucket": bucket, "Key": key} for key in ["lost", "restored"])
    for target in [lost, restored]:
        s3.put_object(**target, Body=b"right")
    wrong_id = s3.put_object(**restored, Body=b"wrong")["VersionId"]
    sites.wait_until_copied()
    s3.delete_bucket_replication(Bucket=bucket)
    sites.target.delete_object(**lost, VersionId=sites.target.head_object(**lost)["VersionId"])
    s3.delete_object(**restored, VersionId=wrong_id)
    sites.wait_until_copied()
    put_rules(s3, bucket, create_rule(bucket, **EXISTING))
    wait_until(lambda: all(read_current(sites.target, **it) == b"right" for it in [lost, restored]))
    sites.wait_until_copied()
    assert len(read_versions(sites.target, bucket)) == 4


def test_deletion_of_the_rules_ends_a_running_backlog(sites):
    bucket, s3, link = sites.create_buckets(), sites.source, sites.link
    put_rules(s3, bucket, create_rule(bucket))
    with sites.break_link():
        for index in range(20):
            s3.put_object(Bucket=bucket, Key="key", Body=bytes([index]))
        link.callbacks[f"PUT /{bucket}/key".encode()] = partial(
            s3.delete_bucket_replication, Bucket=bucket
        )
    sites.wait_until_copied()
    assert len(read_versions(sites.target, bucket)) == 1


def test_404_of_a_proxy_drops_no_delete_marker(sites):
    bucket, s3 = sites.create_buckets(), sites.source
    put_rules(s3, bucket, create_rule(bucket, markers="Enabled"))
    s3.put_object(Bucket=bucket, Key="key", Body=b"withdrawn")
    sites.wait_until_copied()
    sites.link.refusal_count = 2
    s3.delete_object(Bucket=bucket, Key="key")
    sites.wait_until_copied()
    assert read_current(sites.target, Bucket=bucket, Key="key") is None


def test_header_that_is_not_ascii_is_copied(sites):
    bucket, s3 = sites.create_buckets(), sites.source
    put_rules(s3, bucket, create_rule(bucket))
    s3.put_object(Bucket=bucket, Key="key", ContentDisposition='inline; filename="Amélie.mov"')
    sites.wait_until_copied()
    assert read_versions(sites.target, bucket) == read_versions(s3, bucket)


def test_change_to_compliance_mode_needs_a_bypass_at_the_remote(kind, sites):
    bucket, s3 = sites.create_buckets(ObjectLockEnabledForBucket=True), sites.source
    put_rules(s3, bucket, create_rule(bucket))
    target, until = {"Bucket": bucket, "Key": "key"}, get_future_date(2)
    lock = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": get_future_date(1)}
    s3.put_object(**target, Body=b"master", **lock)
    sites.wait_until_copied()
    change = {"Retention": {"Mode": "COMPLIANCE", "RetainUntilDate": until}, **target}
    s3.put_object_retention(**change, BypassGovernanceRetention=True)
    wait_until(lambda: sites.target.head_object(**target)["ObjectLockRetainUntilDate"] == until)
    # Only the key for MinIO has every right.
    if kind == "barrow":
        wait_until(lambda: "PutObjectRetention" in sites.first.run_admin("status").stdout)
        assert get_status(s3, bucket, "key") == "PENDING"
        sites.target.put_object_retention(**change, BypassGovernanceRetention=True)
    sites.wait_until_copied()
    assert read_versions(sites.target, bucket) == read_versions(s3, bucket)


def test_no_version_is_completed_as_a_null_version(kind, sites):
    bucket, s3 = sites.create_buckets(), sites.source
    put_rules(s3, bucket, create_rule(bucket))
    if kind == "barrow":
        suspension = {"Status": "Suspended"}
        sites.target.put_bucket_versioning(Bucket=bucket, VersioningConfiguration=suspension)
    # MinIO keeps no versions of a key that ends with a slash.
    version_id = s3.put_object(Bucket=bucket, Key="reel/")["VersionId"]
    wait_until(lambda: "versioning" in sites.first.run_admin("status").stdout)
    assert get_status(s3, bucket, "reel/") == "PENDING"
    assert kind == "minio" or not read_versions(sites.target, bucket)
    s3.delete_object(Bucket=bucket, Key="reel/", VersionId=version_id)


def test_outage_keeps_every_version_and_marker_in_order(sites):
    bucket, s3 = sites.create_buckets(), sites.source
    put_rules(s3, bucket, create_rule(bucket, markers="Enabled"))
    rule = {"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
    with sites.break_link():
        for index in range(40):
            s3.put_object(Bucket=bucket, Key="hot", Body=f"version {index % 20}")
            if index % 10 == 9:
                s3.delete_object(Bucket=bucket, Key="hot")
        s3.put_object(Bucket=bucket, Key="hot-too")
        assert get_status(s3, bucket, "hot-too") == "PENDING"
        expected = read_versions(s3, bucket)
        [backlog] = sites.first.read_status()["delivery_backlogs"]
        assert backlog["bytes"] == sum(version["ContentLength"] for version in expected)
        wait_until(lambda: "remote dr: failing" in sites.first.run_admin("status").stdout)

        s3.put_bucket_lifecycle_configuration(
            Bucket=bucket, LifecycleConfiguration={"Rules": [rule]}
        )
        wait_until(lambda: sites.first.read_status()["delivery_backlogs"][0]["age_seconds"] > 5)
        assert read_versions(s3, bucket) == expected
        initial_count = sites.link.head_request_count
    sites.wait_until_copied()
    # Reading all earlier copies for each version would take 400 more.
    assert sites.link.head_request_count - initial_count < 250
    assert read_versions(sites.target, bucket) == expected
    assert len(sites.target.list_object_versions(Bucket=bucket)["DeleteMarkers"]) == 4
    wait_until(lambda: len(s3.list_object_versions(Bucket=bucket)["Versions"]) == 1)


def test_existing_versions_are_copied_once_and_oldest_first(sites):
    bucket, s3 = sites.create_buckets(), sites.source
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Suspended"})
    for key in ["null", "several"]:
        s3.put_object(Bucket=bucket, Key=key, Body=b"from before versioning")
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    for index in range(20):
        s3.put_object(Bucket=bucket, Key="several", Body=bytes([index]))
    rule = create_rule(bucket, **EXISTING)
    put_rules(s3, bucket, rule)
    s3.put_object(Bucket=bucket, Key="several", Body=b"new")
    wait_until(lambda: get_status(s3, bucket, "null") == "COMPLETED")
    sites.wait_until_copied()
    assert read_versions(sites.target, bucket) == read_versions(s3, bucket)

    # A change without a rule is dropped, so the next scan must send it.
    s3.delete_bucket_replication(Bucket=bucket)
    oldest = {"Bucket": bucket, "Key": "several", "VersionId": "null"}
    s3.put_object_tagging(**oldest, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    s3.put_object(Bucket=bucket, Key="several", Body=b"without a rule")
    sites.wait_until_copied()
    assert get_status(s3, bucket, "several", VersionId="null") is None
    put_rules(s3, bucket, rule)
    wait_until(lambda: get_status(s3, bucket, "several") == "COMPLETED")
    assert read_versions(sites.target, bucket) == read_versions(s3, bucket)


def test_tag_selects_a_version_and_the_current_one_stays_current(sites):
    bucket, s3, tag = sites.create_buckets(), sites.source, {"Key": "state", "Value": "approved"}
    put_rules(s3, bucket, create_rule(bucket, Filter={"Tag": tag}))
    target = {"Bucket": bucket, "Key": "key"}
    older = s3.put_object(**target, Body=b"older")["VersionId"]
    s3.put_object(**target, Body=b"current", Tagging="state=approved")
    sites.wait_until_copied()
    assert read_versions(sites.target, bucket) == read_versions(s3, bucket)[:1]
    s3.put_object_tagging(**target, VersionId=older, Tagging={"TagSet": [tag]})
    sites.wait_until_copied()
    assert read_versions(sites.target, bucket)[:2] == read_versions(s3, bucket)


def test_compare_lists_what_differs_and_queues_it_again(sites):
    bucket, source, target = sites.create_buckets(), sites.source, sites.target
    source.put_object(Bucket=bucket, Key="before-the-rule", Body=b"old")
    assert "no replication rules" in sites.first.run_admin("compare", bucket).stdout
    put_rules(source, bucket, create_rule(bucket, markers="Enabled"))
    for key in ["equal", "hidden", "removed", "removed", "retagged", "unhidden"]:
        source.put_object(Bucket=bucket, Key=key, Body=uuid.uuid4().bytes, Tagging="show=a")
    source.delete_object(Bucket=bucket, Key="unhidden")
    sites.wait_until_copied()
    assert sites.first.run_admin("compare", f"{bucket}/re").returncode == 0

    listing = target.list_object_versions(Bucket=bucket)
    removed = [it for it in listing["Versions"] if it["Key"] == "removed" and it["IsLatest"]]
    for entry in removed + listing["DeleteMarkers"]:
        target.delete_object(Bucket=bucket, Key=entry["Key"], VersionId=entry["VersionId"])
    target.delete_object_tagging(Bucket=bucket, Key="retagged")
    target.delete_object(Bucket=bucket, Key="hidden")
    for options in [[], ["--requeue"]]:
        result = sites.first.run_admin("compare", bucket, "--json", *options)
        report = json.loads(result.stdout)
        assert (result.returncode, report["equal_count"], report["errors"]) == (2, 3, [])
        assert {it["key"]: it["difference"] for it in report["differences"]} == {
            "before-the-rule": "absent",
            "hidden": "not current",
            "removed": "absent",
            "retagged": "tags",
            "unhidden": "delete marker",
        }
    sites.wait_until_copied()
    result = sites.first.run_admin("compare", bucket)
    assert (result.returncode, result.stdout) == (0, "Copies: 8 equal, 0 pending, 0 different\n")
    copies = [
        it for it in read_versions(target, bucket) if it["key"] != "hidden" or it["is_latest"]
    ]
    assert copies == read_versions(source, bucket)
    with sites.break_link():
        result = sites.first.run_admin("compare", bucket)
        assert result.returncode == 2 and "the comparison has stopped" in result.stdout


@pytest.mark.parametrize("delays_only_body", [False, True])
def test_write_that_arrives_after_its_retry_has_no_effect(sites, delays_only_body):
    bucket, s3, link = sites.create_buckets(), sites.source, sites.link
    put_rules(s3, bucket, create_rule(bucket, markers="Enabled"))
    for key in ["marker", "tags"]:
        s3.put_object(Bucket=bucket, Key=key, Body=b"first")
    sites.wait_until_copied()

    def put_tag(value):
        tags = {"TagSet": [{"Key": "state", "Value": value}]}
        s3.put_object_tagging(Bucket=bucket, Key="tags", Tagging=tags)

    link.delay_patterns[f"PUT /{bucket}/object".encode()] = delays_only_body
    s3.put_object(Bucket=bucket, Key="object", Body=b"first")
    if not delays_only_body:
        link.delay_patterns[f"DELETE /{bucket}/marker".encode()] = False
        link.delay_patterns[f"PUT /{bucket}/tags".encode()] = False
        s3.delete_object(Bucket=bucket, Key="marker")
        put_tag("draft")
    wait_until(lambda: not link.delay_patterns)
    # After these changes, the conditions of the delayed requests hold again.
    s3.delete_object(Bucket=bucket, Key="object")
    s3.put_object(Bucket=bucket, Key="marker", Body=b"first")
    put_tag("approved")
    sites.wait_until_copied()
    link.deliver_delayed_requests()
    assert read_versions(sites.target, bucket) == read_versions(s3, bucket)


def test_crash_of_all_nodes_repeats_only_the_parts_in_flight(kind, tmp_path):
    part_count, parts_in_flight = 40, 3 * 2
    path = tmp_path / "master"
    path.write_bytes(random.Random(3).randbytes(part_count * PART_SIZE))
    with run_sites(kind, tmp_path) as sites:
        bucket = sites.create_buckets()
        put_rules(sites.source, bucket, create_rule(bucket))
        sites.link.byte_limit = 30 * PART_SIZE
        upload_parts(sites.source, path, bucket, "master")
        wait_until(lambda: sites.link.sent_bytes >= sites.link.byte_limit)
        with sites.first.restart_all_nodes():
            assert get_status(sites.source, bucket, "master") == "PENDING"
            sites.link.byte_limit = float("inf")
            sites.wait_until_copied()
            assert read_versions(sites.target, bucket) == read_versions(sites.source, bucket)
        assert sites.link.sent_bytes <= (part_count + parts_in_flight + 1) * PART_SIZE
        assert "Uploads" not in sites.target.list_multipart_uploads(Bucket=bucket, Prefix="master")


def test_rule_that_cannot_work_is_refused_with_its_cause(sites):
    bucket, s3 = sites.create_buckets(), sites.source
    replica_changes = {"ReplicaModifications": {"Status": "Enabled"}}
    metrics = {**create_rule(bucket)["Destination"], "Metrics": {"Status": "Enabled"}}
    for rule, code, cause in [
        (create_rule(bucket, "wrong-key"), "InvalidArgument", "SignatureDoesNotMatch"),
        (create_rule(bucket, "no-s3"), "InvalidArgument", "GetBucketVersioning"),
        (create_rule(bucket, "absent"), "InvalidArgument", "no remotes.absent"),
        (create_rule("other"), "InvalidArgument", f"buckets.{bucket} is not"),
        (create_rule(bucket, Destination={"Bucket": "arn:aws:s3:::a"}), "InvalidArgument", "NAME"),
        (create_rule(bucket, Destination=metrics), "NotImplemented", "Metrics"),
        (create_rule(bucket, SourceSelectionCriteria=replica_changes), "NotImplemented", "Source"),
    ]:
        with pytest.raises(ClientError, match=f"{code}.*{cause}"):
            put_rules(s3, bucket, rule)

    suspended = {"Bucket": bucket, "VersioningConfiguration": {"Status": "Suspended"}}
    put_rules(s3, bucket, create_rule(bucket))
    with pytest.raises(ClientError, match="InvalidBucketState"):
        s3.put_bucket_versioning(**suspended)
    s3.delete_bucket_replication(Bucket=bucket)
    lock = {"ObjectLockEnabled": "Enabled"}
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=lock)
    with pytest.raises(ClientError, match="does not have object lock"):
        put_rules(s3, bucket, create_rule(bucket))
    sites.target.put_bucket_versioning(**suspended)
    with pytest.raises(ClientError, match="does not have versioning"):
        put_rules(s3, bucket, create_rule(bucket))
    with pytest.raises(ClientError, match="ReplicationConfigurationNotFoundError"):
        s3.get_bucket_replication(Bucket=bucket)


def test_untrusted_certificate_is_refused(tmp_path):
    with run_cluster("https") as second:
        settings = describe_remote("untrusted", second.endpoint, second, tmp_path, ["masters"])
        settings += describe_remote("dr", second.endpoint, second, tmp_path, ["masters"])
        settings += [f"remotes.dr.ca_certificate={second.ca_certificate}"]
        with run_cluster("http", *settings) as first:
            source, target = first.create_client(), second.create_client()
            for s3 in [source, target]:
                s3.create_bucket(Bucket="masters", ObjectLockEnabledForBucket=True)
            with pytest.raises(ClientError, match="certificate"):
                put_rules(source, "masters", create_rule("masters", "untrusted"))
            put_rules(source, "masters", create_rule("masters"))
            source.put_object(Bucket="masters", Key="key", Body=bytes(3 << 20))
            wait_until(lambda: get_status(source, "masters", "key") == "COMPLETED")
            assert read_versions(target, "masters") == read_versions(source, "masters")


def test_two_clusters_replicate_to_each_other_without_an_echo(tmp_path):
    with run_cluster("http") as second:
        settings = describe_remote("dr", second.endpoint, second, tmp_path, ["masters"])
        with run_cluster("http", *settings) as first:
            reverse = describe_remote("dr", first.endpoint, first, tmp_path, ["masters"])
            reverse += describe_remote("itself", second.endpoint, second, tmp_path, ["masters"])
            second.add_settings(reverse)
            clients = [first.create_client(), second.create_client()]
            for s3 in clients:
                s3.create_bucket(Bucket="masters", ObjectLockEnabledForBucket=True)
            for s3 in clients:
                put_rules(s3, "masters", create_rule("masters", markers="Enabled"))
            with pytest.raises(ClientError, match="is this bucket itself"):
                put_rules(clients[1], "masters", create_rule("masters", "itself"))

            for index, s3 in enumerate(clients * 2):
                s3.delete_object(Bucket="masters", Key="key")
                s3.put_object(Bucket="masters", Key="key", Body=bytes([index]))
                tags = {"TagSet": [{"Key": "index", "Value": str(index)}]}
                s3.put_object_tagging(Bucket="masters", Key="key", Tagging=tags)
                for site in [first, second, first]:
                    wait_until(lambda site=site: not site.read_status()["delivery_backlogs"])
            versions = read_versions(clients[0], "masters")
            assert [it["tags"]["index"] for it in versions] == ["3", "2", "1", "0"]
            assert versions[0]["is_latest"] and read_versions(clients[1], "masters") == versions
            assert [get_status(s3, "masters", "key") for s3 in clients] == ["REPLICA", "COMPLETED"]
