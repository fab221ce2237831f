"""What depends on `User-Agent`, with real libraries behind a proxy that may replace that header."""

from base64 import b64encode

import pytest
from cluster import run_cluster
from libraries import LIBRARIES
from proxy import run_proxy

ENCODED_TITLE = f"=?UTF-8?B?{b64encode('Scène finale'.encode()).decode()}?="
USER_AGENT_LINES = {"kept": None, "rewritten": b"User-Agent: proxy/1.0\r\n", "removed": b""}
LIBRARIES_WITH_INVOCATION_IDS = ["boto3", "fsspec", "javascript"]


@pytest.fixture(scope="module")
def cluster():
    """The proxy cannot read TLS."""
    with run_cluster("http") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def s3(cluster):
    return cluster.create_client()


@pytest.fixture(params=USER_AGENT_LINES)
def proxy(request, cluster):
    with run_proxy(cluster, USER_AGENT_LINES[request.param]) as proxy:
        yield proxy


@pytest.fixture(params=LIBRARIES)
def library(request, proxy, bucket, tmp_path):
    return LIBRARIES[request.param](proxy.cluster, bucket, tmp_path)


def upload_master(s3, bucket, key):
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"master")["ETag"]
    parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    s3.complete_multipart_upload(**upload, MultipartUpload=parts)


@pytest.mark.parametrize("operation", ["put", "delete"])
@pytest.mark.parametrize("library", LIBRARIES_WITH_INVOCATION_IDS, indirect=True)
def test_call_whose_response_is_lost_spares_a_later_master(s3, bucket, proxy, library, operation):
    # The aiohttp of fsspec sends a request again, unchanged, only if its connection was reused.
    library.put_object("film", "previous")
    proxy.before_lost_response = lambda: upload_master(s3, bucket, "film")

    def send_call():
        library.put_object("film", "draft") if operation == "put" else library.delete_object("film")

    if proxy.user_agent_line is None:
        send_call()
    else:
        with pytest.raises(Exception, match="may have taken effect"):
            send_call()
    assert s3.get_object(Bucket=bucket, Key="film")["Body"].read() == b"master"


@pytest.mark.parametrize("library", LIBRARIES_WITH_INVOCATION_IDS, indirect=True)
def test_call_whose_response_is_lost_succeeds_and_adds_one_version(s3, bucket, proxy, library):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    library.put_object("film", "previous")
    proxy.before_lost_response = lambda: None
    library.put_object("film", "draft")
    assert proxy.before_lost_response is None
    assert len(s3.list_object_versions(Bucket=bucket)["Versions"]) == 2


def test_encoded_metadata_is_returned_unchanged(s3, bucket, library):
    s3.put_object(Bucket=bucket, Key="film", Body=b"master", Metadata={"title": ENCODED_TITLE})
    content, metadata = library.get_object("film")
    assert (content, metadata["title"]) == ("master", ENCODED_TITLE)


def test_listed_dates_equal_those_of_head(s3, bucket, library):
    keys = ["first", "second"]
    for key in keys:
        s3.put_object(Bucket=bucket, Key=key, Body=b"master")
    assert library.list_dates() == {key: library.get_date(key) for key in keys}
