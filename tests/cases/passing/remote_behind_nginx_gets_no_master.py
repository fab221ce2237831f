"""Nothing of 1 MiB or more is replicated to a Barrow behind nginx, although the rule is accepted and small objects are copied.

Replication signs the header `Expect`, which nginx answers itself and does not forward. nginx ends TLS, and buffers no body,
as docs/replication.md requires. boto3 uploads the same files through it.
With --control, nginx forwards that header, and a relay drops the remote's `100 Continue`, on which nginx 1.22 hangs.
Needs `openssl`, and `nginx` on PATH or in BARROW_SDK_DIRECTORY.
"""

import contextlib
import io
import os
import shutil
import socket
import subprocess
import time

import boto3
from harness import BUCKET, MIB, Relay, finish_case, wait_until
from sdk_clients import SDK_DIRECTORY
from sites import IS_CONTROL, Site, build_rule

PROXY_PORT, RELAY_PORT = 9500, 9501


class InterimDroppingRelay(Relay):
    def copy_bytes(self, source, destination, gate, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                destination.sendall(
                    data.removeprefix(b"HTTP/1.1 100 Continue\r\n\r\n") if is_reply else data
                )
            destination.shutdown(socket.SHUT_WR)


def create_certificate(directory):
    options = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "2"]
    for arguments in (
        ["-subj", "/CN=authority", "-keyout", "ca.key", "-out", "ca.crt"],
        [
            "-subj",
            "/CN=proxy",
            "-keyout",
            "proxy.key",
            "-out",
            "proxy.crt",
            "-CA",
            "ca.crt",
            "-CAkey",
            "ca.key",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-addext",
            "basicConstraints=CA:FALSE",
        ],
    ):
        subprocess.run(options + arguments, cwd=directory, check=True, capture_output=True)


def start_proxy(directory, target_port):
    temporary_paths = "".join(
        f"{name}_temp_path {directory}/{name};"
        for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (
        directory / "nginx.conf"
    ).write_text(f"""daemon off; master_process off; pid {directory}/nginx.pid; events {{}}
        http {{ access_log off; {temporary_paths} server {{
            listen 127.0.0.1:{PROXY_PORT} ssl; ssl_certificate {directory}/proxy.crt; ssl_certificate_key {directory}/proxy.key;
            client_max_body_size 0; ignore_invalid_headers off; proxy_buffering off; proxy_request_buffering off;
            location / {{ proxy_pass http://127.0.0.1:{target_port}; proxy_http_version 1.1; proxy_set_header Host $http_host;
                          proxy_set_header Connection ""; {"proxy_set_header Expect $http_expect;" * IS_CONTROL} }} }} }}""")
    program = shutil.which("nginx") or SDK_DIRECTORY / "nginx/usr/sbin/nginx"
    return subprocess.Popen(
        [program, "-e", directory / "nginx.log", "-c", directory / "nginx.conf"]
    )


def is_listening():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", PROXY_PORT)) == 0


with Site(0) as first, Site(1) as second:
    for site in (first, second):
        site.enable_versioning()
    create_certificate(second.directory)
    relay = InterimDroppingRelay(RELAY_PORT, second.base_port)
    proxy = start_proxy(second.directory, RELAY_PORT if IS_CONTROL else second.base_port)
    try:
        wait_until(is_listening, 10, "nginx")
        first.configure_remote("dr", PROXY_PORT, second.access_key, second.secret_key)
        section = first.sections["remotes.dr"].split("]\n", 1)[1].replace("http://", "https://")
        first.set_section("remotes.dr", f'{section}ca_certificate = "{second.directory}/ca.crt"')
        first.put_rules(build_rule("dr"))
        sizes = {"below_1_mib": MIB - 1, "1_mib": MIB, "master": 20 * MIB}
        proxied_client = boto3.client(
            "s3",
            endpoint_url=f"https://127.0.0.1:{PROXY_PORT}",
            verify=f"{second.directory}/ca.crt",
            region_name="us-east-1",
            aws_access_key_id=second.access_key,
            aws_secret_access_key=second.secret_key,
        )
        for key, size in sizes.items():
            proxied_client.upload_fileobj(io.BytesIO(os.urandom(size)), BUCKET, f"boto3/{key}")
            first.s3.upload_fileobj(io.BytesIO(os.urandom(size)), BUCKET, key)
        time.sleep(30)
        statuses = {key: first.head_version(key)["ReplicationStatus"] for key in sizes}
        print(
            statuses,
            *(line for line in first.run_admin("status").stdout.splitlines() if "failing" in line),
            sep="\n",
        )
    finally:
        proxy.kill()
        proxy.wait()
pending_count = sum(status != "COMPLETED" for status in statuses.values())
finish_case("pending_objects", pending_count, pending_count == 0)
