"""The dashboard's lists of uploads and of keys at risk."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_until
from dashboard import BUCKET, open_dashboard, start_upload
from selenium.webdriver.support.select import Select

UPLOAD_COUNT = 400


def test_any_of_400_uploads_is_found_and_a_dead_one_differs_from_a_running_one():
    def send_part_and_check(condition):
        s3.upload_part(**running, PartNumber=2, Body=bytes(600_000))
        return condition()

    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        running = start_upload(s3, "running", 1000)
        keys = [f"reel-{index:03}" for index in range(UPLOAD_COUNT - 1)]
        with ThreadPoolExecutor(8) as executor:
            uploads = list(executor.map(lambda key: start_upload(s3, key, 1000), keys))
        wait_until(lambda: len(page.get_texts("#uploads tr")) == UPLOAD_COUNT)

        page.find_static_element("search").send_keys("REEL-398")
        page.wait_for_text("#upload-count", "400", "1 found")
        assert page.get_texts("#uploads .key") == ["masters/reel-398"]
        page.click_element("#uploads .key")
        page.browser.refresh()
        page.wait_for_text("#uploads .selected", uploads[-1]["UploadId"])
        assert page.get_texts("#uploads .key") == ["masters/reel-398"]

        page.browser.get(page.url)
        wait_until(
            lambda: send_part_and_check(
                lambda: (
                    page.get_texts("#upload-count") == ["400 · 399 idle"]
                    and page.get_texts("#uploads tr:last-child [data-label=Rate]") == ["10.0 kB/s"]
                )
            )
        )
        assert page.get_texts("#uploads .key")[-1] == "masters/running"
        assert page.get_texts("#uploads [data-label=Rate]")[0] == "idle"
        count, unit, _ = page.get_texts("#uploads [data-label='Last part']")[0].split()
        assert unit == "min" or int(count) >= 60

        header, first_row, second_row, *_ = page.run_barrow("admin", "uploads").splitlines()
        assert all(column in header for column in ("AGE", "RATE", "LAST PART"))
        assert "kB/s" in first_row and "idle" in second_row
        oldest = json.loads(page.run_barrow("admin", "uploads", "--json"))["uploads"][0]
        assert oldest["seconds_since_last_part"] < 60 <= oldest["age_seconds"]


def test_selected_text_and_disk_survive_refreshes_that_reorder_the_rows():
    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        start_upload(s3, "first", 2000)
        second = start_upload(s3, "second", 1000)
        Select(page.find_static_element("order")).select_by_value("largest")
        page.wait_for_text("#uploads tr:last-child", "masters/second", "1.0 kB")
        page.click_element("[data-disk='node1/disk2']")
        select_text = "getSelection().selectAllChildren(element)"
        page.evaluate_on_element("#uploads tr:last-child .key", select_text)

        s3.upload_part(**second, PartNumber=2, Body=bytes(5000))
        start_upload(s3, "third", 9000)
        expected = ["masters/third", "masters/second", "masters/first"]
        wait_until(lambda: page.get_texts("#uploads .key") == expected)
        assert page.browser.execute_script("return `${getSelection()}`") == "masters/second"
        page.browser.refresh()
        page.wait_for_text("#details", "node1/disk2: ")


def test_list_of_keys_at_risk_says_that_it_is_cut():
    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        for index in range(130):
            s3.put_object(Bucket=BUCKET, Key=f"master-{index}", Body=b"content")
        os.kill(page.cluster.description["nodes"][2]["pid"], signal.SIGKILL)
        page.wait_for_text("#risk-count", "100 of 130 shown", "barrow admin at-risk")


def test_upload_is_found_by_its_url_and_its_key_keeps_its_order():
    with open_dashboard() as page:
        start_upload(page.cluster.create_client(), "reel\u202evom.exe", 1000)
        page.find_static_element("search").send_keys("s3://masters/reel")
        expected = r"masters/reel\u{202e}vom.exe"
        page.wait_for_text("#uploads .key", expected)
        assert expected in page.run_barrow("admin", "uploads")


def test_search_finds_a_key_with_a_decomposed_accent():
    with open_dashboard() as page:
        start_upload(page.cluster.create_client(), "Ame\u0301lie", 1000)
        page.find_static_element("search").send_keys("Am\u00e9lie")
        page.wait_for_text("#upload-count", "1 found")


def test_parts_are_unknown_while_their_set_lacks_a_quorum():
    with open_dashboard(node_count=12) as page:
        start_upload(page.cluster.create_client(), "master", 1000)
        page.wait_for_text("#uploads tr", "1.0 kB", "12 of 12")
        for index in range(5):
            page.set_fault(f"node{index}/disk0", "--error-rate=1")
        wait_until(lambda: page.get_texts("#uploads td")[2:] == ["?"] * 4 + ["? of 12"])
        wait_until(lambda: page.run_barrow("admin", "uploads").count("?") == 5)


def test_repair_of_uploads_and_a_blocked_repair_are_shown():
    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        page.set_fault("node2/disk3", "--error-rate=1")
        page.wait_for_text(".problem", "node2/disk3", "failed")
        upload = start_upload(s3, "open", 1000)
        for number in range(2, 100):
            s3.upload_part(**upload, PartNumber=number, Body=bytes(800_000))
        page.run_barrow("fault", "set", "--disk=node2/disk3", "--error-rate=0", "--bandwidth=100kB")
        page.wait_for_text("#repair", "1 uploads to check or restore")

        s3.abort_multipart_upload(**upload)
        page.set_fault("node0/disk0", "--capacity=1MB")
        page.wait_for_text(".problem", "node0/disk0")
        s3.put_object(Bucket=BUCKET, Key="master", Body=bytes(100_000))
        page.wait_for_text("#repair", "cannot finish")
