"""The documented procedures for a lost set, as they are printed."""

import json
import shutil

import pytest
from cluster import run_cluster, wait_until
from procedures import (
    Site,
    deploy_site,
    list_keys,
    read_blocks,
    read_object,
    split_commands,
    upload_master,
)

# Placement by load can put all masters on set 0. By their hashes, both sets get some.
SETTINGS = "placement.sample_count = 1"


def replace_five_disks(site: Site) -> tuple[str, int]:
    """Makes set 1 lose 5 disks, and returns the host and the number of the last."""
    status = json.loads(site.run_commands("barrow admin status --json"))
    site.run_commands("push_files stop")
    for disk in status["sets"][1]["disks"][:5]:
        host, index = disk.split("/disk")
        number = site.disk_numbers[int(index)]
        replacements = {"disk4": f"disk{number}", "sde": f"sde{number}"}
        site.run_commands(read_blocks("runbook.md#replace-a-disk")[0], replacements, host)
    site.run_commands("push_files enable --now")
    wait_until(lambda: site.try_command("barrow admin status")[1].count(": blank") == 5)

    def has_other_set_caught_up() -> bool:
        output = site.try_command("barrow admin status --json 2> /dev/null")[1]
        return bool(output) and json.loads(output)["sets"][0]["live_disk_count"] == 12

    # A reset is refused until every other set accepts writes.
    wait_until(has_other_set_caught_up)
    return host, number


def test_one_old_disk_restores_every_master():
    contents = {f"master{index}": bytes([index]) * 100_000 for index in range(20)}
    with deploy_site(SETTINGS, disk_count=6) as site:
        s3 = site.create_client()
        for name, content in contents.items():
            upload_master(s3, "masters", name, content)
        site.wait_until_healthy()
        host, number = replace_five_disks(site)
        assert "masters/master" in site.run_section("runbook.md#lost-set", {"17": "1"})

        mounting, salvage, erasure = read_blocks("runbook.md#salvage-old-disks")
        site.run_commands(mounting, {"sdm": f"sdb{number}"}, host)
        directory = site.get_machine(host).relative_to(site.workstation) / "mnt/old1"
        site.run_commands(salvage, {"barrow": "echo y | barrow", "/mnt/old1": str(directory)})
        site.run_commands(erasure, {"17": "1"})
        site.wait_until_healthy()
        assert all(read_object(s3, "masters", name) == contents[name] for name in contents)


@pytest.mark.skipif(not shutil.which("aws2"), reason="version 2 of the AWS CLI is not on PATH")
def test_deleted_master_is_exported_and_copied_back_beside_a_later_write():
    contents = {f"master{index}": bytes([index]) * 100_000 for index in range(20)}
    with deploy_site(SETTINGS, disk_count=6) as site:
        s3 = site.create_client()
        s3.create_bucket(Bucket="plain")
        for name, content in contents.items():
            upload_master(s3, "plain", name, content)
        site.wait_until_healthy()
        host, number = replace_five_disks(site)
        site.run_section("runbook.md#lost-set", {"17": "1"})
        lost = json.loads(site.try_command("barrow admin at-risk --json || true")[1])["objects"]
        deleted_key, replaced_key = (entry["key"] for entry in lost[:2])
        s3.delete_object(Bucket="plain", Key=deleted_key)
        contents[replaced_key] = b"later"
        upload_master(s3, "plain", replaced_key, b"later")

        site.run_commands(
            read_blocks("runbook.md#salvage-old-disks")[0], {"sdm": f"sdb{number}"}, host
        )
        directory = site.get_machine(host).relative_to(site.workstation) / "mnt/old1"
        export, listing, copy = read_blocks("runbook.md#export-old-versions")
        site.run_commands(export, {"barrow": "echo y | barrow", "/mnt/old1": str(directory)})
        rows = [line.split("\t") for line in site.run_commands(listing).splitlines()]
        assert sorted(row[2] for row in rows) == [deleted_key, replaced_key]
        for name, bucket, key, *_ in rows:
            target = {"objects/UPLOAD_ID": name, "masters/film/master.mov": f"{bucket}/{key}"}
            site.run_commands(copy, target | {"aws s3": "aws2 s3"})
        assert all(read_object(s3, "plain", name) == contents[name] for name in contents)


