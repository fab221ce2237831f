"""The S3 operations behave as boto3 expects."""

import base64
import hashlib
import zlib
from datetime import timedelta
from email.header import decode_header

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

KEYS = [
    *("/a", "//", "a", "a/", "a//b", "a/b", "a/../b", "./a", "..", " a b ", " "),
    *("a+b", "%", "%2F", "a&b=c", "<a>]]>", "a?b#c", "\"'\\", "a\tb\r\n", "映画/🎬", "e\u0301"),
    "k" * 1024,
    "映" * 341,
]
PARTS = [b"a" * (5 << 20), b"b" * (5 << 20), b"tail"]


def get_error_code(operation, **arguments):
    with pytest.raises(ClientError) as failure:
        operation(**arguments)
    return failure.value.response["Error"]["Code"]


def list_pages(s3, operation, expression, **arguments):
    paginator = s3.get_paginator(operation)
    pages = paginator.paginate(PaginationConfig={"PageSize": 2}, **arguments)
    return [value for value in pages.search(expression) if value is not None]


def encode_digest(digest):
    return base64.b64encode(digest).decode()


def upload_parts(s3, target, algorithm="CRC32", **options):
    """Uploads `PARTS`, and returns the arguments that complete the upload."""
    created = s3.create_multipart_upload(**target, ChecksumAlgorithm=algorithm, **options)
    upload = {**target, "UploadId": created["UploadId"]}
    parts = []
    for number, body in enumerate(PARTS, 1):
        part = s3.upload_part(**upload, PartNumber=number, Body=body, ChecksumAlgorithm=algorithm)
        field = f"Checksum{algorithm}"
        parts.append({"PartNumber": number, "ETag": part["ETag"], field: part[field]})
    return {**upload, "MultipartUpload": {"Parts": parts}}


@pytest.fixture
def target(bucket):
    return {"Bucket": bucket, "Key": "reel 1/master+v2.mov"}


def test_every_legal_key_round_trips_and_lists_as_itself(s3, bucket):
    for key in KEYS:
        s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
    for operation, expression in [
        ("list_objects", "Contents[].Key"),
        ("list_objects_v2", "Contents[].Key"),
        ("list_object_versions", "Versions[].Key"),
    ]:
        assert list_pages(s3, operation, expression, Bucket=bucket) == sorted(KEYS)
    for key in KEYS:
        assert s3.get_object(Bucket=bucket, Key=key)["Body"].read() == key.encode()
        s3.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": key})
        assert s3.get_object(Bucket=bucket, Key="copy")["Body"].read() == key.encode()

    result = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in KEYS]})
    assert [entry["Key"] for entry in result["Deleted"]] == KEYS
    assert list_pages(s3, "list_objects_v2", "Contents[].Key", Bucket=bucket) == ["copy"]
    assert get_error_code(s3.put_object, Bucket=bucket, Key="k" * 1025) == "KeyTooLongError"


def test_key_that_xml_cannot_carry_is_uploaded_in_parts_and_deleted(s3, bucket):
    s3.complete_multipart_upload(**upload_parts(s3, {"Bucket": bucket, "Key": "a\0\1b"}))
    assert list_pages(s3, "list_objects_v2", "Contents[].Key", Bucket=bucket) == ["a\0\1b"]
    result = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "a\0\1b"}]})
    assert result["Deleted"] == [{"Key": "a%00%01b"}]
    assert list_pages(s3, "list_objects_v2", "Contents[].Key", Bucket=bucket) == []


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_pages_list_each_common_prefix_once(s3, bucket, operation):
    for key in ["s/a/1", "s/a/2", "s/b +/1", "s/b +/2", "s/c", "s/d/1", "t"]:
        s3.put_object(Bucket=bucket, Key=key)
    arguments = {"Bucket": bucket, "Prefix": "s/", "Delimiter": "/"}
    prefixes = list_pages(s3, operation, "CommonPrefixes[].Prefix", **arguments)
    assert prefixes == ["s/a/", "s/b +/", "s/d/"]
    assert list_pages(s3, operation, "Contents[].Key", **arguments) == ["s/c"]


