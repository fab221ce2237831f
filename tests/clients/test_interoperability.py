"""Every client reads what every other has written. All have their default settings."""

import filecmp
import random
import shutil

import pytest
from adapters import AwsCli, AwsCli2, MinioClient, Rclone, S3cmd, S5cmd
from cluster import run_cluster
from libraries import LIBRARIES

INSTALLED_TOOLS = {
    tool.program: tool
    for tool in [AwsCli, AwsCli2, Rclone, S5cmd, MinioClient, S3cmd]
    if shutil.which(tool.program)
}
# Most clients upload the second file in parts.
FILE_SIZES = {"frame.exr": 300_000, "master.mov": (17 << 20) + 17}


class ToolLibrary:
    """Gives a program the interface of a library."""

    def __init__(self, tool, bucket):
        self.tool, self.bucket = tool, bucket

    def upload_file(self, path, key):
        self.tool.copy_file(path, f"{self.bucket}/{key}")

    def download_file(self, key, path):
        self.tool.copy_file(f"{self.bucket}/{key}", path)


@pytest.fixture(scope="module")
def cluster():
    with run_cluster("http") as cluster:
        yield cluster


def test_every_client_reads_the_objects_of_every_other(cluster, tmp_path):
    cluster.create_client().create_bucket(Bucket="masters")
    clients = {
        f"{name}-library": it(cluster, "masters", tmp_path) for name, it in LIBRARIES.items()
    }
    for name, tool in INSTALLED_TOOLS.items():
        clients[name] = ToolLibrary(tool(cluster, tmp_path), "masters")

    failures, output_path = {}, tmp_path / "output"
    for file_name, size in FILE_SIZES.items():
        source_path = tmp_path / file_name
        source_path.write_bytes(random.Random(size).randbytes(size))
        for writer_name, writer in clients.items():
            key = f"{writer_name}/{file_name}"
            writer.upload_file(source_path, key)
            for reader_name, reader in clients.items():
                output_path.unlink(missing_ok=True)
                try:
                    reader.download_file(key, output_path)
                except AssertionError as error:
                    failures[reader_name, key] = str(error)[-500:]
                else:
                    filecmp.clear_cache()
                    assert filecmp.cmp(source_path, output_path, shallow=False), (reader_name, key)
    assert not failures
