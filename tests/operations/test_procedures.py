"""The documented procedures, as they are printed. Each test first follows deployment.md."""

import json
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import pytest
from botocore.exceptions import ClientError
from cluster import TIMEOUT_SECONDS, run_cluster, wait_until
from procedures import (
    ADDED_NODE_NUMBERS,
    NODE_NUMBERS,
    deploy_site,
    read_blocks,
    read_object,
    read_sections,
    split_commands,
    upload_master,
)

# HAProxy takes a node out after two failed checks, a second apart.
HEALTH_CHECK_SECONDS = 3
PRINTED_TIME = "2027-01-08T12:00:00Z"
MASTER_KEY = "film/master.mov"


@pytest.fixture
def site():
    with deploy_site() as site, site.run_client():
        yield site


def read_log(site, host, unit):
    return (site.get_machine(host) / f"{unit}.log").read_text()


def list_process_ids(site, numbers):
    return [(site.get_machine(f"store{number}") / "barrow.pid").read_text() for number in numbers]


def test_every_section_with_commands_is_in_a_test():
    sources = "".join(path.read_text() for path in Path(__file__).parent.glob("*.py"))
    pages = ["deployment.md", "security.md", "runbook.md", "backup.md"]
    links = [link for page in pages for link in read_sections(page)]
    assert [link for link in links if f'"{link}"' not in sources] == []


def test_added_nodes_get_clients_and_later_files(site):
    site.prepare_nodes(ADDED_NODE_NUMBERS)
    config = site.read_config()
    with pytest.raises(AssertionError, match="would lower the tolerance"):
        site.run_section("deployment.md#adding-nodes", {" --hosts-per-rack 3": ""})
    assert site.read_config() == config

    output = site.run_section("deployment.md#adding-nodes")
    assert "one rack down, a set loses up to 3" in output
    wait_until(lambda: "CompleteMultipartUpload" in read_log(site, "store52", "barrow"))
    site.run_section("security.md#rotate-the-cluster-secret")


def test_certificates_are_renewed(site):
    for link, name in [
        ("security.md#renew-the-nodes-certificates", "nodes/store7.crt"),
        ("security.md#renew-the-authority", "ca.crt"),
    ]:
        path = site.get_machine("store7") / "etc/barrow/tls" / site.localize_text(name)
        old_certificate = path.read_text()
        site.run_section(link)
        assert path.read_text() != old_certificate
        time.sleep(HEALTH_CHECK_SECONDS)


def test_authority_is_replaced(site):
    path = site.get_machine("render1") / "etc/haproxy/barrow-ca.crt"
    old_authority = path.read_text()
    for block in read_blocks("security.md#replace-the-authority"):
        site.run_commands(block)
        time.sleep(HEALTH_CHECK_SECONDS)
    assert old_authority not in path.read_text()
    assert "no server available" not in read_log(site, "render1", "haproxy")


def test_secret_is_rotated_and_failed_pushes_are_reported(site):
    old_secret = site.read_secret("cluster")
    site.run_section("security.md#rotate-the-cluster-secret")
    assert old_secret not in site.run_commands("cat /etc/barrow/secrets/*", host="store7")

    (site.workstation / site.localize_text("site/tls/nodes/store2.key")).unlink()
    with pytest.raises(AssertionError, match=site.localize_text("Stopped at store2")):
        site.run_commands("push_files reload")
    site.run_commands("BARROW_SKIP_NODES=store2 push_files reload")
    with pytest.raises(AssertionError, match="Not updated: render1 render2"):
        site.run_commands("BARROW_CONFIG=absent.toml push_haproxy")


def test_created_key_is_listed_and_survives_a_rotation(site):
    output = site.run_section("security.md#create-a-key")
    secret = re.search(r"secret: +(\S+)", output)[1]
    assert output.count(secret) == 1
    assert re.search(r"vendor +active .* masters/show-a/\*=read,list,write", output)
    site.run_section("security.md#rotate-the-cluster-secret")
    vendor = site.create_client(("vendor", secret))
    vendor.put_object(Bucket="masters", Key="show-a/cut", Body=b"content")
    assert read_object(vendor, "masters", "show-a/cut") == b"content"


def test_leaked_key_is_revoked_and_its_requests_are_found(site):
    site.prepare_edit(site.read_config() + read_blocks("security.md#access-keys", "toml")[0])
    site.run_section("security.md#add-or-change-a-key-in-the-file")
    site.wait_until_healthy()
    site.create_client().create_bucket(Bucket="scratch-1")
    leaked = site.create_client(("render", site.read_secret("render")))
    leaked.put_object(Bucket="scratch-1", Key="cut", Body=b"content")
    assert read_object(leaked, "scratch-1", "cut") == b"content"
    site.run_section("security.md#revoke-a-key")
    with pytest.raises(ClientError, match="revoked"):
        read_object(leaked, "scratch-1", "cut")

    def list_requests():
        lines = map(json.loads, site.run_section("runbook.md#leaked-key").splitlines())
        return sorted(f"{line['operation']} {line['outcome']}" for line in lines)

    expected = ["GetObject refused", "GetObject succeeded", "PutObject succeeded"]
    wait_until(lambda: list_requests() == expected)