def test_uploads_and_parts_are_listed_until_abort(s3, bucket, target):
    upload_ids = [upload_parts(s3, target)["UploadId"]]
    upload_ids += [s3.create_multipart_upload(**target)["UploadId"] for _ in range(2)]
    expression = "Uploads[].UploadId"
    assert list_pages(s3, "list_multipart_uploads", expression, Bucket=bucket) == upload_ids
    sizes = list_pages(s3, "list_parts", "Parts[].Size", **target, UploadId=upload_ids[0])
    assert sizes == [len(part) for part in PARTS]

    s3.abort_multipart_upload(**target, UploadId=upload_ids[0])
    assert list_pages(s3, "list_multipart_uploads", expression, Bucket=bucket) == upload_ids[1:]
    assert get_error_code(s3.list_parts, **target, UploadId=upload_ids[0]) == "NoSuchUpload"


def test_multipart_object_has_etag_composite_checksum_and_parts_as_on_s3(s3, target):
    result = s3.complete_multipart_upload(**upload_parts(s3, target, "SHA256"))
    md5 = hashlib.md5(b"".join(hashlib.md5(part).digest() for part in PARTS))
    sha256 = hashlib.sha256(b"".join(hashlib.sha256(part).digest() for part in PARTS))
    assert result["ETag"] == f'"{md5.hexdigest()}-3"'
    assert result["ChecksumSHA256"] == encode_digest(sha256.digest()) + "-3"

    for number, content in enumerate(PARTS, 1):
        part = s3.get_object(**target, PartNumber=number)
        assert (part["PartsCount"], part["Body"].read() == content) == (3, True)
        assert part["ChecksumSHA256"] == encode_digest(hashlib.sha256(content).digest())
    attributes = s3.get_object_attributes(
        **target, ObjectAttributes=["Checksum", "ObjectSize", "ObjectParts"], PartNumberMarker=2
    )
    assert attributes["Checksum"]["ChecksumSHA256"] == encode_digest(sha256.digest())
    assert attributes["ObjectSize"] == sum(map(len, PARTS))
    assert [part["Size"] for part in attributes["ObjectParts"]["Parts"]] == [4]


def test_full_object_checksum_and_size_are_verified_before_publication(s3, target):
    completion = upload_parts(s3, target, ChecksumType="FULL_OBJECT")
    complete = s3.complete_multipart_upload
    assert get_error_code(complete, **completion, ChecksumCRC32="AAAAAA==") == "BadDigest"
    assert get_error_code(complete, **completion, MpuObjectSize=1) == "InvalidRequest"
    assert get_error_code(s3.get_object, **target) == "NoSuchKey"

    expected = encode_digest(zlib.crc32(b"".join(PARTS)).to_bytes(4, "big"))
    complete(**completion, ChecksumCRC32=expected)
    assert s3.head_object(**target, ChecksumMode="ENABLED")["ChecksumCRC32"] == expected


def test_part_with_another_checksum_algorithm_than_its_upload_is_refused(s3, target):
    upload = {**target, "UploadId": upload_parts(s3, target, "SHA256")["UploadId"]}
    part = {"PartNumber": 1, "Body": b"other", "ChecksumAlgorithm": "CRC32"}
    assert get_error_code(s3.upload_part, **upload, **part) == "InvalidRequest"
    assert s3.list_parts(**upload)["Parts"][0]["Size"] == len(PARTS[0])


def test_copy_keeps_or_replaces_metadata_and_tags(s3, bucket, target):
    s3.put_object(**target, ContentType="video/mxf", Metadata={"shot": "1"}, Tagging="a%20b=%3C")
    copy = {"Bucket": bucket, "Key": "copy"}
    s3.copy_object(**copy, CopySource=target)
    head = s3.head_object(**copy)
    assert (head["ContentType"], head["Metadata"]) == ("video/mxf", {"shot": "1"})

    s3.copy_object(**copy, CopySource=copy, MetadataDirective="REPLACE", Metadata={"take": "2"})
    assert s3.head_object(**copy)["Metadata"] == {"take": "2"}
    assert s3.get_object_tagging(**copy)["TagSet"] == [{"Key": "a b", "Value": "<"}]

    tags = [{"Key": " 状態 ", "Value": ""}]
    s3.put_object_tagging(**copy, Tagging={"TagSet": tags})
    assert s3.get_object_tagging(**copy)["TagSet"] == tags
    s3.delete_object_tagging(**copy)
    assert s3.get_object_tagging(**copy)["TagSet"] == []