def test_survivors_are_copied_out_and_only_lost_masters_are_restored():
    patterns = [
        "master{}",
        "film/master{}",
        "#[{}] é*",
        "#[{}] e\u0301*",
        "two\nlines{}",
        " return{}\r",
        "symbol\u240a{}",
    ]
    keys = [pattern.format(index) for pattern in patterns for index in range(12)]
    contents = {key: bytes([index]) * 100_000 for index, key in enumerate(keys)}
    with deploy_site(SETTINGS, disk_count=6) as site, run_cluster("http") as other_store:
        s3, backup = site.create_client(), other_store.create_client()
        site.connect_other_store(other_store)
        for name, content in contents.items():
            upload_master(s3, "masters", name, content)
        site.run_section("backup.md#back-up")
        deleted_keys = keys[:6]
        for name in deleted_keys:
            s3.delete_object(Bucket="masters", Key=name)
            del contents[name]
        site.wait_until_healthy()

        replace_five_disks(site)
        wait_until(lambda: '"name"' in site.try_command("barrow admin list masters --json")[1])

        restore, _, list_missing = read_blocks("backup.md#after-the-loss-of-objects")
        site.run_section("backup.md#copy-out-while-a-set-is-lost", {"backup:masters": "backup:out"})
        survivors = list_keys(backup, "out")
        listing = site.run_commands("barrow admin list masters --json | cat")
        assert survivors == [json.loads(line)["name"] for line in listing.splitlines()]
        assert len(survivors) < len(contents)
        for name in survivors[::2]:
            contents[name] = b"newer than the backup"
            upload_master(s3, "masters", name, contents[name])

        site.run_section("runbook.md#lost-set", {"17": "1"})
        listing, deletion = read_blocks("runbook.md#restore-lost-objects")
        assert [site.try_command(command)[0] for command in split_commands(listing)] == [2, 2]
        site.run_commands(deletion)
        site.run_commands(restore)
        assert list_keys(s3, "masters") == sorted(contents)
        assert all(read_object(s3, "masters", name) == contents[name] for name in contents)
        assert site.try_command(list_missing)[0] != 0
        assert sorted((site.workstation / "keys.txt").read_text().split()) == deleted_keys


def test_locked_lost_masters_are_restored_as_new_versions():
    contents = {f"master{index}": bytes([index]) * 100_000 for index in range(20)}
    with deploy_site(SETTINGS, disk_count=6) as site, run_cluster("http") as other_store:
        s3 = site.create_client()
        site.connect_other_store(other_store)
        s3.put_object_lock_configuration(
            Bucket="masters", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"}
        )
        for name, content in contents.items():
            upload_master(s3, "masters", name, content)
            s3.put_object_legal_hold(Bucket="masters", Key=name, LegalHold={"Status": "ON"})
        site.run_section("backup.md#back-up")
        site.wait_until_healthy()

        replace_five_disks(site)
        site.run_section("runbook.md#lost-set", {"17": "1"})
        commands = split_commands("".join(read_blocks("runbook.md#restore-lost-objects")))
        assert [site.try_command(command)[0] for command in commands] == [2, 2, 2]
        restore, replace, _ = read_blocks("backup.md#after-the-loss-of-objects")
        *copy, check = split_commands(restore)
        site.run_commands("".join(copy) + "export RCLONE_LOW_LEVEL_RETRIES=1")
        assert site.try_command(check)[0] != 0
        for name in (site.workstation / "keys.txt").read_text().split():
            site.run_commands(replace, {"film/master.mov": name})
        site.run_commands(check)
        assert all(read_object(s3, "masters", name) == contents[name] for name in contents)
