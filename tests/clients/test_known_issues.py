"""The cases of docs/known-issues.md that need a stock client. Each test is expected to fail."""

import os
import shutil
import signal
import time
from contextlib import suppress
from dataclasses import replace
from io import BytesIO

import pytest
from adapters import AwsCli, AwsCli2, MinioClient, Rclone, S5cmd
from cluster import run_cluster
from proxy import run_proxy


class KnownIssueError(Exception):
    """The expected failure. Any other exception fails the test."""


def expect_failure(program, reason):
    if not shutil.which(program):
        return pytest.mark.skip(reason=f"{program} is not on PATH")
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=f"{program} {reason}")


@pytest.fixture(scope="module")
def cluster():
    """The proxy cannot read TLS."""
    with run_cluster("http") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def s3(cluster):
    return cluster.create_client()


@pytest.fixture
def proxy(cluster):
    with run_proxy(cluster, None) as proxy:
        yield proxy


@expect_failure("s5cmd", "ignores a failed listing")
def test_s5cmd_sync_keeps_its_target_during_an_outage(tmp_path):
    backup_path = tmp_path / "backup/master.mov"
    backup_path.parent.mkdir()
    backup_path.write_bytes(b"master")
    with run_cluster("http", "admission.queue_timeout=1s") as cluster:
        s3, s5cmd = cluster.create_client(), S5cmd(cluster, tmp_path)
        s3.create_bucket(Bucket="masters")
        s3.put_object(Bucket="masters", Key="master.mov", Body=b"master")
        for node in cluster.description["nodes"][1:]:
            os.kill(node["pid"], signal.SIGKILL)
        with suppress(AssertionError):
            arguments = ["--delete", "s3://masters/*", f"{backup_path.parent}/"]
            s5cmd.run_command("--retry-count=1", "sync", *arguments)
        assert "status code: 503" in s5cmd.log
    if not backup_path.exists():
        raise KnownIssueError
    assert backup_path.read_bytes() == b"master"


@expect_failure("s5cmd", "deletes what it has listed in its target before the refusal")
def test_s5cmd_sync_keeps_its_target_after_a_slow_refusal(proxy, bucket, tmp_path):
    backup_path = tmp_path / "backup/master.mov"
    backup_path.parent.mkdir()
    backup_path.write_bytes(b"master")
    proxy.before_reply_chunk = lambda offset: time.sleep(2) is None
    s5cmd = S5cmd(replace(proxy.cluster, access_key="unknown"), tmp_path)
    # On a busy machine, the refusal can precede the end of the target's listing.
    for _ in range(5):
        with pytest.raises(AssertionError, match="AccessDenied"):
            s5cmd.run_command("sync", "--delete", f"s3://{bucket}/*", f"{backup_path.parent}/")
        if not backup_path.exists():
            raise KnownIssueError


@expect_failure("aws2", "loses the failure of a request without a response")
def test_aws_cli_reports_an_upload_whose_connections_are_closed(proxy, bucket, tmp_path):
    (tmp_path / "master.mov").write_bytes(b"master")
    proxy.before_reply_chunk = lambda offset: False
    with suppress(AssertionError):
        AwsCli2(proxy.cluster, tmp_path).copy_file(tmp_path / "master.mov", f"{bucket}/master.mov")
        raise KnownIssueError


@expect_failure("mc", "ignores a failed listing in its exit status")
def test_mc_mirror_reports_a_failed_listing(s3, proxy, bucket, tmp_path):
    for index in range(400):
        s3.put_object(Bucket=bucket, Key=f"{index:0200}", Body=b"")
    # Only the listing is longer than one chunk.
    proxy.before_reply_chunk = lambda offset: offset < 10_000
    (tmp_path / "backup").mkdir()
    with suppress(AssertionError):
        MinioClient(proxy.cluster, tmp_path).sync_directory(bucket, tmp_path / "backup")
        if not any((tmp_path / "backup").iterdir()):
            raise KnownIssueError


@expect_failure("rclone", "resumes a download without a condition")
def test_rclone_resumes_no_download_of_a_replaced_master(s3, proxy, bucket, tmp_path):
    replacements = [b"2"]

    def upload_master(byte):
        s3.upload_fileobj(BytesIO(byte * (9 << 20)), bucket, "master.mov")

    def replace_master_once(offset):
        if offset < 1 << 20 or not replacements:
            return True
        upload_master(replacements.pop())
        return False

    upload_master(b"1")
    proxy.before_reply_chunk = replace_master_once
    Rclone(proxy.cluster, tmp_path).copy_file(f"{bucket}/master.mov", tmp_path / "master.mov")
    if len(set((tmp_path / "master.mov").read_bytes())) > 1:
        raise KnownIssueError


@expect_failure("aws", "compares only sizes and dates")
def test_aws_sync_copies_a_replacement_that_began_before_its_last_run(
    cluster, s3, bucket, tmp_path
):
    aws, upload = AwsCli(cluster, tmp_path), {"Bucket": bucket, "Key": "incoming/master.mov"}
    s3.put_object(**upload, Body=b"old")
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    parts = [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"new")["ETag"]}]
    # A replacement is dated at least one second after its predecessor.
    time.sleep(1)
    aws.sync_directory(f"{bucket}/incoming", f"{bucket}/copy")
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    aws.sync_directory(f"{bucket}/incoming", f"{bucket}/copy")
    if s3.get_object(Bucket=bucket, Key="copy/master.mov")["Body"].read() == b"old":
        raise KnownIssueError
