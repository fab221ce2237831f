"""The documented procedures for a lost set, as they are printed."""

import json

from cluster import run_cluster, wait_until
from procedures import Site, deploy_site, read_blocks, read_object, split_commands, upload_master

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


def test_survivors_are_copied_out_and_lost_masters_are_restored():
    contents = {f"master{index}": bytes([index]) * 100_000 for index in range(20)}
    with deploy_site(SETTINGS, disk_count=6) as site, run_cluster("http") as other_store:
        s3, backup = site.create_client(), other_store.create_client()
        site.add_rclone_remote("barrow", site.endpoint, site.admin_key)
        key = (other_store.access_key, other_store.secret_key)
        site.add_rclone_remote("backup", other_store.endpoint, key)
        for name, content in contents.items():
            upload_master(s3, "masters", name, content)
        site.run_section("backup.md#back-up")
        site.wait_until_healthy()

        replace_five_disks(site)
        wait_until(lambda: '"name"' in site.try_command("barrow admin list masters --json")[1])

        site.run_section("backup.md#copy-out-while-a-set-is-lost", {"backup:masters": "backup:out"})
        survivors = [entry["Key"] for entry in backup.list_objects_v2(Bucket="out")["Contents"]]
        assert survivors == sorted((site.workstation / "keys.txt").read_text().split())
        assert len(survivors) < len(contents)

        site.run_section("runbook.md#lost-set", {"17": "1"})
        listing, deletion = read_blocks("runbook.md#restore-lost-objects")
        assert [site.try_command(command)[0] for command in split_commands(listing)] == [2, 2]
        site.run_commands(deletion)
        site.run_commands(read_blocks("backup.md#restore-from-the-backup")[0].splitlines()[0])
        assert all(read_object(s3, "masters", name) == contents[name] for name in contents)
