"""A page of another origin uses presigned URLs in headless Chromium."""

import os
import signal
from contextlib import closing
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from botocore.config import Config
from chromium import start_browser
from cluster import run_cluster

TARGET = {"Bucket": "masters", "Key": "reel 1/映画.mov"}
BLOCKED = "TypeError"
FETCH_SCRIPT = """
    return fetch(...arguments).then(
        async (response) => [response.status, await response.text(), response.headers.get("ETag")],
        (error) => error.name,
    )
"""


@pytest.fixture
def cluster():
    with run_cluster("http") as cluster:
        cluster.create_client().create_bucket(Bucket="masters")
        yield cluster


@pytest.fixture
def portal_origin(tmp_path):
    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture
def fetch_url(portal_origin):
    with start_browser() as browser:
        browser.get(portal_origin)
        yield lambda url, **options: browser.execute_script(FETCH_SCRIPT, url, options)


def allow_origin(s3, origin, **fields):
    rule = {"AllowedOrigins": [origin], "AllowedMethods": ["GET", "PUT"], "MaxAgeSeconds": 0}
    s3.put_bucket_cors(Bucket="masters", CORSConfiguration={"CORSRules": [rule | fields]})


@pytest.mark.parametrize("signature_version", [None, "s3v4"], ids=["default", "v4"])
def test_portal_uploads_downloads_and_sees_errors(
    cluster, portal_origin, fetch_url, signature_version
):
    s3 = cluster.create_client(config=Config(signature_version=signature_version))
    get_url = s3.generate_presigned_url("get_object", TARGET)
    put_url = s3.generate_presigned_url("put_object", {**TARGET, "ContentType": "video/mxf"})
    upload = partial(
        fetch_url, put_url, method="PUT", body="master", headers={"Content-Type": "video/mxf"}
    )
    assert (fetch_url(get_url), upload()) == (BLOCKED, BLOCKED)
    allow_origin(s3, "http://other.test", AllowedHeaders=["*"])
    assert (fetch_url(get_url), upload()) == (BLOCKED, BLOCKED)
    allow_origin(s3, portal_origin)
    assert upload() == BLOCKED
    assert "NoSuchKey" in fetch_url(get_url)[1]

    allow_origin(
        s3, "http://127.0.0.1:*", AllowedHeaders=["Content-*", "Range"], ExposeHeaders=["ETag"]
    )
    status, _, etag = upload()
    assert (status, etag) == (200, s3.head_object(**TARGET)["ETag"])
    assert fetch_url(get_url, credentials="include") == [200, "master", etag]
    assert fetch_url(get_url, headers={"Range": "bytes=-3"}) == [206, "ter", etag]
    assert fetch_url(s3.generate_presigned_url("get_object", TARGET, ExpiresIn=-10))[0] == 403
    assert fetch_url(f"{cluster.endpoint}/masters/unsigned")[0] == 403
    assert fetch_url(s3.generate_presigned_url("delete_object", TARGET), method="DELETE") == BLOCKED

    s3.delete_bucket_cors(Bucket="masters")
    assert fetch_url(get_url, cache="no-store") == BLOCKED


def test_cached_response_without_origin_does_not_block_a_script(cluster, fetch_url):
    s3 = cluster.create_client()
    s3.put_object(**TARGET, Body=b"master", CacheControl="max-age=3600")
    allow_origin(s3, "*")
    url = s3.generate_presigned_url("get_object", TARGET)
    assert fetch_url(url, mode="no-cors") == [0, "", None]
    assert fetch_url(url) == [200, "master", None]


def test_node_without_a_quorum_answers_from_the_last_rules(cluster, portal_origin):
    def send_preflight():
        with closing(cluster.open_connection()) as connection:
            headers = {"Origin": portal_origin, "Access-Control-Request-Method": "PUT"}
            connection.request("OPTIONS", "/masters/master", headers=headers)
            return connection.getresponse().getheader("Access-Control-Allow-Origin")

    allow_origin(cluster.create_client(), portal_origin)
    assert send_preflight() == portal_origin
    for node in cluster.description["nodes"][1:]:
        os.kill(node["pid"], signal.SIGKILL)
    assert send_preflight() == portal_origin
