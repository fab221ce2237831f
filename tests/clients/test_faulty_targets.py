"""Remotes and webhooks behind proxies and broken links, and those that answer unusually."""

import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from botocore.auth import S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from cluster import REGION, run_cluster, wait_until
from targets import Receiver, serve_in_thread
from test_replication import (
    PART_SIZE,
    Sites,
    create_rule,
    describe_remote,
    get_status,
    put_rules,
    read_versions,
    upload_parts,
)

BUCKETS = [f"masters-{index}" for index in range(13)]


class ReverseProxy(ThreadingHTTPServer):
    """Answers `Expect` itself and removes it, as nginx does."""

    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, address):
        super().__init__(("127.0.0.1", 0), ProxyConnection)
        self.endpoint = f"http://127.0.0.1:{self.server_address[1]}"
        self.address = address
        self.part_count = 0
        self.create_response = lambda method, path: None
        """Returns the status and body that replace the target's, or `None`."""


class ProxyConnection(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", "0")))
        self.server.part_count += "partNumber=" in self.path
        if replacement := self.server.create_response(self.command, self.path):
            status, body = replacement
            headers = [("content-length", len(body))]
        else:
            del self.headers["expect"]
            target = HTTPConnection(self.server.address)
            target.request(self.command, self.path, body, dict(self.headers))
            response = target.getresponse()
            status, headers, body = response.status, response.getheaders(), response.read()
            target.close()
        with suppress(OSError):
            self.send_response_only(status)
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = forward_request


@contextmanager
def run_sites(directory, **layout):
    with ExitStack() as stack:
        second = stack.enter_context(run_cluster("http"))
        proxy = stack.enter_context(serve_in_thread(ReverseProxy(second.address)))
        settings = [
            *describe_remote("dr", proxy.endpoint, second, directory, BUCKETS),
            *describe_remote("direct", second.endpoint, second, directory, BUCKETS),
        ]
        first = stack.enter_context(run_cluster("http", *settings, **layout))
        yield Sites(first, second, proxy, None, first.create_client(), second.create_client())


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    with run_sites(tmp_path_factory.mktemp("secrets")) as sites:
        yield sites


def create_replicated_bucket(sites, remote="dr", **options):
    bucket = sites.create_buckets(**options)
    put_rules(sites.source, bucket, create_rule(bucket, remote))
    return bucket


def upload_master(sites, bucket, directory, part_count):
    path = directory / "master"
    path.write_bytes(random.Random(1).randbytes(part_count * PART_SIZE))
    upload_parts(sites.source, path, bucket, "master")


@contextmanager
def replace_responses(sites, create_response):
    sites.link.create_response = create_response
    try:
        yield
    finally:
        sites.link.create_response = lambda method, path: None


def wait_for_status_text(sites, text):
    wait_until(lambda: text in sites.first.run_admin("status").stdout)


def test_large_bodies_pass_a_proxy_that_removes_expect(sites, tmp_path):
    bucket = create_replicated_bucket(sites)
    sites.source.put_object(Bucket=bucket, Key="whole", Body=bytes(1 << 20))
    upload_master(sites, bucket, tmp_path, 2)
    sites.wait_until_copied()
    assert read_versions(sites.target, bucket) == read_versions(sites.source, bucket)


def test_copy_whose_response_has_over_100_headers_is_verified(sites):
    bucket = create_replicated_bucket(sites, "direct")
    headers = {f"x-amz-meta-k{index}": "v" for index in range(86)}
    request = AWSRequest("PUT", f"{sites.first.endpoint}/{bucket}/film", headers, b"first")
    credentials = Credentials(sites.first.access_key, sites.first.secret_key)
    S3SigV4Auth(credentials, "s3", REGION).add_auth(request)
    options = {"body": b"first", "headers": dict(request.headers)}
    assert sites.first.send_request("PUT", request.url, **options)[0] == 200
    sites.source.put_object(Bucket=bucket, Key="film", Body=b"second")
    sites.wait_until_copied()
    assert len(sites.target.list_object_versions(Bucket=bucket)["Versions"]) == 2


def test_object_with_the_most_metadata_entries_is_copied(sites):
    bucket = create_replicated_bucket(sites, "direct")
    query = "&".join(f"x-amz-meta-{index:03}=" for index in range(580))
    request = AWSRequest("PUT", f"{sites.first.endpoint}/{bucket}/film?{query}")
    credentials = Credentials(sites.first.access_key, sites.first.secret_key)
    S3SigV4QueryAuth(credentials, "s3", REGION).add_auth(request)
    assert sites.first.send_request("PUT", request.url, body=b"master")[0] == 200
    sites.wait_until_copied()
    assert len(sites.target.list_object_versions(Bucket=bucket)["Versions"]) == 1


@pytest.mark.parametrize(
    ("status", "page", "expected_text"),
    [
        (502, b"<html>%s", "BadGateway"),
        (500, b"<Error><Code>Verbose</Code><Message>%s</Message></Error>", "Verbose"),
    ],
    ids=["html", "xml"],
)
def test_status_has_only_an_excerpt_of_an_error_page(sites, status, page, expected_text):
    bucket, response = create_replicated_bucket(sites), (status, page % (b"x" * (2 << 20)))
    with replace_responses(sites, lambda method, path: response if method == "PUT" else None):
        sites.source.put_object(Bucket=bucket, Key="film")
        wait_for_status_text(sites, expected_text)
        assert len(json.dumps(sites.first.read_status())) < 1 << 20
    sites.wait_until_copied()


@pytest.mark.parametrize(
    ("padding", "expected_text"),
    [(0, "do not continue after part 1"), (9 << 20, "the body has more than")],
)
def test_endless_list_of_parts_fails_the_attempt(sites, tmp_path, padding, expected_text):
    bucket = create_replicated_bucket(sites)
    part = b"<Part><PartNumber>1</PartNumber><ETag>0</ETag><Size>1</Size></Part>"
    page = b"<ListPartsResult><IsTruncated>true</IsTruncated>%s</ListPartsResult>" % part
    responses = {"GET": (200, page + b" " * padding), "PUT": (500, b"")}
    with replace_responses(sites, lambda method, path: "uploadId" in path and responses[method]):
        upload_master(sites, bucket, tmp_path, 1)
        wait_for_status_text(sites, expected_text)
    sites.wait_until_copied()


def test_nodes_without_a_link_leave_their_copies_to_the_others(tmp_path):
    with run_sites(tmp_path, node_count=12, disks_per_node=1) as sites, socket.socket() as closed:
        bucket = create_replicated_bucket(sites)
        closed.bind(("127.0.0.1", 0))
        path = Path(sites.first.description["config"])
        closed_endpoint = f"http://127.0.0.1:{closed.getsockname()[1]}"
        path.write_text(path.read_text().replace(sites.link.endpoint, closed_endpoint))
        # They include the gateway and the coordinator.
        for node in sites.first.description["nodes"][:6]:
            os.kill(node["pid"], signal.SIGHUP)
            wait_until(replace(sites.first, endpoint=node["endpoint"]).has_reloaded)
        sites.source.put_object(Bucket=bucket, Key="small", Body=b"small")
        wait_until(lambda: get_status(sites.source, bucket, "small") == "COMPLETED")
        upload_master(sites, bucket, tmp_path, 12)
        sites.wait_until_copied()
        assert sites.link.part_count == 12


def test_window_shrinks_until_the_remote_cancels_no_body(sites):
    bucket, key_count, capacity = create_replicated_bucket(sites), 24, 4
    permits, failure_counts = threading.Semaphore(capacity), []
    timeout = (400, b"<Error><Code>RequestTimeout</Code></Error>")

    def cancel_overlapping_bodies(method, path):
        """Like a narrow link, it fails every body that has shared it with too many others."""
        if method != "PUT":
            return None
        failure_count, has_permit = len(failure_counts), permits.acquire(blocking=False)
        failure_counts.extend([] if has_permit else [1])
        time.sleep(1)
        if has_permit:
            permits.release()
        return None if len(failure_counts) == failure_count else timeout

    # All keys become due together, as after an outage.
    with replace_responses(sites, lambda method, path: (403, b"")):
        for index in range(key_count):
            sites.source.put_object(Bucket=bucket, Key=str(index), Body=bytes(1 << 20))
    with replace_responses(sites, cancel_overlapping_bodies):
        sites.wait_until_copied()


def test_repeated_page_of_versions_fails_the_attempt(sites):
    bucket = create_replicated_bucket(sites)
    sites.target.put_object(Bucket=bucket, Key="film")
    entry = b"<DeleteMarker><Key>film</Key><VersionId>1</VersionId></DeleteMarker>"
    page = b"<ListVersionsResult><IsTruncated>true</IsTruncated>%s</ListVersionsResult>" % entry

    def create_response(method, path):
        """The attempt after a failed write searches for its copy."""
        return (200, page) if "versions" in path else method == "PUT" and (403, b"")

    with replace_responses(sites, create_response):
        sites.source.put_object(Bucket=bucket, Key="film", Body=b"master")
        wait_for_status_text(sites, "the page after version 1 repeats")
    sites.wait_until_copied()


def test_retention_until_the_largest_date_is_verified(sites):
    bucket = create_replicated_bucket(sites, ObjectLockEnabledForBucket=True)
    sites.source.put_object(Bucket=bucket, Key="film")
    retention = {"Mode": "GOVERNANCE", "RetainUntilDate": datetime.max.replace(tzinfo=UTC)}
    sites.source.put_object_retention(Bucket=bucket, Key="film", Retention=retention)
    sites.wait_until_copied()
    assert sites.target.head_object(Bucket=bucket, Key="film")["ObjectLockMode"] == "GOVERNANCE"


def test_version_with_a_lost_part_holds_back_no_later_one(tmp_path):
    with run_sites(tmp_path) as sites:
        bucket = create_replicated_bucket(sites)
        with replace_responses(sites, lambda method, path: (503, b"")):
            upload_master(sites, bucket, tmp_path, 3)
            directory = Path(sites.first.description["config"]).parent
            wait_until(lambda: len(list(directory.glob("**/*.shard"))) == 3 * 12)
            for parent in {path.parent for path in directory.glob("**/*.shard")}:
                sorted(parent.glob("*.shard"))[1].unlink()
        sites.source.put_object(Bucket=bucket, Key="master", Body=b"intact")
        wait_until(lambda: get_status(sites.source, bucket, "master") == "COMPLETED")


def test_empty_multipart_object_is_copied_after_a_reset(tmp_path):
    with run_sites(tmp_path) as sites:
        bucket, first = create_replicated_bucket(sites), sites.first
        target = {"Bucket": bucket, "Key": "empty"}
        with ExitStack() as stack:
            with replace_responses(sites, lambda method, path: (503, b"")):
                upload_id = sites.source.create_multipart_upload(**target)["UploadId"]
                part = {"PartNumber": 1}
                part["ETag"] = sites.source.upload_part(**target, **part, UploadId=upload_id)[
                    "ETag"
                ]
                sites.source.complete_multipart_upload(
                    **target, UploadId=upload_id, MultipartUpload={"Parts": [part]}
                )
                disks = first.read_status()["sets"][0]["disks"]
                stack.enter_context(first.restart_all_nodes(disks[:5]))
                wait_until(lambda: first.run_admin("status").stdout.count(": blank") == 5)
                reset = first.run_admin("reset-set", "0", "--accept-data-loss")
                assert reset.returncode == 0, reset.stderr
            wait_until(lambda: "Versions" in sites.target.list_object_versions(Bucket=bucket))
            wait_until(lambda: get_status(sites.source, bucket, "empty") == "COMPLETED")


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs openssl")
def test_webhook_that_accepts_only_p384_gets_events(tmp_path):
    certificate, key = tmp_path / "webhook.crt", tmp_path / "webhook.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:secp384r1 -nodes -subj /CN=a"
    command += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run([*command.split(), "-out", certificate, "-keyout", key], check=True)
    receiver, context = Receiver(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    context.set_ecdh_curve("secp384r1")
    receiver.socket = context.wrap_socket(receiver.socket, server_side=True)
    url = receiver.url.replace("http:", "https:")
    values = {"url": url, "buckets": "*", "ca_certificate": certificate}
    settings = [f"webhooks.pipeline.{name}={value}" for name, value in values.items()]
    with serve_in_thread(receiver), run_cluster("http", *settings) as cluster:
        s3 = cluster.create_client()
        s3.create_bucket(Bucket="show")
        rule = {"QueueArn": "arn:barrow:sqs::pipeline:webhook", "Events": ["s3:ObjectCreated:*"]}
        s3.put_bucket_notification_configuration(
            Bucket="show", NotificationConfiguration={"QueueConfigurations": [rule]}
        )
        s3.put_object(Bucket="show", Key="film")
        receiver.wait_for_records("show", 1)
