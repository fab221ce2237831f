"""The dashboard and `barrow admin status` name each problem, with its cause and next step."""

import os
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from cluster import wait_until
from dashboard import BUCKET, open_dashboard, start_upload
from programs import run_process


def wait_for_problem(page, subject, condition, *fragments):
    page.wait_for_text(".problem", subject, condition, *fragments)

    def is_in_status():
        text = page.run_barrow("admin", "status")
        return all(it in text for it in (f"{subject}: {condition}", *fragments))

    wait_until(is_in_status)


def set_fullness(page, disk_id, fraction):
    """Shrinks the disk, so that its present files take `fraction` of it."""
    page.set_fault(disk_id, "--capacity=1GB")

    def find_disk():
        disks = (disk for node in page.fetch_status()["nodes"] for disk in node["disks"])
        return next(disk for disk in disks if disk["id"] == disk_id)

    wait_until(lambda: find_disk()["total_bytes"] == 10**9)
    used_bytes = 10**9 - find_disk()["available_bytes"]
    page.set_fault(disk_id, f"--capacity={round(used_bytes / fraction)}B")


def test_each_bad_disk_is_listed_with_its_path_cause_and_next_step():
    with open_dashboard(node_count=12) as page:
        nodes = page.cluster.description["nodes"]
        paths = [node["disks"][0]["path"] for node in nodes]
        page.set_fault("node1/disk0", "--stall")
        wait_for_problem(page, "node1/disk0", "stalled", paths[1], "smartctl")
        assert page.get_disk_condition("node1/disk0") == "stalled"
        assert "healthy" not in page.browser.title
        page.run_barrow("fault", "clear", "--disk=node1/disk0")

        page.set_fault("node2/disk0", "--error-rate=1")
        wait_for_problem(page, "node2/disk0", "failed", paths[2], "Replace the disk")
        wait_until(lambda: page.get_texts("#health") == ["degraded"])

        for index in (3, 4):
            os.kill(nodes[index]["pid"], signal.SIGKILL)
            wait_for_problem(page, f"node{index}", "down", "systemctl status barrow")
        shutil.rmtree(paths[3])
        Path(paths[4]).rename(paths[3])
        Path(paths[4]).mkdir()
        config = Path(page.cluster.description["config"])
        text = config.read_text()
        config.write_text(text.replace("require_mount_point = false", "require_mount_point = true"))
        with run_process(nodes[3]["command"]), run_process(nodes[4]["command"]):
            wait_for_problem(page, "node3/disk0", "foreign", paths[3], "labelled as node4/disk0")
            wait_for_problem(page, "node4/disk0", "unmounted", paths[4], "Mount the disk")
            conditions = [page.get_disk_condition(f"node{index}/disk0") for index in (2, 3, 4)]
            assert conditions == ["failed", "foreign", "unmounted"]


def test_set_whose_disks_have_all_failed_is_not_reported_as_empty():
    with open_dashboard(disks_per_node=8) as page:
        s3 = page.cluster.create_client()
        for index in range(24):
            s3.put_object(Bucket=BUCKET, Key=f"master-{index}", Body=bytes(20_000))
            start_upload(s3, f"open-{index}", 1000)
        page.wait_for_text("#upload-count", "24")
        for disk_id in page.fetch_status()["sets"][1]["disks"]:
            page.set_fault(disk_id, "--error-rate=1")

        wait_for_problem(page, "set 1", "not answering", "not counted", "Lost set")
        page.wait_for_text("#health", "sets not answering")
        page.wait_for_text("#summary", "objects: at least")
        page.wait_for_text("#free-space", "free of ≥")
        page.wait_for_text("#holders [data-condition=critical]", "?unreadable")
        page.wait_for_text("#missing-objects", "set 1")
        page.wait_for_text("#missing-uploads", "set 1")
        assert 0 < len(page.get_texts("#uploads tr")) < 24
        assert "Set 1 does not answer" in page.run_barrow("admin", "uploads")


