"""The dashboard's main path, its traffic graph and its layout."""

import os
import signal
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from cluster import find_base_port, run_cluster, wait_until
from dashboard import BUCKET, open_dashboard, serve_dashboard, start_upload
from programs import run_process
from selenium.webdriver import ActionChains

MARKUP_KEY = "reel  <img src=x> & 映画.mov"
LONG_KEY = "W" * 1000
# Lists what extends beyond its section or the window, or scrolls sideways.
FIND_OVERFLOWS = """
    return [...document.querySelectorAll("html, body *")].filter((element) => {
        const limit = element.closest("section")?.getBoundingClientRect().right ?? innerWidth;
        const isScrollable = element.matches("html, .scroll");
        return element.getBoundingClientRect().right > limit + 1 ||
            (isScrollable && element.scrollWidth > element.clientWidth);
    }).map((element) => element.outerHTML.slice(0, 80));
"""
# Returns the characters of a key that are drawn in full, with an ellipsis where the style draws one.
READ_VISIBLE_TEXT = """[...element.children].map((span) => {
    const [box, range, text] = [span.getBoundingClientRect(), new Range(), span.textContent];
    const visible = text.split("").filter((_, index) => {
        range.setStart(span.firstChild, index);
        range.setEnd(span.firstChild, index + 1);
        const { left, right } = range.getBoundingClientRect();
        return left >= box.left - 1 && right <= box.right + 1;
    }).join("");
    const hasEllipsis = visible !== text && getComputedStyle(span).textOverflow === "ellipsis";
    return visible + (hasEllipsis ? "…" : "");
}).join("")"""
LIST_SAMPLES = 'return (await (await fetch("traffic.json")).json()).samples'
# The bytes that the graph's samples add up to.
SUM_STORED_BYTES = """
    const { samples } = await (await fetch("traffic.json")).json();
    return samples.reduce((sum, [, sample]) => sum + sample.stored_bytes, 0);
"""


def count_partial_bands(page):
    return page.get_attribute("#chart .series-partial", "d").count("M")


def test_report_between_press_and_release_does_not_swallow_a_click():
    with open_dashboard() as page:
        # A report may change the height of the sections above the grid.
        style = "position: fixed; top: 50%; z-index: 1"
        page.evaluate_on_element("#grid", f"element.style.cssText = '{style}'")
        cell = page.browser.find_element("css selector", "[data-disk='node1/disk2']")
        ActionChains(page.browser).click_and_hold(cell).perform()
        page.set_fault("node1/disk2", "--error-rate=1")
        wait_until(lambda: page.get_disk_condition("node1/disk2") == "failed")
        ActionChains(page.browser).release().perform()
        page.wait_for_text("#details", "node1/disk2: failed")


def test_page_follows_an_upload_and_the_loss_of_nodes():
    with open_dashboard("https") as page:
        wait_until(lambda: len(page.get_texts("#grid [data-condition=healthy]")) == 12)
        assert page.get_texts("#permits") == ["0 / 96"]
        page.click_element("[data-disk='node1/disk2']")
        page.wait_for_text("#details", "node1/disk2: healthy · set 0")

        s3 = page.cluster.create_client()
        start_upload(s3, MARKUP_KEY, 2_000_000)
        page.wait_for_text("#uploads tr", f"masters/{MARKUP_KEY}", "2.0 MB", "12 of 12")

        def upload_and_check_rate():
            s3.put_object(Bucket=BUCKET, Key=MARKUP_KEY, Body=bytes(2_000_000))
            return page.get_texts("#ingest")[0].endswith(("kB/s", "MB/s"))

        wait_until(upload_and_check_rate)

        first_node, *other_nodes = page.cluster.description["nodes"]
        os.kill(first_node["pid"], signal.SIGKILL)
        page.wait_for_text("#health", "at risk")
        page.wait_for_text("#risks .key", f"masters/{MARKUP_KEY}")
        assert len(page.get_texts("#grid [data-condition=down]")) == 4
        assert page.get_texts("img") == []
        # A script error or a request for an outside asset would be in the log.
        assert page.browser.get_log("browser") == []

        for node in other_nodes:
            os.kill(node["pid"], signal.SIGKILL)
        page.wait_for_text("#status-error", "no node accepts")
        assert page.get_texts("#health") in (["unknown"], ["stale"])


def test_request_for_another_host_or_without_the_token_is_refused():
    def fetch_status_code(path, headers):
        with closing(HTTPConnection(urlsplit(url).netloc)) as connection:
            connection.request("GET", path, headers=headers)
            return connection.getresponse().status

    with (
        run_cluster("http") as cluster,
        serve_dashboard(cluster) as (url, _),
        serve_dashboard(cluster) as (other_url, _),
    ):
        path = f"{urlsplit(url).path}status.json"
        assert fetch_status_code(path, {}) == 200
        assert fetch_status_code(path, {"Host": "site.example"}) == 403
        for prefix in ["/", urlsplit(other_url).path]:
            for name in ["", "status.json", "uploads.json", "traffic.json"]:
                assert fetch_status_code(prefix + name, {}) == 403


