"""Requests of stock clients that are delayed, repeated or slow."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from cluster import get_binary, run_cluster
from libraries import FsspecLibrary
from proxy import run_proxy


class HeldRequestError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster():
    """The proxy cannot read TLS."""
    with run_cluster("http") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def s3(cluster):
    return cluster.create_client()


def create_upload(s3, bucket):
    upload = {"Bucket": bucket, "Key": "master"}
    return upload | {"UploadId": s3.create_multipart_upload(**upload)["UploadId"]}


def list_upload_ids(s3, bucket):
    return [it["UploadId"] for it in s3.list_multipart_uploads(Bucket=bucket).get("Uploads", [])]


def hold_request(cluster, operation, **arguments):
    """Signs a request now. Returns a function that sends it, and returns its status."""
    client = cluster.create_client(config=Config(retries={"total_max_attempts": 1}))

    def intercept_request(request, **_):
        raise HeldRequestError(request)

    client.meta.events.register("before-send", intercept_request)
    with pytest.raises(HeldRequestError) as held:
        getattr(client, operation)(**arguments)
    (request,) = held.value.args
    return lambda: cluster.send_request(request.method, request.url, headers=request.headers)[0]


def create_repeating_client(cluster):
    """Returns a client that takes its first response for a lost one."""
    client = cluster.create_client()
    client.meta.events.register_first("needs-retry.s3", lambda attempts, **_: {1: 0}.get(attempts))
    return client


@pytest.mark.parametrize("operation", ["abort_multipart_upload", "delete_bucket"])
def test_delayed_deletion_spares_a_later_part_and_its_retry_succeeds(
    cluster, s3, bucket, operation
):
    upload = create_upload(s3, bucket)
    arguments = {"Bucket": bucket} if operation == "delete_bucket" else upload
    send_first = hold_request(cluster, operation, **arguments)
    # Signatures have whole seconds, and a request that is under 1.5 s late looks like a live one.
    time.sleep(3)
    s3.upload_part(**upload, PartNumber=1, Body=b"master")
    assert send_first() == 503
    assert len(s3.list_parts(**upload)["Parts"]) == 1

    send_retry = hold_request(cluster, operation, **arguments)
    time.sleep(3)
    s3.upload_part(**upload, PartNumber=2, Body=b"master")
    assert send_retry() == 204


@pytest.mark.parametrize("operation", ["abort_multipart_upload", "delete_bucket"])
def test_delayed_deletion_of_an_unused_upload_succeeds(cluster, s3, bucket, operation):
    upload = create_upload(s3, bucket)
    s3.upload_part(**upload, PartNumber=1, Body=b"master")
    arguments = {"Bucket": bucket} if operation == "delete_bucket" else upload
    send_request = hold_request(cluster, operation, **arguments)
    time.sleep(2)
    assert send_request() == 204


def test_repeated_create_and_abort_get_their_first_answers(cluster, s3, bucket):
    client = create_repeating_client(cluster)
    uploads = [create_upload(client, bucket) for _ in range(2)]
    assert list_upload_ids(s3, bucket) == [upload["UploadId"] for upload in uploads]
    response = client.abort_multipart_upload(**uploads[0])
    assert response["ResponseMetadata"]["RetryAttempts"] == 1
    assert list_upload_ids(s3, bucket) == [uploads[1]["UploadId"]]

    etag = s3.upload_part(**uploads[1], PartNumber=1, Body=b"master")["ETag"]
    parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    s3.complete_multipart_upload(**uploads[1], MultipartUpload=parts)
    with pytest.raises(ClientError, match="NoSuchUpload"):
        client.abort_multipart_upload(**uploads[1])


def test_creates_whose_ids_may_be_reused_share_no_upload(cluster, s3, bucket):
    with run_proxy(cluster, b"User-Agent: other/1\r\n") as proxy:
        create_upload(create_repeating_client(proxy.cluster), bucket)
    assert len(list_upload_ids(s3, bucket)) == 2


def test_repeated_copy_names_no_source_version_that_it_has_not_copied(cluster, s3, bucket):
    def put_source(rights):
        return s3.put_object(Bucket=bucket, Key="source", Body=b"master", Metadata={"r": rights})

    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    copied_id = put_source("draft")["VersionId"]
    copy = {"Bucket": bucket, "Key": "copy", "CopySource": f"{bucket}/source"}
    assert s3.copy_object(**copy)["CopySourceVersionId"] == copied_id
    with run_proxy(cluster, None) as proxy:
        proxy.before_lost_response = lambda: put_source("cleared")
        response = proxy.cluster.create_client().copy_object(**copy)
    assert response["ResponseMetadata"]["RetryAttempts"] == 1
    assert response["CopySourceVersionId"] == copied_id

    copied_id = put_source("final")["VersionId"]
    with run_proxy(cluster, None) as proxy:
        proxy.before_lost_response = lambda: s3.delete_object(Bucket=bucket, Key="source")
        response = proxy.cluster.create_client().copy_object(**copy)
    assert response["CopySourceVersionId"] == copied_id


def test_download_by_parts_mixes_no_versions_that_share_a_second(s3, bucket):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    target = {"Bucket": bucket, "Key": "master"}

    def complete_upload(upload):
        etag = s3.upload_part(**upload, PartNumber=1, Body=upload["UploadId"].encode())["ETag"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        s3.complete_multipart_upload(**upload, MultipartUpload=parts)

    # Only two uploads that begin and end in one second get the same date.
    for _ in range(100):
        time.sleep(1 - time.time() % 1)
        with ThreadPoolExecutor() as executor:
            list(executor.map(complete_upload, [create_upload(s3, bucket) for _ in range(2)]))
        first = s3.head_object(**target)
        s3.delete_object(**target, VersionId=first["VersionId"])
        if s3.head_object(**target)["LastModified"] == first["LastModified"]:
            break
    else:
        pytest.skip("the machine is too slow for two uploads in one second")
    with pytest.raises(ClientError, match="PreconditionFailed"):
        s3.get_object(**target, PartNumber=1, IfUnmodifiedSince=first["LastModified"])


def test_fsspec_finishes_a_copy_that_outlasts_its_read_timeout(tmp_path):
    with run_cluster("http", "faults.enabled=true") as cluster:
        s3, content = cluster.create_client(), bytes(16 << 20)
        s3.create_bucket(Bucket="masters")
        s3.put_object(Bucket="masters", Key="incoming", Body=content)
        fault = ["fault", "set", "--disk=all", "--bandwidth=150kB"]
        subprocess.check_call([get_binary(), *fault, "--config", cluster.description["config"]])
        file_system = FsspecLibrary(cluster, "masters", tmp_path).file_system
        start = time.monotonic()
        file_system.cp_file("masters/incoming", "masters/released")
        assert time.monotonic() - start > file_system.read_timeout
        assert s3.head_object(Bucket="masters", Key="released")["ContentLength"] == len(content)