def test_conditional_and_ranged_reads(s3, target):
    etag = s3.put_object(**target, Body=b"0123456789")["ETag"]
    modified = s3.head_object(**target)["LastModified"]
    earlier = modified - timedelta(seconds=1)
    response = s3.get_object(**target, Range="bytes=2-4", IfMatch=etag, IfUnmodifiedSince=earlier)
    assert (response["Body"].read(), response["ContentRange"]) == (b"234", "bytes 2-4/10")
    for arguments, expected in [
        ({"IfMatch": '"other"'}, "PreconditionFailed"),
        ({"IfUnmodifiedSince": earlier}, "PreconditionFailed"),
        ({"IfNoneMatch": etag}, "304"),
        ({"IfModifiedSince": modified}, "304"),
        ({"Range": "bytes=10-"}, "InvalidRange"),
    ]:
        assert get_error_code(s3.get_object, **target, **arguments) == expected


def test_failed_condition_leaves_the_object_and_the_upload(s3, target):
    etag = s3.put_object(**target, Body=b"first", IfNoneMatch="*")["ETag"]
    completion = upload_parts(s3, target)
    for condition in [{"IfNoneMatch": "*"}, {"IfNoneMatch": f"W/{etag}"}, {"IfMatch": '"other"'}]:
        assert get_error_code(s3.put_object, **target, **condition) == "PreconditionFailed"
        code = get_error_code(s3.complete_multipart_upload, **completion, **condition)
        assert code == "PreconditionFailed"
    assert get_error_code(s3.delete_object, **target, IfMatch='"other"') == "PreconditionFailed"
    assert s3.get_object(**target)["Body"].read() == b"first"

    s3.complete_multipart_upload(**completion, IfMatch=etag)
    assert s3.head_object(**target)["ContentLength"] == sum(map(len, PARTS))


@pytest.mark.parametrize("signature_version", [None, "s3v4"], ids=["default", "v4"])
def test_presigned_url_permits_only_its_own_request(cluster, bucket, target, signature_version):
    s3 = cluster.create_client(config=Config(signature_version=signature_version))
    s3.put_object(Bucket=bucket, Key="private", Body=b"private")
    put_url = s3.generate_presigned_url("put_object", target)
    get_url = s3.generate_presigned_url("get_object", {**target, "ResponseContentType": "a/b; c"})
    assert cluster.send_request("PUT", put_url, body=b"master")[0] == 200

    for method, url, headers in [
        ("PUT", put_url, {"x-amz-copy-source": f"{bucket}/private"}),
        ("PUT", f"{put_url}&x-amz-copy-source={bucket}/private", {}),
        ("PUT", f"{put_url}&tagging", {}),
        ("PUT", f"{put_url}&legal-hold", {}),
        ("PUT", f"{put_url}&retention", {}),
        ("GET", f"{get_url}&tagging", {}),
        ("GET", f"{get_url}&attributes", {"x-amz-object-attributes": "ObjectParts"}),
        ("DELETE", put_url, {}),
        ("PUT", s3.generate_presigned_url("put_object", target, ExpiresIn=-10), {}),
    ]:
        assert cluster.send_request(method, url, headers=headers)[0] == 403
    assert cluster.send_request("GET", get_url) == (200, b"master")


@pytest.mark.parametrize("signature_version", [None, "s3v4"], ids=["default", "v4"])
def test_presigned_url_lasts_at_most_seven_days(cluster, target, signature_version):
    s3 = cluster.create_client(config=Config(signature_version=signature_version))
    s3.put_object(**target, Body=b"master")
    for day_count, expected_status in [(7, 200), (8, 400), (20 * 365, 400)]:
        url = s3.generate_presigned_url("get_object", target, ExpiresIn=day_count * 86400)
        assert cluster.send_request("GET", url)[0] == expected_status


