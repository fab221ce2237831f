"""A webhook has TLS 1.2 with an ECDSA P-384 certificate, or accepts only the group P-384. Python's default client connects to both.

Barrow must deliver its test event to both. With --control the curve is P-256.
Figure: the number of webhooks that Barrow cannot use.
"""

import http.client
import ssl
import subprocess
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from botocore.exceptions import ClientError
from harness import BUCKET, finish_case, start_thread
from sites import IS_CONTROL, Site

CURVE = "prime256v1" if IS_CONTROL else "secp384r1"


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.send_response_only(204)
        self.end_headers()


def create_certificate(path, curve, *options):
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            f"ec_paramgen_curve:{curve}",
            "-nodes",
            "-days",
            "2",
            "-subj",
            f"/CN={path.name}",
            "-keyout",
            f"{path}.key",
            "-out",
            f"{path}.crt",
            *options,
        ],
        check=True,
        capture_output=True,
    )


with Site(0) as site:
    authority, failure_count = site.root / "authority", 0
    create_certificate(authority, "prime256v1")
    for port, name in ((9150, "certificate"), (9151, "group")):
        path, context = site.root / name, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        create_certificate(
            path,
            CURVE if name == "certificate" else "prime256v1",
            "-CA",
            f"{authority}.crt",
            "-CAkey",
            f"{authority}.key",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-addext",
            "basicConstraints=critical,CA:FALSE",
        )
        context.load_cert_chain(f"{path}.crt", f"{path}.key")
        if name == "certificate":
            context.maximum_version = ssl.TLSVersion.TLSv1_2
        else:
            context.set_ecdh_curve(CURVE)
        server = ThreadingHTTPServer(("127.0.0.1", port), WebhookHandler)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        start_thread(server.serve_forever)
        client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        client_context.load_verify_locations(f"{authority}.crt")
        connection = http.client.HTTPSConnection(
            "127.0.0.1", port, context=client_context, timeout=10
        )
        connection.request("POST", "/", b"{}")
        assert connection.getresponse().status == 204
        site.set_section(
            f"webhooks.{name}",
            f'url = "https://127.0.0.1:{port}/"\nbuckets = "{BUCKET}"\nca_certificate = "{authority}.crt"',
        )
        try:
            site.s3.put_bucket_notification_configuration(
                Bucket=BUCKET,
                NotificationConfiguration={
                    "QueueConfigurations": [
                        {
                            "QueueArn": f"arn:barrow:sqs::{name}:webhook",
                            "Events": ["s3:ObjectCreated:*"],
                        }
                    ]
                },
            )
        except ClientError as error:
            failure_count += 1
            print(f"{name} {CURVE}: {error.response['Error']['Message']}")
finish_case("unusable_webhook_count", failure_count, failure_count == 0)
