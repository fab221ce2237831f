"""Configures the stock clients for a test cluster, and provides a webhook receiver."""

import http.server
import json
import os
import subprocess
import threading
from pathlib import Path

import boto3
from botocore.config import Config


def create_boto3_client(cluster, port=None, access_key=None, secret_key=None, **options):
    return boto3.client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{port or cluster.base_port}",
        region_name="us-east-1",
        aws_access_key_id=access_key or cluster.access_key,
        aws_secret_access_key=secret_key or cluster.secret_key,
        config=Config(**options),
    )


def create_environment(cluster, home_directory, port=None):
    """Returns an environment in which rclone has the remote `barrow:`, and mc has the alias `barrow`."""
    host = f"127.0.0.1:{port or cluster.base_port}"
    home_directory = Path(home_directory)
    home_directory.mkdir(parents=True, exist_ok=True)
    (home_directory / ".s3cfg").write_text(
        f"[default]\naccess_key={cluster.access_key}\nsecret_key={cluster.secret_key}\n"
        f"host_base={host}\nhost_bucket={host}\nuse_https=False\n"
    )
    inherited = {
        name: value
        for name, value in os.environ.items()
        if name in ("PATH", "TMPDIR", "PYTHONPATH", "PYTHONDONTWRITEBYTECODE")
    }
    return inherited | {
        "HOME": str(home_directory),
        "LANG": "C.UTF-8",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_REGION": "us-east-1",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": cluster.access_key,
        "AWS_SECRET_ACCESS_KEY": cluster.secret_key,
        "AWS_ENDPOINT_URL": f"http://{host}",
        "S3_ENDPOINT_URL": f"http://{host}",
        "AWS_ALLOW_HTTP": "true",
        "MC_HOST_barrow": f"http://{cluster.access_key}:{cluster.secret_key}@{host}",
        "RCLONE_CONFIG_BARROW_TYPE": "s3",
        "RCLONE_CONFIG_BARROW_PROVIDER": "Other",
        "RCLONE_CONFIG_BARROW_ENV_AUTH": "true",
        "RCLONE_CONFIG_BARROW_LIST_URL_ENCODE": "true",
        "RCLONE_CONFIG_BARROW_ENDPOINT": f"http://{host}",
    }


def run_client(environment, *arguments, timeout=200, **options):
    return subprocess.run(
        [str(argument) for argument in arguments],
        env=environment,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        **options,
    )


class WebhookReceiver:
    """Acknowledges every message, and appends its records to `records`."""

    def __init__(self, port):
        records = self.records = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                records.extend(
                    json.loads(self.rfile.read(int(self.headers["content-length"]))).get(
                        "Records", []
                    )
                )
                self.send_response(200)
                self.send_header("content-length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
