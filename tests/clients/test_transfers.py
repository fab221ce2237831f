"""Every client uploads, lists, copies, downloads, syncs and deletes with its default settings."""

import filecmp
import os
import shutil

from adapters import TOOLS

TREE = {
    "empty": b"",
    "shot 010/frame+1.exr": b"frame" * 100_000,
    "shot 010/100%25 <a&b>.txt": b"text",
    "映画/リール=1;2.mov": b"reel" * 1000,
}


def test_master_survives_upload_copy_and_download(
    tool_name, cluster, s3, bucket, master_path, tmp_path
):
    tool = TOOLS[tool_name](cluster, tmp_path)
    source_path, output_path = tmp_path / "source.mov", tmp_path / "output.mov"
    shutil.copy(master_path, source_path)
    if tool_name == "rclone":
        # It sends up to 200 MiB in one request.
        os.truncate(source_path, 201 << 20)

    tool.copy_file(source_path, f"{bucket}/reel 1/a+b.mov")
    assert "-" in s3.head_object(Bucket=bucket, Key="reel 1/a+b.mov")["ETag"]
    tool.copy_file(f"{bucket}/reel 1/a+b.mov", f"{bucket}/copy.mov")
    assert sorted(tool.list_keys(bucket)) == ["copy.mov", "reel 1/a+b.mov"]

    tool.delete_object(f"{bucket}/reel 1/a+b.mov")
    assert tool.list_keys(bucket) == ["copy.mov"]
    tool.copy_file(f"{bucket}/copy.mov", output_path)
    assert filecmp.cmp(source_path, output_path, shallow=False)
    source_path.unlink()
    output_path.unlink()


def test_sync_transfers_a_tree_once(sync_tool_name, cluster, s3, bucket, tmp_path):
    tool = TOOLS[sync_tool_name](cluster, tmp_path)
    source_directory, output_directory = tmp_path / "source", tmp_path / "output"
    for name, content in TREE.items():
        (source_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (source_directory / name).write_bytes(content)
        # LastModified has whole seconds, as in S3, so a file of the upload's second looks newer.
        os.utime(source_directory / name, (1e9, 1e9))

    tool.sync_directory(source_directory, bucket)
    objects = s3.list_objects_v2(Bucket=bucket)["Contents"]
    assert [entry["Key"] for entry in objects] == sorted(TREE)
    tool.sync_directory(source_directory, bucket)
    assert s3.list_objects_v2(Bucket=bucket)["Contents"] == objects

    output_directory.mkdir()
    tool.sync_directory(bucket, output_directory)
    assert {name: (output_directory / name).read_bytes() for name in TREE} == TREE
