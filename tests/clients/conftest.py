"""Fixtures of the tests that run stock S3 clients against a real cluster.

`BARROW_BIN` names the binary. `--clients` selects the clients, which must be on `PATH`.
"""

import os
import random
import uuid

import pytest
from adapters import TOOLS
from cluster import run_cluster

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
os.environ["AWS_CONFIG_FILE"] = os.devnull

REQUIRED_METHODS = {
    "upload_tool_name": "copy_file",
    "tool_name": "list_keys",
    "sync_tool_name": "sync_directory",
}


def pytest_addoption(parser):
    choices = ", ".join(TOOLS)
    help_text = f"'all', or a comma-separated subset of: {choices}"
    parser.addoption("--clients", default="boto3,aws,rclone", help=help_text)


def pytest_generate_tests(metafunc):
    selection = metafunc.config.getoption("clients")
    names = list(TOOLS) if selection == "all" else selection.split(",")
    for fixture, method in REQUIRED_METHODS.items():
        if fixture in metafunc.fixturenames:
            metafunc.parametrize(fixture, [name for name in names if hasattr(TOOLS[name], method)])


@pytest.fixture(scope="session", params=["http", "https"])
def scheme(request):
    """Most clients use another payload mode over TLS."""
    return request.param


@pytest.fixture(scope="session")
def cluster(scheme):
    with run_cluster(scheme) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def s3(cluster):
    return cluster.create_client()


@pytest.fixture
def bucket(s3):
    name = f"bucket-{uuid.uuid4()}"
    s3.create_bucket(Bucket=name)
    return name


@pytest.fixture(scope="session")
def master_path(tmp_path_factory):
    """A file that every client but rclone uploads in several parts."""
    path = tmp_path_factory.mktemp("source") / "master.mov"
    path.write_bytes(random.Random(1).randbytes((66 << 20) + 17))
    yield path
    path.unlink()
