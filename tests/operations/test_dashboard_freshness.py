"""The dashboard never presents old data as current."""

import subprocess
import time

from cluster import wait_until
from dashboard import BUCKET, open_dashboard, pause_process
from programs import build_command, run_process

MAX_AGE_SECONDS = 10
# Records when the page last rendered "healthy". It renders several times per second.
WATCH_HEADER = """
    const health = document.getElementById("health");
    new MutationObserver(() => {
        if (`${health.textContent} ${document.title}`.includes("healthy")) {
            window.lastHealthyTime = Date.now() / 1000;
        }
    }).observe(health, { attributes: true });
"""


def start_header_watch(page):
    page.browser.execute_script(WATCH_HEADER)
    wait_until(lambda: page.browser.execute_script("return window.lastHealthyTime"))


def check_header_expired(page, paused_at):
    last_healthy_time = page.browser.execute_script("return window.lastHealthyTime")
    # The observer reads the clock shortly after the page has.
    assert last_healthy_time < paused_at + MAX_AGE_SECONDS + 1


def test_everything_is_stale_while_the_dashboard_process_is_frozen():
    with open_dashboard() as page:
        start_header_watch(page)
        with pause_process(page.pid):
            paused_at = time.time()
            page.wait_for_text("#health", "stale")
            wait_until(lambda: page.get_texts("section:not([data-stale])") == [])
            assert page.browser.title == "Barrow: stale"
            page.wait_for_text("#age", "was healthy")
            check_header_expired(page, paused_at)
        page.wait_for_text("#health", "healthy")
        wait_until(lambda: page.get_texts("[data-stale]") == [])


def test_title_of_a_hidden_tab_becomes_stale_and_recovers():
    def list_titles():
        targets = page.browser.execute_cdp_cmd("Target.getTargets", {})["targetInfos"]
        return [target["title"] for target in targets]

    with open_dashboard() as page:
        page.browser.switch_to.new_window("tab")
        with pause_process(page.pid):
            wait_until(lambda: "Barrow: stale" in list_titles())
        wait_until(lambda: "Barrow: healthy" in list_titles())


def test_report_moves_to_another_node_when_its_node_is_paused():
    with open_dashboard() as page:
        s3 = page.cluster.create_client()
        s3.put_object(Bucket=BUCKET, Key="master", Body=bytes(100_000))
        start_header_watch(page)
        # Each report then takes 2 s, so one is always running on the first node.
        page.set_fault("node2/disk0", "--latency=2s")
        call_count = page.cluster.sum_metric("barrow_rpc_calls_total")
        command = build_command(page.cluster, "admin", "status")
        with run_process(command, stdout=subprocess.PIPE) as status:
            wait_until(lambda: page.cluster.sum_metric("barrow_rpc_calls_total") > call_count + 50)
            with pause_process(page.cluster.description["nodes"][0]["pid"]):
                paused_at = time.time()
                page.wait_for_text("#health", "at risk")
                page.wait_for_text(".problem", "node0", "down")
                page.wait_for_text("#risks .risk", "masters/master")
                wait_until(lambda: page.browser.title.startswith("Barrow: at risk"))
                check_header_expired(page, paused_at)
                assert status.communicate()[0].startswith("Health")