def test_set_without_a_write_quorum_is_reported_as_refusing_writes():
    with open_dashboard() as page:
        for index in range(4):
            page.set_fault(f"node2/disk{index}", "--error-rate=1")
        wait_for_problem(page, "set 0", "refusing writes", "8 of 12 disks can store shards")
        wait_for_problem(page, "set 0", "refusing writes", "replace the dead ones")
        wait_for_problem(page, "node2/disk0", "failed", "Replace the disk", "Keep the old disk")


def test_set_whose_disks_are_opening_is_not_reported_as_lost():
    with open_dashboard() as page:
        page.cluster.create_client().put_object(Bucket=BUCKET, Key="master", Body=bytes(100_000))
        nodes = page.cluster.description["nodes"]
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        page.wait_for_text("#status-error", "no node accepts")
        problems = []

        def record_problems_until_healthy():
            status = page.fetch_status()
            # The report has only its health until a node listens.
            if "nodes" in status and not any(node["error"] for node in status["nodes"]):
                problems.extend(status["problems"])
            return status["health"] == "healthy"

        with ExitStack() as stack:
            for node in nodes:
                stack.enter_context(run_process(node["command"]))
            wait_until(record_problems_until_healthy)
        assert [problem for problem in problems if "Lost set" in problem["next_step"]] == []


def test_spare_is_shown_until_it_takes_over_from_a_failed_disk():
    with open_dashboard("http", "repair.spare_delay=2s", spares_per_node=1) as page:
        page.cluster.create_client().put_object(Bucket=BUCKET, Key="master", Body=bytes(100_000))
        page.wait_for_text("#summary", "3 of 3 spares ready")
        page.click_element("[data-disk='node1/spare0']")
        page.wait_for_text("#details", "node1/spare0: spare")

        page.set_fault("node1/disk0", "--error-rate=1")
        page.wait_for_text("#details", "node1/spare0: healthy · set 0")
        page.wait_for_text("#summary", "12 of 12 disks serving", "2 of 3 spares ready")
        wait_for_problem(page, "node1/disk0", "failed spare", "Replace the disk")
        page.click_element("[data-disk='node1/disk0']")
        page.wait_for_text("#details", "its member of set 0 has moved to node1/spare0")


def test_drained_node_is_needed_until_its_set_has_no_use_for_it():
    with open_dashboard(node_count=12, spares_per_node=1) as page:
        s3 = page.cluster.create_client()
        s3.put_object(Bucket=BUCKET, Key="master", Body=bytes(100_000))
        page.run_barrow("admin", "drain", "node0", "--wait")
        wait_for_problem(page, "node0", "drained", "Switch it off", "drain NODE --wait")

        departure = page.fetch_status()["moves"]["departures"][0]
        page.set_fault(departure["target"], "--error-rate=1")
        wait_for_problem(page, "node0/disk0", "still needed", "Keep the disk and its node")
        assert page.get_disk_condition("node0/disk0") == "still needed"
        assert [it for it in page.get_texts(".next-step") if "Switch it off" in it] == []


def test_drained_disk_that_is_pulled_is_no_failure():
    with open_dashboard(spares_per_node=1) as page:
        page.run_barrow("admin", "drain", "node0/disk0", "--wait")
        page.set_fault("node0/disk0", "--error-rate=1")
        wait_for_problem(page, "node0/disk0", "removed", "None.")
        assert page.get_disk_condition("node0/disk0") == "removed"


def test_no_step_replaces_a_disk_that_its_set_may_need():
    with open_dashboard(node_count=12) as page:
        page.cluster.create_client().put_object(Bucket=BUCKET, Key="master", Body=bytes(100_000))
        wait_until(lambda: page.fetch_status()["health"] == "healthy")
        for index in range(5):
            page.set_fault(f"node{index}/disk0", "--error-rate=1")
        for index in range(5):
            wait_for_problem(page, f"node{index}/disk0", "failed", "do not erase")
        steps = [*page.get_texts(".next-step"), page.run_barrow("admin", "status")]
        assert [it for it in steps if "replace" in it.lower()] == []

        for node in page.cluster.description["nodes"][:5]:
            next(Path(node["disks"][0]["path"]).rglob("*.shard")).unlink()
        page.run_barrow("fault", "clear", "--disk=all")
        wait_for_problem(page, "set 0", "at risk", "Restore lost objects")


