"""Starts headless Chromium."""

import os
import shutil

from selenium import webdriver

BROWSER_FLAGS = """
    --headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --window-size=1440,1000
"""


def start_browser() -> webdriver.Chrome:
    options = webdriver.ChromeOptions()
    for flag in BROWSER_FLAGS.split():
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    service = webdriver.ChromeService(shutil.which("chromedriver") or "chromedriver")
    return webdriver.Chrome(options, service)
