"""A notification filter that is written as Amazon S3 requires, with `+` for a space and percent escapes, selects no event.

With --control, the filters and keys have no character that needs encoding.
"""

import sys
import time
from urllib.parse import quote_plus, unquote_plus

from harness import BUCKET, Cluster, finish_case, wait_until
from stock_clients import WebhookReceiver, create_boto3_client

BASE_PORT, WEBHOOK_PORT = 20000, 20100
FILTERS = [
    ("prefix", "reel 1/"),
    ("prefix", "take=2/"),
    ("prefix", "café/"),
    ("suffix", " final cut.mov"),
]
if "--control" in sys.argv:
    FILTERS = [
        ("prefix", "reel1/"),
        ("prefix", "take2/"),
        ("prefix", "cafe/"),
        ("suffix", "_final_cut.mov"),
    ]

receiver = WebhookReceiver(WEBHOOK_PORT)
settings = [
    f"webhooks.pipeline.url=http://127.0.0.1:{WEBHOOK_PORT}/",
    f"webhooks.pipeline.buckets={BUCKET}",
]
with Cluster(sys.argv[1], BASE_PORT, node_count=3, disks_per_node=4, settings=settings) as cluster:
    client = create_boto3_client(cluster)
    rules = [
        {
            "QueueArn": "arn:barrow:sqs::pipeline:webhook",
            "Events": ["s3:ObjectCreated:*"],
            "Filter": {
                "Key": {"FilterRules": [{"Name": name, "Value": quote_plus(text, safe="/")}]}
            },
        }
        for name, text in FILTERS + [("prefix", "last/")]
    ]
    client.put_bucket_notification_configuration(
        Bucket=BUCKET, NotificationConfiguration={"QueueConfigurations": rules}
    )
    keys = [f"{text}film.mxf" if name == "prefix" else f"film{text}" for name, text in FILTERS]
    for key in keys + ["last/marker"]:
        client.put_object(Bucket=BUCKET, Key=key, Body=b"master")
    wait_until(
        lambda: any(record["s3"]["object"]["key"] == "last/marker" for record in receiver.records),
        30,
        "the marker's event",
    )
    time.sleep(3)
    missing_keys = set(keys) - {
        unquote_plus(record["s3"]["object"]["key"]) for record in receiver.records
    }
    print(f"missing_keys={sorted(missing_keys)} status_exit_code={cluster.get_status_code()}")
finish_case(f"missing_events_of_{len(keys)}", len(missing_keys), not missing_keys)
