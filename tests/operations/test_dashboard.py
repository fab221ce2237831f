"""`barrow admin dashboard` in headless Chromium."""

import os
import shutil
import signal
import subprocess
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest
from cluster import run_cluster, wait_until
from programs import build_command, run_process
from selenium import webdriver

MARKUP_KEY = "reel  <img src=x> & 映画.mov"
BROWSER_FLAGS = """
    --headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --window-size=1440,1000
"""


@pytest.fixture
def cluster():
    with run_cluster("https") as cluster:
        yield cluster


@pytest.fixture
def dashboard_url(cluster):
    command = build_command(cluster, "admin", "dashboard", "--port=0")
    with run_process(command, stdout=subprocess.PIPE) as process:
        yield process.stdout.readline().split()[-1]


@pytest.fixture
def browser(dashboard_url):
    options = webdriver.ChromeOptions()
    for flag in BROWSER_FLAGS.split():
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    service = webdriver.ChromeService(shutil.which("chromedriver") or "chromedriver")
    with webdriver.Chrome(options, service) as browser:
        browser.get(dashboard_url)
        yield browser


def get_texts(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.innerText)"
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, expected):
    wait_until(lambda: expected in get_texts(browser, selector))


def test_page_follows_an_upload_and_the_loss_of_nodes(cluster, browser):
    wait_for_text(browser, "#health", "healthy")
    assert len(get_texts(browser, "#grid [data-condition=healthy]")) == 12
    assert get_texts(browser, "#permits") == ["0 / 96"]
    browser.find_element("css selector", "[aria-label^='node1/disk2']").click()
    assert get_texts(browser, "#disk-details")[0].startswith("node1/disk2: healthy · set 0")

    s3 = cluster.create_client()
    s3.create_bucket(Bucket="masters")
    target = {"Bucket": "masters", "Key": MARKUP_KEY}
    upload_id = s3.create_multipart_upload(**target)["UploadId"]
    s3.upload_part(**target, UploadId=upload_id, PartNumber=1, Body=bytes(2_000_000))
    for expected in (f"masters/{MARKUP_KEY}", "2.0 MB", "12 of 12"):
        wait_for_text(browser, "#uploads td", expected)

    def upload_and_check_rate():
        s3.put_object(**target, Body=bytes(2_000_000))
        return get_texts(browser, "#ingest")[0].endswith(("kB/s", "MB/s"))

    wait_until(upload_and_check_rate)

    first_node, *other_nodes = cluster.description["nodes"]
    os.kill(first_node["pid"], signal.SIGKILL)
    wait_for_text(browser, "#health", "at risk")
    wait_for_text(browser, "#risks td", f"masters/{MARKUP_KEY}")
    assert len(get_texts(browser, "#grid [data-condition=down]")) == 4
    # A script error or a request for an outside asset would be in the log.
    assert browser.get_log("browser") == []

    for node in other_nodes:
        os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: "no node accepts" in get_texts(browser, "#status-error")[0])
    assert get_texts(browser, "#health") == ["unknown"]


def test_request_for_another_host_is_refused(dashboard_url):
    with closing(HTTPConnection(urlsplit(dashboard_url).netloc)) as connection:
        connection.request("GET", "/status.json", headers={"Host": "site.example"})
        assert connection.getresponse().status == 403
