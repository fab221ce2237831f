"""The backlog of a webhook on the dashboard and in the metrics."""

from dataclasses import replace

from cluster import wait_until
from dashboard import BUCKET, open_dashboard
from targets import Receiver, serve_in_thread


def test_backlog_shows_with_its_cause_until_it_is_delivered():
    with serve_in_thread(Receiver()) as receiver:
        settings = [f"webhooks.pipeline.url={receiver.url}", "webhooks.pipeline.buckets=*"]
        with open_dashboard("http", *settings) as page:
            cluster, s3 = page.cluster, page.cluster.create_client()
            nodes = [
                replace(cluster, endpoint=it["endpoint"]) for it in cluster.description["nodes"]
            ]
            rule = {
                "QueueArn": "arn:barrow:sqs::pipeline:webhook",
                "Events": ["s3:ObjectCreated:*"],
            }
            s3.put_bucket_notification_configuration(
                Bucket=BUCKET, NotificationConfiguration={"QueueConfigurations": [rule]}
            )
            assert not page.find_static_element("events-tile").is_displayed()

            receiver.status = 500
            for key in ["a", "b", "c"]:
                s3.put_object(Bucket=BUCKET, Key=key)
            page.wait_for_text("#events-tile", "3", "pipeline: oldest")
            page.wait_for_text(
                "#problems", "webhook pipeline", "s ago", "500 Internal Server Error"
            )
            wait_until(lambda: sum(node.sum_metric("barrow_events_backlog") for node in nodes) == 3)

            receiver.status = 200
            page.wait_for_text("#events-tile", "nothing is pending")
            page.wait_for_text("#health", "healthy")
            wait_until(lambda: sum(node.sum_metric("barrow_events_backlog") for node in nodes) == 0)
