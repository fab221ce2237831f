"""Every form of a request that HTTP allows, or that an SDK sends, has the same effect."""

import hashlib
import zlib
from urllib.parse import quote, urlencode

import pytest
from botocore.auth import S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from cluster import REGION
from test_api import PARTS, encode_digest, get_error_code

CONTENT = b"0123456789"
ETAG = f'"{hashlib.md5(CONTENT).hexdigest()}"'


@pytest.fixture
def target(s3, bucket):
    s3.put_object(Bucket=bucket, Key="master", Body=CONTENT)
    return {"Bucket": bucket, "Key": "master"}


@pytest.fixture
def send_signed(cluster, bucket):
    """Sends a request for a path in the bucket. `headers` is a list of pairs, so a name can repeat."""

    def send_request(method, path, headers=(), body=b""):
        request = AWSRequest(method, f"{cluster.endpoint}/{bucket}{path}", data=body)
        for name, value in headers:
            request.headers[name] = value
        credentials = Credentials(cluster.access_key, cluster.secret_key)
        S3SigV4Auth(credentials, "s3", REGION).add_auth(request)
        return cluster.send_request(method, request.url, headers=request.headers, body=body or None)

    return send_request


def presign_url(cluster, method, path, parameters, headers=None):
    query = urlencode(parameters, quote_via=quote)
    request = AWSRequest(method, f"{cluster.endpoint}/{path}?{query}", headers)
    credentials = Credentials(cluster.access_key, cluster.secret_key)
    S3SigV4QueryAuth(credentials, "s3", REGION).add_auth(request)
    return request.url


def test_signed_headers_in_a_url_are_applied(cluster, s3, bucket):
    md5 = encode_digest(hashlib.md5(CONTENT).digest())
    parameters = {"Content-Type": "video/mxf", "Cache-Control": "no-cache", "Content-MD5": md5}
    url = presign_url(cluster, "PUT", f"{bucket}/master", {**parameters, "If-None-Match": "*"})
    other_md5 = {"Content-MD5": encode_digest(hashlib.md5(b"other").digest())}
    assert b"BadDigest" in cluster.send_request("PUT", url, body=b"other")[1]
    assert cluster.send_request("PUT", url, body=b"other", headers=other_md5)[0] == 400
    default_type = {"Content-Type": "text/plain"}
    assert cluster.send_request("PUT", url, body=CONTENT, headers=default_type)[0] == 200
    assert cluster.send_request("PUT", url, body=CONTENT)[0] == 412
    head = s3.head_object(Bucket=bucket, Key="master")
    assert (head["ContentType"], head["CacheControl"]) == ("video/mxf", "no-cache")

    url = presign_url(cluster, "GET", f"{bucket}/master", {"Range": "bytes=1-2"})
    assert cluster.send_request("GET", url) == (206, b"12")


def test_signed_header_may_be_omitted_if_the_url_has_its_value(cluster, s3, target):
    headers = {"x-amz-meta-shot": "1 2", "Cache-Control": "no-cache"}
    url = presign_url(cluster, "PUT", f"{target['Bucket']}/master", headers, headers)
    assert cluster.send_request("PUT", url, headers={"x-amz-meta-shot": "3"})[0] == 403
    assert cluster.send_request("PUT", url.replace("1%202", "3"))[0] == 403
    assert cluster.send_request("PUT", url)[0] == 200
    assert s3.head_object(**target)["Metadata"] == {"shot": "1 2"}


def test_version_2_url_signs_its_content_type_and_sub_resource(cluster, s3, target):
    url = s3.generate_presigned_url("put_object", {**target, "ContentType": "video/mxf"})
    assert "AWSAccessKeyId" in url
    assert cluster.send_request("PUT", url, body=b"new")[0] == 200
    assert s3.head_object(**target)["ContentType"] == "video/mxf"
    assert cluster.send_request("PUT", url, headers={"Content-Type": "text/html"})[0] == 403
    for name in ["acl", "legal-hold", "retention"]:
        assert cluster.send_request("PUT", f"{url}&{name}", body=b"<Retention/>")[0] == 403


def test_read_headers_in_every_form(send_signed, target):
    dates = [
        "Sun, 06 Nov 1994 08:49:37 GMT",
        "Sunday, 06-Nov-94 08:49:37 GMT",
        "Sun Nov  6 08:49:37 1994",
    ]
    for headers, expected_status in [
        *(([("If-Unmodified-Since", date)], 412) for date in dates),
        ([("If-Unmodified-Since", "never")], 200),
        ([("If-Match", '"a"'), ("If-Match", ETAG)], 200),
        ([("If-Match", f', "a" ,\t{ETAG.strip(chr(34))},')], 200),
        ([("If-Match", f"W/{ETAG}")], 412),
        ([("If-Match", f'"a,{ETAG[1:]}')], 412),
        ([("If-None-Match", '"a"'), ("If-None-Match", f"W/{ETAG}")], 304),
        ([("If-None-Match", '"*"')], 304),
        ([("Range", "BYTES=2-3,")], 206),
        ([("Range", "bytes=2-3"), ("Range", "bytes=2-3")], 206),
        ([("Range", "bytes=2-3"), ("If-Range", f"W/{ETAG}")], 200),
        ([("x-amz-checksum-mode", "enabled")], 200),
        ([("x-amz-checksum-mode", "other")], 400),
        ([("x-amz-expected-bucket-owner", "barrow")], 200),
        ([("x-amz-expected-bucket-owner", "111122223333")], 403),
    ]:
        assert send_signed("GET", "/master", headers)[0] == expected_status, headers