def test_disk_is_replaced(site):
    on_node, on_workstation = read_blocks("runbook.md#replace-a-disk")
    site.run_commands(on_node, host="store7")
    site.run_commands(on_workstation)
    files = (site.get_machine("store7") / "dev/sde").rglob("*.shard")
    assert next(files, None)


def test_spares_are_added_and_a_disk_is_drained(site):
    for number in NODE_NUMBERS:
        replacements = {"disk1": "spare1", "sdb": "sdz"}
        site.run_section("deployment.md#2-mount-the-disks", replacements, f"store{number}")
    restart_function, _ = split_commands(*read_blocks("runbook.md#upgrade-or-restart"))
    site.run_commands(restart_function)
    site.run_section("runbook.md#spares")
    assert "You can switch off" in site.run_section("runbook.md#drain-a-disk-or-node")
    assert next((site.get_machine("store7") / "dev/sdz").rglob("*.shard"), None)


def test_single_node_adds_a_set():
    with deploy_site(disk_count=12) as site, site.run_client():
        site.prepare_nodes([49])
        assert "The cluster has 5 sets" in site.run_section("runbook.md#add-a-single-node")
        site.wait_until_healthy()


def test_node_is_retired_in_favour_of_a_single_new_one(site):
    site.prepare_nodes([49])
    # deployment.md puts store7 into rack1, and the test's smaller site into rack4.
    assert "--rack rack1 " in read_blocks("runbook.md#retire-a-node")[0]
    assert "Removed" in site.run_section("runbook.md#retire-a-node", {"rack1": "rack4"})
    wait_until(lambda: "CompleteMultipartUpload" in read_log(site, "store49", "barrow"))
    assert site.localize_text("store7") not in site.run_commands("barrow admin status")
    site.run_section("security.md#rotate-the-cluster-secret")


def test_node_is_replaced_at_a_new_address_without_other_restarts(site):
    process_ids = list_process_ids(site, [1, 2, 3])
    site.run_commands("barrow admin can-stop store7 --wait 1h")
    site.run_commands("systemctl stop barrow", host="store7")
    site.get_machine("store7").rename(site.get_machine("store77"))
    old_host, new_host = map(site.localize_text, ['host = "store7"', 'host = "store77"'])
    site.prepare_edit(site.read_config().replace(old_host, new_host))
    (site.get_machine("store77") / "barrow.log").unlink()
    site.run_section("runbook.md#replace-a-node")
    wait_until(lambda: "CompleteMultipartUpload" in read_log(site, "store77", "barrow"))
    assert list_process_ids(site, [1, 2, 3]) == process_ids


def test_nodes_restart_in_turn(site):
    process_ids = list_process_ids(site, NODE_NUMBERS)
    (site.workstation / "barrow.deb").touch()
    site.run_section("runbook.md#upgrade-or-restart")
    assert set(process_ids).isdisjoint(list_process_ids(site, NODE_NUMBERS))


def test_haproxy_ends_the_requests_of_a_frozen_node_and_is_not_root():
    settings = "s3.idle_timeout = '30s'\nadmission.queue_timeout = '5s'"
    with ThreadPoolExecutor(8) as executor, deploy_site(settings) as site, site.run_client():
        clients = {f"master{index}": site.create_client() for index in range(8)}
        site.run_commands("systemctl kill --signal STOP barrow", host="store7")
        uploads = [
            executor.submit(upload_master, s3, "masters", key, b"content")
            for key, s3 in clients.items()
        ]
        for upload in uploads:
            upload.result(TIMEOUT_SECONDS)
        timeout_line = site.localize_text(r"barrow/store7 \S+ \d+ [cs]D ")
        assert re.search(timeout_line, read_log(site, "render1", "haproxy"))
        site.run_section("runbook.md#frozen-node")

        worker_id = re.findall(r"New worker \((\d+)\)", read_log(site, "render1", "haproxy"))[-1]
        assert "\nUid:\t0\t" not in Path(f"/proc/{worker_id}/status").read_text()


def mark_time():
    """Returns a whole second that separates the earlier writes from the later ones."""
    time.sleep(1.1)
    text = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(1.1)
    return text


