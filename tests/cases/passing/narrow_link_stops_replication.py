"""Over a link that gives each part under 128 KiB/s, the sites spend the link on parts that the remote cancels.

Two masters are copied through the generated HAProxy over a link of 40 Mbit/s, with default settings at both sites.
With --control, `transfers_per_node` is 8. Needs `haproxy`, `tc`, and a network namespace of its own, whose loopback it shapes.
"""

import os
import re
import subprocess
import time
from collections import Counter

from harness import BUCKET, MIB, compute_md5, finish_case, wait_until
from sites import IS_CONTROL, Site, build_rule

BALANCER_PORT, LINK_RATE, PART_SIZE, PART_COUNT, KEYS = (
    9500,
    5_000_000,
    5 * MIB,
    64,
    ["reel1", "reel2"],
)
TRANSFER_SECONDS = len(KEYS) * PART_COUNT * PART_SIZE / LINK_RATE


def run_checked(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def shape_link():
    assert run_checked("ip -o link").count(": lo:") == 1 and not run_checked("ip route").strip(), (
        "the script needs its own network namespace"
    )
    run_checked("ip link set lo mtu 9000")
    run_checked("tc qdisc add dev lo root handle 1: htb")
    run_checked(f"tc class add dev lo parent 1: classid 1:1 htb rate {8 * LINK_RATE}bit")
    run_checked("tc qdisc add dev lo parent 1:1 bfifo limit 2500000")
    run_checked(
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {BALANCER_PORT} 0xffff flowid 1:1"
    )


def count_stored_parts():
    uploads = second.s3.list_multipart_uploads(Bucket=BUCKET).get("Uploads", [])
    return sum(
        len(second.list_parts(0, it["Key"], it["UploadId"])[1]) for it in uploads
    ) + PART_COUNT * sum(bool(second.head_version(key)) for key in KEYS)


shape_link()
with Site(0) as first, Site(1) as second:
    for site in (first, second):
        site.enable_versioning()
    path = second.directory / "haproxy.cfg"
    path.write_text(
        second.run_command(
            "cluster",
            "haproxy",
            "--instance=0",
            f"--bind=127.0.0.1:{BALANCER_PORT}",
            "--unprivileged",
            "--no-dns",
        ).stdout
    )
    balancer = subprocess.Popen(
        ["haproxy", "-db", "-f", path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        wait_until(
            lambda: second.send_request(0, "HEAD", "", port=BALANCER_PORT).status == 200,
            30,
            "HAProxy",
        )
        first.configure_remote("dr", BALANCER_PORT, second.access_key, second.secret_key)
        if IS_CONTROL:
            first.set_section(
                "remotes.dr",
                first.sections["remotes.dr"].split("]\n", 1)[1] + "transfers_per_node = 8",
            )
        first.put_rules(build_rule("dr"))
        body, uploads = os.urandom(PART_SIZE), {key: first.create_upload(0, key) for key in KEYS}
        for key, upload_id in uploads.items():
            for number in range(1, PART_COUNT + 1):
                assert first.upload_part(number % 3, key, upload_id, number, body).status == 200
        for key, upload_id in uploads.items():
            assert (
                first.complete_upload(
                    0, key, upload_id, dict.fromkeys(range(1, PART_COUNT + 1), compute_md5(body))
                ).status
                == 200
            )
        start, pending_count = time.monotonic(), len(KEYS)
        while pending_count and time.monotonic() - start < 2 * TRANSFER_SECONDS:
            time.sleep(15)
            pending_count = sum(
                first.head_version(key)["ReplicationStatus"] != "COMPLETED" for key in KEYS
            )
            sent_bytes = int(
                re.search(r"Sent (\d+) bytes", run_checked("tc -s class show dev lo"))[1]
            )
            print(
                f"seconds={time.monotonic() - start:.0f} sent_mib={sent_bytes // MIB} stored_mib={count_stored_parts() * PART_SIZE // MIB}",
                flush=True,
            )
        logs = "".join((second.root / f"node{index}.log").read_text() for index in range(3))
        print(Counter(re.findall(r"RequestTimeout|SlowDown|IncompleteBody", logs)))
        print(
            *(line for line in first.run_admin("status").stdout.splitlines() if "failing" in line),
            sep="\n",
        )
    finally:
        balancer.kill()
        balancer.wait()
finish_case("pending_masters", pending_count, pending_count == 0)
