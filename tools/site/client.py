#!/usr/bin/env python3
"""Run one client host's load balancer and its share of the load."""

import argparse
import contextlib
import datetime
import subprocess
import sys
import time
from collections.abc import Callable, Iterator

from experiments import (
    BUCKET,
    EXPERIMENTS,
    READER_LEAD_S,
    SET_SIZE,
    SITE_DISK_COUNT,
    SITE_READER_COUNT,
    UPLOAD_KEY,
    Site,
    create_parser,
    sleep_until,
)

ENDPOINT = "https://localhost:9000"
# Range reads as a fraction of the ingest roofline.
READ_FRACTION = 0.02
# Lets the storage hosts lift the caps.
VERIFICATION_DELAY_S = 3
LOCK_CONFIGURATION = (
    "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>"
    "<DefaultRetention><Mode>COMPLIANCE</Mode><Days>30</Days></DefaultRetention>"
    "</Rule></ObjectLockConfiguration>"
)


def wait_until(description: str, deadline: float, condition: Callable[[], bool]) -> None:
    while not condition():
        if time.time() > deadline:
            sys.exit(f"--start has passed before {description}")
        time.sleep(0.5)


def send_bucket_request(site: Site, query: str, *curl_options: str) -> bool:
    secret = (site.config_path.parent / "secrets/admin.key").read_text().strip()
    command = ["curl", "--silent", "--fail", "--noproxy", "*"]
    command += ["--cacert", str(site.ca_path)] if site.ca_path else []
    command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{site.admin_key_id}:{secret}"]
    command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *curl_options]
    url = site.format_url(site.nodes[0], BUCKET + query)
    return subprocess.run([*command, url], check=False, stdout=subprocess.DEVNULL).returncode == 0


def prepare_bucket(site: Site, options: argparse.Namespace) -> None:
    """Host 0 formats the cluster and creates the bucket, and the others wait for it."""

    def require_request(query: str, *curl_options: str) -> None:
        description = f"/{BUCKET}{query} succeeded"
        wait_until(
            description, options.start, lambda: send_bucket_request(site, query, *curl_options)
        )

    if options.index == 0:
        wait_until(
            "all nodes were formatted",
            options.start,
            lambda: site.run_command("cluster", "format").returncode == 0,
        )
        require_request("", "-XPUT", "--header", "x-amz-bucket-object-lock-enabled: true")
        require_request("?object-lock=", "-XPUT", "--data-binary", LOCK_CONFIGURATION)
    require_request("", "--head")


@contextlib.contextmanager
def run_load_balancer(site: Site, options: argparse.Namespace) -> Iterator[None]:
    arguments = [f"--instance={options.index}", f"--ca-certificate={site.ca_path}", "--no-dns"]
    arguments.append("--unprivileged")
    path = options.output_directory / "haproxy.cfg"
    path.write_bytes(subprocess.check_output(site.build_command("cluster", "haproxy", *arguments)))
    # In master-worker mode, SIGUSR2 makes it read the file again.
    pid_path = options.output_directory / "haproxy.pid"
    with subprocess.Popen(["haproxy", "-W", "-f", path, "-p", pid_path]) as process:
        try:
            yield
        finally:
            process.terminate()


def format_time(unix_time: int) -> str:
    return f"{datetime.datetime.fromtimestamp(unix_time, datetime.UTC):%Y-%m-%dT%H:%M:%SZ}"


def list_load_options(site: Site, options: argparse.Namespace) -> list[str]:
    experiment = EXPERIMENTS[options.experiment]
    share = site.disk_count / SITE_DISK_COUNT / options.hosts
    values = {
        "bucket": BUCKET,
        "upload-key": UPLOAD_KEY,
        "endpoints": None if options.direct else ENDPOINT,
        "payload": "unsigned-trailer",
        "start-at": format_time(options.start),
        "verify-at": format_time(options.start + experiment.release_second + VERIFICATION_DELAY_S),
        "duration": experiment.duration_seconds and f"{experiment.duration_seconds}s",
        "clients": round(site.disk_count / SET_SIZE * experiment.clients_per_set / options.hosts),
        "part-size": experiment.part_size,
        "parts": experiment.parts_per_master,
        "link-speeds": ",".join(map(str, experiment.list_link_speeds())) or None,
        "output": options.output_directory / f"client{options.index}.json",
    }
    if experiment.has_readers:
        read_bytes_per_s = READ_FRACTION * experiment.compute_roofline(SITE_DISK_COUNT)
        interval_s = SITE_READER_COUNT * experiment.part_size / read_bytes_per_s
        values["readers"] = round(share * SITE_READER_COUNT)
        values["read-objects"] = 4
        values["range-size"] = experiment.part_size
        values["read-interval"] = f"{interval_s * 1000:.0f}ms"
    overrides = {option.partition("=")[0] for option in options.bench_options}
    return [
        f"--{name}={value}"
        for name, value in values.items()
        if value is not None and f"--{name}" not in overrides
    ]


def main() -> None:
    parser = create_parser(__doc__)
    parser.epilog = "Other options go to `barrow bench`."
    parser.add_argument("--hosts", type=int, required=True, help="count of client hosts")
    parser.add_argument("--index", type=int, required=True, help="this host's index among them")
    parser.add_argument("--direct", action="store_true", help="use no load balancer")
    options, bench_options = parser.parse_known_args()
    options.bench_options = bench_options
    options.output_directory.mkdir(parents=True, exist_ok=True)
    prepare_bucket(Site(options.config, options.server_binary or options.binary), options)
    site = Site(options.config, options.binary)
    with contextlib.nullcontext() if options.direct else run_load_balancer(site, options):
        sleep_until(options.start - READER_LEAD_S)
        arguments = ["--keep", *list_load_options(site, options), *options.bench_options]
        sys.exit(subprocess.run(site.build_command("bench", *arguments), check=False).returncode)


if __name__ == "__main__":
    main()