def test_masters_are_migrated_backed_up_and_restored(site):
    with run_cluster("http") as other_store:
        s3, other = site.create_client(), other_store.create_client()
        site.connect_other_store(other_store)
        other.create_bucket(Bucket="masters")
        upload_master(other, "masters", MASTER_KEY, b"first")
        site.run_section("backup.md#migrate-in")
        other.delete_object(Bucket="masters", Key=MASTER_KEY)
        with pytest.raises(AssertionError, match=f"{MASTER_KEY}: .ile not in"):
            site.run_section("backup.md#migrate-in")

        site.run_section("backup.md#back-up")
        upload_master(s3, "masters", MASTER_KEY, b"later")
        _, list_recent_keys, check, _ = split_commands(*read_blocks("backup.md#back-up"))
        site.run_commands(list_recent_keys)
        assert "1 differences found" in site.try_command(check)[1]
        upload_master(s3, "masters", "replaced.mov", b"draft")
        site.run_section("backup.md#back-up")
        upload_master(s3, "masters", "replaced.mov", b"newer than the backup")
        s3.delete_object(Bucket="masters", Key=MASTER_KEY)
        site.run_section("backup.md#after-the-loss-of-the-site")
        assert read_object(s3, "masters", MASTER_KEY) == b"later"
        assert read_object(s3, "masters", "replaced.mov") == b"newer than the backup"

        # Only the restored master is younger than the limit, and its backup is older.
        s3.delete_object(Bucket="masters", Key=MASTER_KEY)
        limit = mark_time()
        site.run_section("backup.md#after-the-loss-of-the-site")
        site.run_section("backup.md#back-up", {"--max-age 2d": f"--max-age {limit}"})
        assert (site.workstation / "recent.txt").read_text() == f"{MASTER_KEY}\n"


def test_migration_follows_symbolic_links(site):
    site.add_rclone_remote("barrow", site.endpoint, site.admin_key)
    copy, check, _ = split_commands(*read_blocks("backup.md#migrate-in"))
    site.run_commands("mkdir source volume && echo master > volume/a.mov")
    site.run_commands("ln -s ../volume source/show && ln -s ../volume/a.mov source/b.mov")
    site.run_commands(copy + check, {"old:masters": "source"})
    for key in ["show/a.mov", "b.mov"]:
        assert read_object(site.create_client(), "masters", key) == b"master\n"
    site.run_commands("ln -s ../unmounted source/other")
    for command in [copy, check]:
        assert site.try_command(command.replace("old:masters", "source"))[0] != 0


def test_deleted_and_overwritten_masters_are_restored(site):
    s3 = site.create_client()
    blocks = read_blocks("backup.md#restore-a-deleted-or-overwritten-master")
    find_version, delete_version, function, restore, list_versions, download = split_commands(
        "".join(blocks)
    )
    site.run_commands(function, {"1 << 30": "5 << 20"})
    other_keys = ["film/trailer/master.mov", "film/master.mov.old", "master.mov"]
    for key in [MASTER_KEY, *other_keys]:
        upload_master(s3, "masters", key, b"right")
    s3.delete_object(Bucket="masters", Key=MASTER_KEY)
    site.run_commands(delete_version, {"ID": site.run_commands(find_version).strip()})
    assert read_object(s3, "masters", MASTER_KEY) == b"right"

    # The wrong upload has the size and the metadata of the right one.
    for key in [MASTER_KEY, *other_keys]:
        upload_master(s3, "masters", key, b"later")
    version_id, date, _ = site.run_commands(list_versions).splitlines()[-1].split()
    site.run_commands(restore, {PRINTED_TIME: date})
    assert read_object(s3, "masters", MASTER_KEY) == b"right"
    assert {read_object(s3, "masters", key) for key in other_keys} == {b"later"}
    site.run_commands(download, {"ID": version_id})
    assert (site.workstation / "master.mov").read_bytes() == b"right"
    for name, count in [("1999", 0), (date[:2], 3)]:
        with pytest.raises(AssertionError, match=f"{count} versions match"):
            site.run_commands(restore, {PRINTED_TIME: name})

    key, tags = "-cut [v2] 100%?\xe9+.mov", [{"Key": "show", "Value": "a + b"}]
    headers = {"ContentType": "video/mp4", "CacheControl": "no-store", "Metadata": {"mtime": "1"}}
    target = {"Bucket": "masters", "Key": key}
    for content in [b"", random.randbytes((10 << 20) + 1)]:
        reply = s3.put_object(**target, **headers, Body=content, Tagging="show=a%20%2B%20b")
        s3.delete_object(**target)
        site.run_commands(restore, {MASTER_KEY: f"'{key}'", PRINTED_TIME: reply["VersionId"]})
        restored = s3.get_object(**target)
        assert restored["Body"].read() == content and headers.items() <= restored.items()
        assert s3.get_object_tagging(**target)["TagSet"] == tags
