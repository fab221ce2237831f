"""The receiver always answers 500 for 100 keys, and answers 503 once for another key.

That key's event must be posted again after about 6 s. --control: the receiver answers 400 for the 100 keys.
"""

import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import BUCKET, finish_case, start_thread, wait_until
from sites import IS_CONTROL, Site

attempt_times = []


class Receiver(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body, status = self.rfile.read(int(self.headers["content-length"])), 200
        if b'"broken/' in body:
            status = 400 if IS_CONTROL else 500
        elif b'"film"' in body:
            attempt_times.append(time.monotonic())
            status = 503 if len(attempt_times) == 1 else 200
        self.send_response(status)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


ThreadingHTTPServer.request_queue_size = 256
start_thread(ThreadingHTTPServer(("127.0.0.1", 8800), Receiver).serve_forever)
with Site(0) as site:
    site.set_section("webhooks.pipeline", f'url = "http://127.0.0.1:8800/"\nbuckets = "{BUCKET}"')
    rule = {"QueueArn": "arn:barrow:sqs::pipeline:webhook", "Events": ["s3:ObjectCreated:*"]}
    site.s3.put_bucket_notification_configuration(
        Bucket=BUCKET, NotificationConfiguration={"QueueConfigurations": [rule]}
    )
    for index in range(100):
        site.put_version(f"broken/{index}", b"x")
    time.sleep(10)
    site.put_version("film", b"master")
    wait_until(lambda: len(attempt_times) > 1, 200, "the second attempt")
    delay = round(attempt_times[1] - attempt_times[0], 1)
finish_case("retry_delay_seconds", delay, delay < 15)