def test_disk_that_fails_some_operations_keeps_its_warning():
    def has_warning():
        problems = page.fetch_status()["problems"]
        return ("node1/disk0", "warning") in [(it["subject"], it["severity"]) for it in problems]

    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        page.set_fault("node1/disk0", "--error-rate=0.2")
        wait_for_problem(page, "node1/disk0", "failing", "within the last minute", "smartctl")
        for index in range(20):
            s3.put_object(Bucket=BUCKET, Key=f"master-{index}", Body=bytes(100_000))
            assert page.get_disk_condition("node1/disk0") in ("failing", "failed", "stalled")
        assert has_warning()
        problems = page.fetch_status()["problems"]
        assert {problem["subject"] for problem in problems if problem["path"]} == {"node1/disk0"}
        page.run_barrow("fault", "clear", "--disk=node1/disk0")
        page.wait_for_text("#health", "healthy")


def test_failed_requests_are_shown_and_are_not_ingest():
    def put_too_large_object():
        with pytest.raises(ClientError, match="InsufficientStorage"):
            s3.put_object(Bucket=BUCKET, Key="master", Body=bytes(80_000_000))

    with open_dashboard() as page:
        s3 = page.cluster.create_client(config=Config(retries={"total_max_attempts": 1}))
        # No disk is full, but none has room for a shard of 10 MB.
        page.set_fault("all", "--capacity=12MB")
        wait_until(lambda: page.fetch_status()["usable_bytes"] < 100_000_000)
        # This body is received in full before it is refused.
        with pytest.raises(ClientError, match="BadDigest"):
            s3.put_object(Bucket=BUCKET, Key="small", Body=bytes(10**6), ContentMD5="A" * 22 + "==")
        for _ in range(3):
            put_too_large_object()
        wait_for_problem(page, "requests", "server errors", "PutObject got 507", "Delete objects")
        page.wait_for_text("#health", "requests failing")
        page.wait_for_text("#failures", "3")
        assert page.get_texts("#ingest") == ["0 B/s"]
        wait_until(lambda: page.get_attribute("#chart .series-failed", "d"))
        assert page.get_texts("#chart .rate-tick")[-1] == "1.0 kB/s"

        # The refused objects have taken no space, so this one makes the smaller disks full.
        s3.put_object(Bucket=BUCKET, Key="master", Body=bytes(16_000_000))
        page.set_fault("all", "--capacity=2MB")
        wait_for_problem(page, "set 0", "refusing writes", "disks are full")
        page.wait_for_text("#health", "refusing writes")


def test_fullness_is_shown_for_each_disk_and_set():
    def get_background(disk_id):
        expression = "getComputedStyle(element).backgroundImage"
        return page.evaluate_on_element(f"[data-disk='{disk_id}']", expression)

    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        s3.put_object(Bucket=BUCKET, Key="master", Body=bytes(240_000_000))
        wait_until(lambda: page.fetch_status()["objects_by_live_holders"][12] == 1)
        set_fullness(page, "node0/disk0", 0.87)
        set_fullness(page, "node0/disk1", 0.5)
        wait_for_problem(page, "node0/disk0", "nearly full", "87% full")
        page.wait_for_text("#set-summary", "node0/disk0 at 87%")
        wait_until(lambda: "87%" in get_background("node0/disk0"))
        wait_until(lambda: "50%" in get_background("node0/disk1"))
        # A set is as full as its second fullest disk, without that disk's reserve of 1/16.
        page.wait_for_text("[data-set='0']", "53%")

        set_fullness(page, "node0/disk1", 0.87)
        wait_for_problem(page, "set 0", "nearly full", "93% full")
        assert "healthy" not in page.browser.title
