"""Every object has the CRC64NVME of its bytes, whichever checksum its client has chosen."""

import base64
import functools
import random

import pytest
from adapters import TOOLS
from botocore.config import Config
from botocore.exceptions import ClientError

PARTS = [random.Random(1).randbytes(5 << 20), b"the last part"]
REFLECTED_POLYNOMIAL = 0x9A6C9329AC4BC9B5
ALL_BITS = (1 << 64) - 1


def compute_table_entry(crc):
    for _ in range(8):
        crc = (crc >> 1) ^ (REFLECTED_POLYNOMIAL * (crc & 1))
    return crc


@functools.cache
def compute_crc64(content):
    table, crc = [compute_table_entry(byte) for byte in range(256)], ALL_BITS
    for byte in content:
        crc = table[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    return base64.b64encode((crc ^ ALL_BITS).to_bytes(8, "big")).decode()


def read_crc64(s3, bucket, key):
    target = {"Bucket": bucket, "Key": key}
    checksum = s3.head_object(**target, ChecksumMode="ENABLED")["ChecksumCRC64NVME"]
    attributes = s3.get_object_attributes(**target, ObjectAttributes=["Checksum"])
    assert attributes["Checksum"]["ChecksumCRC64NVME"] == checksum
    return checksum


@pytest.fixture(params=["when_required", "when_supported"])
def writer(request, cluster):
    """Sends no checksum, or a CRC32."""
    return cluster.create_client(config=Config(request_checksum_calculation=request.param))


@pytest.mark.parametrize("size", [0, 100, 1 << 20])
def test_object_and_its_copy_have_it(writer, bucket, size):
    content = PARTS[0][:size]
    writer.put_object(Bucket=bucket, Key="object", Body=content)
    writer.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/object")
    for key in ["object", "copy"]:
        assert read_crc64(writer, bucket, key) == compute_crc64(content)


def test_upload_without_an_algorithm_has_it_and_can_be_verified_by_it(writer, bucket):
    upload = {"Bucket": bucket, "Key": "master"}
    upload["UploadId"] = writer.create_multipart_upload(**upload)["UploadId"]
    parts = []
    for number, body in enumerate(PARTS, 1):
        etag = writer.upload_part(**upload, PartNumber=number, Body=body)["ETag"]
        parts.append({"PartNumber": number, "ETag": etag})
    upload["MultipartUpload"] = {"Parts": parts}
    with pytest.raises(ClientError, match="BadDigest"):
        writer.complete_multipart_upload(**upload, ChecksumCRC64NVME=compute_crc64(b"other"))
    result = writer.complete_multipart_upload(**upload)
    assert result["ChecksumCRC64NVME"] == compute_crc64(b"".join(PARTS))
    assert result["ChecksumType"] == "FULL_OBJECT"


def test_every_client_keeps_it_through_a_copy(
    tool_name, cluster, s3, bucket, master_path, tmp_path
):
    tool = TOOLS[tool_name](cluster, tmp_path)
    tool.copy_file(master_path, f"{bucket}/incoming.mov")
    tool.copy_file(f"{bucket}/incoming.mov", f"{bucket}/released.mov")
    expected = compute_crc64(master_path.read_bytes())
    for key in ["incoming.mov", "released.mov"]:
        assert read_crc64(s3, bucket, key) == expected
