"""The runbook's failover, failback and refill, as they are printed, on local clusters."""

import json
import os
import random
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from cluster import REGION, TIMEOUT_SECONDS, get_binary, run_cluster, wait_until
from procedures import read_blocks, split_commands
from targets import Link, serve_in_thread
from test_replication import (
    PART_SIZE,
    RIGHTS,
    describe_remote,
    get_future_date,
    get_status,
    read_versions,
    upload_parts,
)

BUCKET = "masters"
LIFECYCLE = {"ID": "old", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 4000}}


def run_block(cluster, directory, block, expected_status=0):
    """Runs each command of `block` in `directory`, as the operator of `cluster`."""
    block = block.replace("barrow admin", f"{get_binary()} admin").replace("sleep 60", "sleep 1")
    environment = {
        "PATH": f"{os.environ['PATH']}:{Path(sys.executable).parent}",
        "HOME": str(directory),
        "BARROW_CONFIG": cluster.description["config"],
        "AWS_ENDPOINT_URL": cluster.endpoint,
        "AWS_ACCESS_KEY_ID": cluster.access_key,
        "AWS_SECRET_ACCESS_KEY": cluster.secret_key,
        "AWS_DEFAULT_REGION": REGION,
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    output = ""
    for command in split_commands(block):
        result = subprocess.run(
            ["bash", "-c", command],
            cwd=directory,
            env=environment,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        output += result.stdout + result.stderr
        assert result.returncode == expected_status, command + output
    return output


def parse_created_key(cluster, key_id, output):
    return replace(cluster, access_key=key_id, secret_key=re.search(r"secret: +(\S+)", output)[1])


def create_replicator(second):
    output = second.run_admin("create-key", "first-site", f"--allow={BUCKET}={RIGHTS}").stdout
    return parse_created_key(second, "first-site", output)


def start_replication(first, second, directory):
    for cluster in [first, second]:
        cluster.create_client().create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
    run_block(first, directory, read_blocks("replication.md#set-up-a-remote")[0])


def upload_masters(s3, directory, keys):
    path, until = directory / "master", get_future_date(30)
    for index, key in enumerate(keys):
        path.write_bytes(random.randbytes([2 * PART_SIZE + 100_001, 1 << 20, 300_001][index % 3]))
        lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": until}
        upload_parts(s3, path, BUCKET, key, Tagging="show=a", **lock)


def wait_until_equal(cluster):
    wait_until(lambda: cluster.run_admin("compare", BUCKET).returncode == 0)


def replace_remote(cluster, settings):
    path = Path(cluster.description["config"])
    text = re.sub(r"(?m)^remotes\..*\n", "", path.read_text())
    path.write_text(text)
    cluster.add_settings(settings)


def fail_back(first, second, directory, write_during_copy, key_suffix=""):
    """Runs the runbook's failback. A key's name cannot be used again, so each gets `key_suffix`."""
    blocks = read_blocks("runbook.md#failback")
    preparation, copy, handover, restoration = (
        re.sub(r"(second-site|first-site-2)\b", rf"\1{key_suffix}", block) for block in blocks
    )
    output = run_block(first, directory, preparation)
    key = parse_created_key(first, f"second-site{key_suffix}", output)
    replace_remote(second, describe_remote("home", first.endpoint, key, directory, [BUCKET]))
    run_block(second, directory, copy)
    write_during_copy()
    output = run_block(second, directory, handover)
    key = parse_created_key(second, f"first-site-2{key_suffix}", output)
    replace_remote(first, describe_remote("dr", second.endpoint, key, directory, [BUCKET]))
    run_block(first, directory, restoration)


@pytest.mark.parametrize("first_site", ["destroyed", "cut off"])
def test_clients_move_to_the_second_site_and_back(first_site, tmp_path):
    with run_cluster("http") as second, ExitStack() as stack:
        replicator, target = create_replicator(second), second.create_client()
        first = stack.enter_context(run_cluster("http"))
        link = stack.enter_context(serve_in_thread(Link(second.endpoint)))
        first.add_settings(describe_remote("dr", link.endpoint, replicator, tmp_path, [BUCKET]))
        start_replication(first, second, tmp_path)
        source = first.create_client()
        source.create_bucket(Bucket="scratch")
        source.put_bucket_tagging(Bucket=BUCKET, Tagging={"TagSet": [{"Key": "a", "Value": "<"}]})
        source.put_bucket_lifecycle_configuration(
            Bucket=BUCKET, LifecycleConfiguration={"Rules": [LIFECYCLE]}
        )
        cors = {"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]}
        source.put_bucket_cors(Bucket="scratch", CORSConfiguration=cors)
        first.run_admin("set-quota", "scratch", "20TB")
        run_block(first, tmp_path, read_blocks("replication.md#copy-the-buckets-settings")[0])
        exported = json.loads((tmp_path / "buckets.json").read_text())
        assert exported["scratch"]["quota_bytes"] == 20 * 10**12
        expected_names = {"versioning", "object-lock", "lifecycle", "tagging", "replication"}
        assert exported[BUCKET]["settings"].keys() >= expected_names

        upload_masters(source, tmp_path, ["film", "film", "deleted", "trailer"])
        wait_until_equal(first)
        run_block(first, tmp_path, read_blocks("replication.md#compare-the-sites")[0])
        completed = read_versions(source, BUCKET)
        link.byte_limit = 0
        source.put_object(Bucket=BUCKET, Key="film", Body=b"never copied")
        if first_site == "destroyed":
            stack.close()
            first = stack.enter_context(run_cluster("http"))
            source = first.create_client()

        run_block(second, tmp_path, read_blocks("runbook.md#failover")[0])
        link.byte_limit = float("inf")
        assert read_versions(target, BUCKET) == completed
        assert target.get_bucket_cors(Bucket="scratch")["CORSRules"] == cors["CORSRules"]
        upload_masters(target, tmp_path, ["film", "sequel"])
        target.delete_object(Bucket=BUCKET, Key="deleted")

        fail_back(first, second, tmp_path, lambda: upload_masters(target, tmp_path, ["trailer"]))

        assert json.loads(first.run_admin("export-buckets").stdout) == exported
        upload_masters(source, tmp_path, ["after"])
        wait_until_equal(first)
        versions, copies = read_versions(source, BUCKET), read_versions(target, BUCKET)
        latest = [it for it in versions if it["is_latest"]]
        assert [it["key"] for it in latest] == ["after", "film", "sequel", "trailer"]
        assert [it for it in copies if it["is_latest"]] == latest
        if first_site == "destroyed":
            assert len(versions) == 8 and copies == versions
        else:
            # The version that was pending has arrived late, and the current one again above it.
            assert (len(versions), len(copies)) == (9, 10)

        # The second time, the first site has the other fate, and the second restores a replica.
        source.put_object(Bucket=BUCKET, Key="after", Body=b"wrong")
        wait_until_equal(first)
        if first_site == "cut off":
            stack.close()
            first = stack.enter_context(run_cluster("http"))
            source = first.create_client()
        failover = read_blocks("runbook.md#failover")[0].replace("first-site", "first-site-2")
        run_block(second, tmp_path, failover)
        wrong_id = target.head_object(Bucket=BUCKET, Key="after")["VersionId"]
        target.delete_object(Bucket=BUCKET, Key="after", VersionId=wrong_id)
        fail_back(first, second, tmp_path, lambda: None, key_suffix="-again")
        wait_until_equal(first)
        for s3 in [source, target]:
            assert [it for it in read_versions(s3, BUCKET) if it["is_latest"]] == latest


def test_lost_versions_are_refilled_under_their_own_ids(tmp_path):
    with run_cluster("http") as second, run_cluster("http", disks_per_node=8) as first:
        replicator = create_replicator(second)
        first.add_settings(describe_remote("dr", second.endpoint, replicator, tmp_path, [BUCKET]))
        start_replication(first, second, tmp_path)
        source = first.create_client(config=Config(retries={"total_max_attempts": 1}))
        upload_masters(source, tmp_path, [f"reel{index // 2}" for index in range(32)])
        wait_until_equal(first)
        source.delete_bucket_replication(Bucket=BUCKET)
        uncopied_keys = [f"uncopied{index}" for index in range(16)]
        for key in uncopied_keys:
            source.put_object(Bucket=BUCKET, Key=key, Body=bytes(300_000))
        listing = source.list_object_versions(Bucket=BUCKET, Prefix="reel")["Versions"]
        expected = [it for it in read_versions(source, BUCKET) if it["key"].startswith("reel")]

        inspection = json.loads(first.run_admin("inspect", f"{BUCKET}/reel0", "--json").stdout)
        lost_set = inspection["set"]
        with first.restart_all_nodes(inspection["disks"][:5]):
            wait_until(lambda: first.run_admin("status").stdout.count(": blank") == 5)
            wait_until(lambda: first.read_status()["sets"][1 - lost_set]["live_disk_count"] == 12)
            reset = read_blocks("runbook.md#lost-set")[0].replace("17", str(lost_set))
            run_block(first, tmp_path, reset)
            run_block(first, tmp_path, read_blocks("runbook.md#restore-lost-objects")[0], 2)
            with pytest.raises(ClientError, match="lost"):
                source.get_object(Bucket=BUCKET, Key="reel0")
            erasure = ("erase-retired", str(lost_set), "--accept-data-loss")
            assert "refill-lost` needs its list of parts" in first.run_admin(*erasure).stderr
            refill = read_blocks("runbook.md#refill-from-the-second-site")[0]
            output = run_block(first, tmp_path, refill, 2)
            assert re.search(r"uncopied.*: still lost: no remote has a copy", output)
            assert first.run_admin(*erasure).returncode == 0

            for version in source.list_object_versions(Bucket=BUCKET, Prefix="un")["Versions"]:
                source.delete_object(
                    Bucket=BUCKET, Key=version["Key"], VersionId=version["VersionId"]
                )
            assert read_versions(source, BUCKET) == expected
            assert source.list_object_versions(Bucket=BUCKET)["Versions"] == listing
            assert get_status(source, BUCKET, "reel0") == "COMPLETED"
            assert first.run_admin("at-risk").returncode == 0
            assert first.run_admin("verify", f"{BUCKET}/reel0").returncode == 0
            run_block(first, tmp_path, refill)


def test_refill_reads_the_lists_of_parts_from_a_mounted_disk(tmp_path):
    with run_cluster("http") as second, run_cluster("http") as first:
        replicator = create_replicator(second)
        first.add_settings(describe_remote("dr", second.endpoint, replicator, tmp_path, [BUCKET]))
        start_replication(first, second, tmp_path)
        upload_masters(first.create_client(), tmp_path, ["reel0"])
        wait_until_equal(first)
        expected = read_versions(first.create_client(), BUCKET)
        disks = json.loads(first.run_admin("inspect", f"{BUCKET}/reel0", "--json").stdout)["disks"]
        with first.restart_all_nodes(disks[:5]):
            reset = ("reset-set", "0", "--accept-data-loss")
            wait_until(lambda: first.run_admin(*reset).returncode == 0)
            survivor = Path(first.description["config"]).parent / disks[11]
            shutil.copytree(next((survivor / "retired").iterdir()), tmp_path / "old")
            erasure = ("erase-retired", "0", "--abandon-lost-objects", "--accept-data-loss")
            wait_until(lambda: first.run_admin(*erasure).returncode == 0)
            run_block(first, tmp_path, read_blocks("runbook.md#restore-lost-objects")[0], 2)

            refill = ("refill-lost", str(tmp_path / "lost.json"))
            assert "name an old disk of its set with --from" in first.run_admin(*refill).stdout
            assert first.run_admin(*refill, f"--from={tmp_path / 'old'}").returncode == 0
            assert read_versions(first.create_client(), BUCKET) == expected