def test_graph_has_axes_and_survives_a_reload_a_restart_and_the_loss_of_a_node():
    def wait_for_graph():
        wait_until(lambda: page.browser.execute_script(SUM_STORED_BYTES) == 20_000_000)
        page.wait_for_text("#chart .rate-tick", "4.0 MB/s")
        assert page.evaluate_on_element("#chart .series-stored", "element.getBBox().height") > 100

    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        s3.put_object(Bucket=BUCKET, Key="master", Body=bytes(20_000_000))
        wait_for_graph()
        labels = page.get_texts("#chart .time-tick")
        first, last = (int(it[:2]) * 60 + int(it[3:]) for it in (labels[0], labels[-1]))
        assert 50 <= (last - first) % 1440 <= 60

        for _ in range(10):
            s3.get_object(Bucket=BUCKET, Key="master")["Body"].read()
        page.wait_for_text("#chart .read-tick", "0 MB/s")
        wait_for_graph()
        for event_type in ("touchStart", "touchEnd"):
            box = page.get_box("#chart")
            points = [{"x": box["x"] + 100, "y": box["y"] + 50}] * (event_type == "touchStart")
            event = {"type": event_type, "touchPoints": points}
            page.browser.execute_cdp_cmd("Input.dispatchTouchEvent", event)
        page.wait_for_text("#chart .readout", " in", " out")

        page.browser.refresh()
        wait_for_graph()
        with serve_dashboard(page.cluster) as (url, _):
            page.browser.get(url)
            wait_for_graph()
            os.kill(page.cluster.description["nodes"][0]["pid"], signal.SIGKILL)
            page.browser.refresh()
            wait_for_graph()


def test_totals_follow_an_expansion():
    with open_dashboard() as page:
        wait_until(lambda: page.get_texts("#permits") == ["0 / 96"])
        wait_until(lambda: len(page.browser.execute_script(LIST_SAMPLES)) >= 3)
        partial_bands = count_partial_bands(page)
        options = ["--hosts=node{3..5}", "--disks=disk{0..3}", f"--base-port={find_base_port(6)}"]
        page.run_barrow("cluster", "expand", *options)
        wait_until(lambda: page.get_texts("#permits") == ["0 / 192"])
        wait_until(lambda: page.get_texts(".problem") == [])
        wait_until(lambda: page.browser.execute_script(LIST_SAMPLES)[-1][1]["node_count"] == 6)
        page.browser.refresh()
        page.wait_for_text("#chart .rate-tick", "B/s")
        assert count_partial_bands(page) <= partial_bands + 1


def test_sums_that_lack_a_node_are_marked():
    def count_samples(is_partial):
        report = page.browser.execute_script('return (await fetch("traffic.json")).json()')
        return sum((it["node_count"] < 3) == is_partial for _, it in report["samples"])

    with open_dashboard() as page:
        wait_until(lambda: count_samples(is_partial=False) >= 3)
        node = page.cluster.description["nodes"][2]
        os.kill(node["pid"], signal.SIGKILL)
        page.wait_for_text("#ingest", "≥")
        # Unlike the first dashboard, this one has no samples from before the node's restart.
        with run_process(node["command"]), serve_dashboard(page.cluster) as (url, _):
            page.browser.get(url)
            wait_until(lambda: page.get_texts("#ingest") == ["0 B/s"])
            page.wait_for_text("#chart .series-partial")
            assert count_samples(is_partial=True) >= 3
            assert count_partial_bands(page) >= 3


def test_long_keys_and_narrow_windows_keep_the_layout():
    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        s3.put_object(Bucket=BUCKET, Key=LONG_KEY, Body=bytes(100_000))
        start_upload(s3, LONG_KEY, 100_000)
        os.kill(page.cluster.description["nodes"][2]["pid"], signal.SIGKILL)
        page.set_fault("node0/disk0", "--capacity=1MB")
        for selector in ("#uploads .key", "#risks .key"):
            page.wait_for_text(selector, LONG_KEY)
        page.wait_for_text(".problem code", "node0/disk0")
        page.click_element("[data-disk='node0/disk0']")

        for width in (1440, 1200, 800, 390):
            metrics = {"width": width, "height": 844, "deviceScaleFactor": 1, "mobile": False}
            page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
            wait_until(lambda: page.browser.execute_script(FIND_OVERFLOWS) == [])
            box = page.get_box("#uploads .key")
            assert box["height"] < 50 and box["width"] > 150
            assert page.get_box("#uploads .key-end")["width"] > 70
        page.click_element("#uploads .key")
        assert page.get_box("#uploads .key")["height"] > 300
        assert page.browser.execute_script(FIND_OVERFLOWS) == []


def test_key_is_shown_whole_or_with_an_ellipsis():
    key = "EP04_MASTER_UHD.MOV"
    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        s3.put_object(Bucket=BUCKET, Key=key, Body=bytes(100_000))
        start_upload(s3, key, 100_000)
        s3.put_object(Bucket=BUCKET, Key=LONG_KEY, Body=bytes(100_000))
        os.kill(page.cluster.description["nodes"][2]["pid"], signal.SIGKILL)
        long_row = f".risk[data-key$={LONG_KEY}]"
        for width in (1280, 390):
            metrics = {"width": width, "height": 720, "deviceScaleFactor": 1, "mobile": False}
            page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
            for selector in ("#uploads .key", ".risk[data-key$=MOV] .key"):
                assert page.evaluate_on_element(selector, READ_VISIBLE_TEXT) == f"masters/{key}"
            text = page.evaluate_on_element(f"{long_row} .key", READ_VISIBLE_TEXT)
            assert text.startswith("masters/W") and "W…W" in text
        page.click_element(long_row)
        text = page.evaluate_on_element(f"{long_row} .key", READ_VISIBLE_TEXT)
        assert text == f"masters/{LONG_KEY}"
