"""s5cmd notices that its key no longer works."""

import shutil
from dataclasses import replace

import pytest
from adapters import S5cmd
from botocore.exceptions import ClientError
from cluster import run_cluster, wait_until

pytestmark = pytest.mark.skipif(not shutil.which("s5cmd"), reason="s5cmd is not on PATH")


def is_refused(account):
    try:
        account.create_client().list_objects_v2(Bucket="masters")
    except ClientError as error:
        return error.response["Error"]["Code"] in ["InvalidAccessKeyId", "SignatureDoesNotMatch"]
    return False


def test_s5cmd_sync_fails_with_an_expired_revoked_unknown_or_mistyped_key(tmp_path):
    with run_cluster("http") as cluster:
        cluster.create_client().create_bucket(Bucket="masters")
        accounts = [
            cluster.create_key("expired", "--allow=masters=read,list", "--expires=1s"),
            cluster.create_key("revoked", "--allow=masters=read,list"),
            replace(cluster, access_key="unknown"),
            replace(cluster, secret_key="mistyped"),
        ]
        cluster.run_admin("revoke-key", "revoked").check_returncode()
        for account in accounts:
            # Other clients get the codes of Amazon S3.
            wait_until(lambda account=account: is_refused(account))
            with pytest.raises(AssertionError, match="AccessDenied"):
                S5cmd(account, tmp_path).sync_directory("masters", tmp_path / "backup")
