"""Objects are written and deleted while the webhook is down. The set loses 5 disks, and is reset and salvaged.

Every change must be announced by its event, or by `Barrow:EventsCollapsed`. With --control the old disks return instead of the reset.
Figure: the number of changed keys without any event.
"""

import json
import os
import re
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import BUCKET, MIB, finish_case, start_thread
from recovery_harness import IS_CONTROL, RecoveryCluster, print_step

WEBHOOK_PORT, KEY_COUNT = 21900, 10
announced_keys, state = set(), {"is_up": True}


class WebhookHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        document = json.loads(self.rfile.read(int(self.headers["content-length"])))
        if state["is_up"]:
            announced_keys.update(
                record["s3"]["object"]["key"] for record in document.get("Records", [])
            )
        self.send_response(200 if state["is_up"] else 503)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


start_thread(ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), WebhookHandler).serve_forever)
with RecoveryCluster(sys.argv[1]) as cluster:
    client = cluster.create_client()
    cluster.append_configuration(
        f'\n[webhooks.pipeline]\nurl = "http://127.0.0.1:{WEBHOOK_PORT}/"\nbuckets = ["{BUCKET}"]\n'
    )
    time.sleep(1)
    client.put_bucket_notification_configuration(
        Bucket=BUCKET,
        NotificationConfiguration={
            "QueueConfigurations": [
                {
                    "QueueArn": "arn:barrow:sqs::pipeline:webhook",
                    "Events": ["s3:ObjectCreated:*", "s3:ObjectRemoved:*"],
                }
            ]
        },
    )
    state["is_up"] = False
    keys = {f"master{index}" for index in range(KEY_COUNT)}
    for key in keys:
        client.put_object(Bucket=BUCKET, Key=key, Body=os.urandom(MIB))
    disk_ids = cluster.list_members()[:5]
    old_paths = cluster.lose_disks(*disk_ids)
    if IS_CONTROL:
        nodes = [int(re.match(r"node(\d+)", disk_id)[1]) for disk_id in disk_ids]
        cluster.stop_nodes(*nodes)
        cluster.replace_disks(*disk_ids)
        for disk_id, path in zip(disk_ids, old_paths):
            os.rename(path, cluster.get_disk_path(disk_id))
        cluster.start_nodes(*nodes)
    else:
        assert cluster.reset_sets(0).returncode == 0
        assert cluster.run_admin("salvage", *old_paths, "--yes", is_quiet=True).returncode == 0
    cluster.wait_until_healthy()
    state["is_up"] = True
    client.put_object(Bucket=BUCKET, Key="later", Body=b"later")
    deadline = time.monotonic() + 45
    while not keys <= announced_keys and time.monotonic() < deadline:
        time.sleep(1)
    assert "later" in announced_keys, (
        "the webhook got no event for a key that was written after the recovery"
    )
    print_step(
        f"status exits with {cluster.get_status_code()}; announced keys: {sorted(announced_keys)}"
    )
finish_case("unannounced_key_count", len(keys - announced_keys), keys <= announced_keys)