def test_default_presigned_urls_read_locks_and_attributes(cluster, s3, target):
    s3.put_bucket_versioning(Bucket=target["Bucket"], VersioningConfiguration={"Status": "Enabled"})
    s3.put_object_lock_configuration(
        Bucket=target["Bucket"], ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"}
    )
    lock = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": "2100-01-01T00:00:00Z"}
    s3.put_object(**target, **lock, ObjectLockLegalHoldStatus="ON", Body=b"master")
    for operation, arguments, expected in [
        ("get_object_retention", {}, b"<Mode>GOVERNANCE<"),
        ("get_object_legal_hold", {}, b"<Status>ON<"),
        ("get_object_attributes", {"ObjectAttributes": ["ObjectSize"]}, b"<ObjectSize>6<"),
    ]:
        url = cluster.create_client().generate_presigned_url(operation, {**target, **arguments})
        assert "AWSAccessKeyId" in url
        assert expected in cluster.send_request("GET", url)[1]


def test_bucket_is_deleted_only_without_objects(s3, bucket, target):
    assert s3.get_bucket_location(Bucket=bucket)["LocationConstraint"] is None
    s3.put_object(**target)
    s3.create_multipart_upload(**target)
    s3.create_bucket(Bucket=bucket)
    assert list_pages(s3, "list_buckets", "Buckets[].Name").count(bucket) == 1
    assert get_error_code(s3.delete_bucket, Bucket=bucket) == "BucketNotEmpty"

    s3.delete_object(**target)
    s3.delete_bucket(Bucket=bucket)
    assert get_error_code(s3.get_object, **target) == "NoSuchBucket"
    assert bucket not in list_pages(s3, "list_buckets", "Buckets[].Name")


def test_master_with_non_ascii_metadata_is_copied_in_parts(cluster, s3, bucket):
    title = "é" * 1000

    def add_title(params, **_):
        params["headers"]["x-amz-meta-title"] = title

    writer = cluster.create_client()
    writer.meta.events.register("before-call.s3.PutObject", add_title)
    writer.put_object(Bucket=bucket, Key="master", Body=b"".join(PARTS))
    s3.copy({"Bucket": bucket, "Key": "master"}, bucket, "copy")
    metadata = s3.head_object(Bucket=bucket, Key="copy")["Metadata"]
    assert decode_header(metadata["title"]) == [(title.encode(), "utf-8")]


def test_listed_part_numbers_select_their_parts_although_the_upload_skipped_numbers(s3, target):
    upload = {**target, "UploadId": s3.create_multipart_upload(**target)["UploadId"]}
    parts = []
    for number, content in zip([1, 3, 4], PARTS, strict=True):
        etag = s3.upload_part(**upload, PartNumber=number, Body=content)["ETag"]
        parts.append({"PartNumber": number, "ETag": etag})
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    listed = s3.get_object_attributes(**target, ObjectAttributes=["ObjectParts"])["ObjectParts"]
    for part, content in zip(listed["Parts"], PARTS, strict=True):
        assert s3.get_object(**target, PartNumber=part["PartNumber"])["Body"].read() == content


def test_unsigned_if_range_cannot_widen_a_presigned_range(cluster, target):
    s3 = cluster.create_client(config=Config(signature_version="s3v4"))
    s3.put_object(**target, Body=b"trailer and film")
    headers = {"Range": "bytes=0-6"}
    url = s3.generate_presigned_url("get_object", target | headers)
    assert cluster.send_request("GET", url, headers=headers) == (206, b"trailer")
    assert cluster.send_request("GET", url, headers=headers | {"If-Range": '"other"'})[0] == 403


def test_version_2_url_may_have_the_checksum_of_an_empty_body(cluster, target):
    s3 = cluster.create_client(config=Config(signature_version="s3"))
    url = s3.generate_presigned_url("put_object", target | {"ChecksumCRC32": "AAAAAA=="})
    assert cluster.send_request("PUT", url, body=b"")[0] == 200
