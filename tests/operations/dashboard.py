"""Opens `barrow admin dashboard` in headless Chromium."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from chromium import start_browser
from cluster import Cluster, run_cluster, wait_until
from programs import build_command, run_process
from selenium import webdriver

BUCKET = "masters"
CLICK_CENTER = """(() => {
    element.scrollIntoView({ block: "center" });
    const { x, y, width, height } = element.getBoundingClientRect();
    const target = document.elementFromPoint(x + width / 2, y + height / 2);
    const isVisible = element.contains(target);
    element.focus();
    target.click();
    return isVisible;
})()"""


@dataclass(frozen=True)
class Dashboard:
    cluster: Cluster
    browser: webdriver.Chrome
    url: str
    pid: int

    def get_texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map((it) => it.textContent)"
        return list(self.browser.execute_script(script, selector))

    def wait_for_text(self, selector: str, *fragments: str) -> None:
        """Waits until one element contains all of `fragments`."""

        def has_match() -> bool:
            return any(all(it in text for it in fragments) for text in self.get_texts(selector))

        try:
            wait_until(has_match)
        except AssertionError as error:
            error.add_note(f"expected {fragments} in {selector}: {self.get_texts(selector)[:20]}")
            raise

    def evaluate_on_element(self, selector: str, expression: str) -> Any:
        """Waits for an element, and returns the JavaScript `expression`, which calls it `element`.

        One script finds and reads the element, because the page may replace it between two scripts.
        """
        script = f"""
            const element = document.querySelector(arguments[0]);
            return element && [{expression}];
        """
        results: list[Any] = []

        def has_result() -> bool:
            results.extend(self.browser.execute_script(script, selector) or [])
            return bool(results)

        wait_until(has_result)
        return results[0]

    def get_attribute(self, selector: str, name: str) -> str:
        value = self.evaluate_on_element(selector, f"element.getAttribute('{name}')")
        assert value is not None, f"{selector} has no attribute {name}"
        return str(value)

    def get_box(self, selector: str) -> dict[str, float]:
        return dict(self.evaluate_on_element(selector, "element.getBoundingClientRect().toJSON()"))

    def find_static_element(self, element_id: str) -> Any:
        """Returns an element of `index.html`, which the page never replaces."""
        return self.browser.find_element("id", element_id)

    def click_element(self, selector: str) -> None:
        """Clicks on the element's center. A report can move it, so one script locates and clicks."""
        assert self.evaluate_on_element(selector, CLICK_CENTER), f"{selector} is covered"

    def get_disk_condition(self, disk_id: str) -> str:
        return self.get_attribute(f"[data-disk='{disk_id}']", "data-condition")

    def run_barrow(self, *arguments: str) -> str:
        """Returns the command's output. Only the reports may exit with an error."""
        command = build_command(self.cluster, *arguments)
        is_report = arguments[0] == "admin"
        return subprocess.run(
            command, stdout=subprocess.PIPE, text=True, check=not is_report
        ).stdout

    def set_fault(self, disk_id: str, option: str) -> None:
        self.run_barrow("fault", "set", f"--disk={disk_id}", option)

    def fetch_status(self) -> Any:
        return json.loads(self.run_barrow("admin", "status", "--json"))


@contextmanager
def serve_dashboard(cluster: Cluster) -> Iterator[tuple[str, int]]:
    """Yields the URL and the process id."""
    command = build_command(cluster, "admin", "dashboard", "--port=0")
    with run_process(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield process.stdout.readline().split()[-1], process.pid


@contextmanager
def open_dashboard(scheme: str = "http", *settings: str, **options: Any) -> Iterator[Dashboard]:
    """Yields the page of a new, healthy cluster that has `BUCKET`."""
    with (
        run_cluster(scheme, *settings, **options) as cluster,
        serve_dashboard(cluster) as (url, pid),
        start_browser() as browser,
    ):
        cluster.create_client().create_bucket(Bucket=BUCKET)
        browser.get(url)
        dashboard = Dashboard(cluster, browser, url, pid)
        dashboard.wait_for_text("#health", "healthy")
        yield dashboard
        assert [it for it in browser.get_log("browser") if it["source"] != "network"] == []


@contextmanager
def pause_process(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def start_upload(s3: Any, key: str, part_size: int) -> dict[str, str]:
    """Uploads the first part, and returns the arguments that name the upload."""
    upload = {"Bucket": BUCKET, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    s3.upload_part(**upload, PartNumber=1, Body=bytes(part_size))
    return upload
