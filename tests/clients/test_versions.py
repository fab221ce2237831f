"""The restore of a deleted and of an overwritten master, with stock clients."""

import filecmp

import pytest
from adapters import TOOLS

KEY = "film/master.mov"


@pytest.fixture(params=["deleted", "overwritten"])
def accident(request, s3, bucket, master_path):
    """Uploads the master to a bucket with versioning, and then deletes or overwrites it."""
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    s3.upload_file(master_path, bucket, KEY)
    if request.param == "deleted":
        s3.delete_object(Bucket=bucket, Key=KEY)
    else:
        s3.put_object(Bucket=bucket, Key=KEY, Body=b"wrong")


@pytest.fixture
def create_tool(request, cluster, tmp_path):
    def create_selected_tool(name):
        selection = request.config.getoption("clients")
        if selection != "all" and name not in selection.split(","):
            pytest.skip(f"--clients does not select {name}")
        return TOOLS[name](cluster, tmp_path)

    return create_selected_tool


def assert_restored(s3, bucket, master_path, tmp_path):
    s3.download_file(bucket, KEY, tmp_path / "restored")
    assert filecmp.cmp(master_path, tmp_path / "restored", shallow=False)


@pytest.mark.usefixtures("accident")
def test_aws_cli_restores_a_master(create_tool, s3, bucket, master_path, tmp_path):
    aws = create_tool("aws")
    query = f"[Versions, DeleteMarkers][] | [?Key=='{KEY}' && IsLatest].VersionId"
    listing = ["s3api", "list-object-versions", "--bucket", bucket, "--prefix", KEY]
    latest = aws.run_command(*listing, "--query", query, "--output", "text").strip()
    deletion = ["s3api", "delete-object", "--bucket", bucket, "--key", KEY]
    aws.run_command(*deletion, "--version-id", latest)
    assert_restored(s3, bucket, master_path, tmp_path)


@pytest.mark.usefixtures("accident")
def test_rclone_downloads_and_restores_a_version(create_tool, s3, bucket, master_path, tmp_path):
    rclone, directory = create_tool("rclone"), f"barrow:{bucket}/film"
    names = rclone.run_command("lsf", "--s3-versions", directory).split()
    [old_name] = [name for name in names if name.startswith("master-v")]
    rclone.run_command("copy", "--s3-versions", directory, "--include", old_name, str(tmp_path))
    rclone.run_command("copyto", str(tmp_path / old_name), f"{directory}/master.mov")
    assert_restored(s3, bucket, master_path, tmp_path)


@pytest.mark.usefixtures("accident")
def test_rclone_restores_a_point_in_time(create_tool, s3, bucket, master_path, tmp_path):
    time = s3.list_object_versions(Bucket=bucket)["Versions"][-1]["LastModified"]
    source = f"barrow,version_at='{time.isoformat()}':{bucket}/film"
    # A real master is above the default cutoff, and so is copied in parts.
    options = ["--server-side-across-configs", "--s3-copy-cutoff=16M", "--include=master.mov"]
    create_tool("rclone").run_command("copy", *options, source, f"barrow:{bucket}/film")
    assert_restored(s3, bucket, master_path, tmp_path)