def test_write_headers_in_every_form(send_signed, s3, bucket, target):
    copy = ("x-amz-copy-source", f"/{bucket}%2Fmaster?versionId=null")
    empty_names = ["acl", "checksum-crc32", "server-side-encryption", "object-lock-mode", "tagging"]
    for headers, expected_status in [
        ([(f"x-amz-{name}", "") for name in empty_names], 200),
        ([("x-amz-server-side-encryption-bucket-key-enabled", "False")], 200),
        ([("x-amz-acl", "private"), ("x-amz-acl", "public-read")], 400),
        ([("If-None-Match", '"a"'), ("If-None-Match", "*")], 412),
        ([("x-amz-copy-source", "")], 400),
        ([copy, ("x-amz-metadata-directive", "replace"), *[("x-amz-meta-take", "1")] * 2], 200),
    ]:
        assert send_signed("PUT", "/copy", headers)[0] == expected_status, headers
    response = s3.get_object(Bucket=bucket, Key="copy")
    assert (response["Body"].read(), response["Metadata"]) == (CONTENT, {"take": "1,1"})


def test_parameters_in_every_form(send_signed, target):
    names = "X-Amz-Object-Attributes=ETag&X-Amz-Object-Attributes=objectsize"
    for path, expected_text in [
        ("?list-type=2&fetch-owner=True&encoding-type=URL", b"<Owner>"),
        ("?list-type=3", b"InvalidArgument"),
        ("?prefix=a&prefix=b", b"InvalidArgument"),
        ("?uploads=true", b"<ListMultipartUploadsResult"),
        (f"/master?attributes&{names}", b"</ETag><ObjectSize>10<"),
        ("/master?tagging=1", b"<TagSet>"),
        ("/master?response-content-type=", CONTENT),
    ]:
        assert expected_text in send_signed("GET", path)[1], path


def test_documents_in_every_form(send_signed, s3, bucket, target):
    namespace = 'xmlns:s3="http://s3.amazonaws.com/doc/2006-03-01/"'
    lifecycle = f"""<s3:LifecycleConfiguration {namespace}>
      <s3:Rule {namespace}>
        <Status> Enabled </Status>
        <Filter><And><Prefix><![CDATA[a&b/]]></Prefix></And></Filter>
        <Expiration>
          <Days> 30 </Days><ExpiredObjectDeleteMarker>0</ExpiredObjectDeleteMarker>
        </Expiration>
      </s3:Rule>
    </s3:LifecycleConfiguration>"""
    assert send_signed("PUT", "?lifecycle", body=lifecycle.encode())[0] == 200
    [rule] = s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"]
    assert (rule["Filter"], rule["Expiration"]) == ({"Prefix": "a&b/"}, {"Days": 30})

    retention = b"<Retention><EventHold>ON</EventHold></Retention>"
    assert send_signed("PUT", "/master?retention", body=retention)[0] == 501
    deletion = b"""<Delete><Object><Key>a</Key></Object><Quiet> True </Quiet>
      <Object><VersionId> null </VersionId><Size/><Key>m&#x61;ster</Key></Object></Delete>"""
    status, body = send_signed("POST", "?delete", body=deletion)
    assert (status, b"<Deleted>" in body) == (200, False)
    assert get_error_code(s3.get_object, **target) == "NoSuchKey"


def test_ranges_of_an_empty_object(cluster, s3, target):
    s3.put_object(**target)
    assert s3.get_object(**target, Range="bytes=-64")["Body"].read() == b""
    with pytest.raises(ClientError) as failure:
        s3.get_object(**target, Range="bytes=0-8388607")
    # The CRT client needs these to recognize an empty object.
    error = failure.value.response["Error"]
    assert (error["Code"], error["ActualObjectSize"]) == ("InvalidRange", "0")
    crt_client = cluster.create_client(config=Config(user_agent_extra="CRTS3NativeClient"))
    head = crt_client.head_object(**target, Range="bytes=-64")
    assert (head["ContentLength"], head["ContentRange"]) == (0, "bytes 0-0/0")


def test_copy_to_itself_may_set_only_the_storage_class(s3, target):
    s3.put_object(**target, Body=CONTENT, Metadata={"shot": "1"})
    assert get_error_code(s3.copy_object, **target, CopySource=target) == "InvalidRequest"
    s3.copy_object(**target, CopySource=target, StorageClass="STANDARD")
    response = s3.get_object(**target)
    assert (response["Body"].read(), response["Metadata"]) == (CONTENT, {"shot": "1"})


def test_only_a_full_object_upload_computes_a_missing_part_checksum(cluster, bucket):
    s3 = cluster.create_client(config=Config(request_checksum_calculation="when_required"))
    target = {"Bucket": bucket, "Key": "reel 1/a+b.mov"}
    composite, upload = (
        {**target, "UploadId": created["UploadId"]}
        for created in (
            s3.create_multipart_upload(**target, ChecksumAlgorithm="CRC32", ChecksumType=kind)
            for kind in ["COMPOSITE", "FULL_OBJECT"]
        )
    )
    assert get_error_code(s3.upload_part, **composite, PartNumber=1) == "InvalidRequest"
    parts = [
        {
            "PartNumber": number,
            "ETag": s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"],
        }
        for number, body in enumerate(PARTS, 1)
    ]
    completion = {**upload, "MultipartUpload": {"Parts": parts}}
    complete = s3.complete_multipart_upload
    assert get_error_code(complete, **completion, ChecksumCRC32="AAAAAA==") == "BadDigest"
    checksum = encode_digest(zlib.crc32(b"".join(PARTS)).to_bytes(4, "big"))
    result = complete(**completion, ChecksumCRC32=checksum)
    assert result["Location"] == f"{cluster.endpoint}/{bucket}/reel%201/a%2Bb.mov"
