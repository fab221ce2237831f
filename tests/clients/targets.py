"""The other systems that a cluster calls in tests: a webhook receiver, a link and MinIO."""

import json
import os
import re
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from socketserver import BaseRequestHandler, BaseServer, ThreadingTCPServer
from tempfile import TemporaryDirectory
from typing import Any
from urllib.parse import urlsplit

from cluster import Cluster, find_base_port, wait_until

BUFFER_SIZE = 1 << 18


@contextmanager
def serve_in_thread(server: BaseServer) -> Iterator[Any]:
    with server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


class Receiver(ThreadingHTTPServer):
    """Keeps each request that it has acknowledged. It refuses the keys under `refused/`."""

    request_queue_size = 1024

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), ReceiverConnection)
        self.url = f"http://127.0.0.1:{self.server_address[1]}/events?token=a%2Fb"
        self.status = 200
        self.requests: list[tuple[str, Any, bytes]] = []
        """The path, headers and body of each."""
        self.failed_bodies: list[bytes] = []

    def list_records(self, bucket: str) -> list[dict[str, Any]]:
        records = [record for *_, body in self.requests for record in json.loads(body)["Records"]]
        return [record for record in records if record["s3"]["bucket"]["name"] == bucket]

    def wait_for_records(self, bucket: str, count: int) -> list[dict[str, Any]]:
        wait_until(lambda: len(self.list_records(bucket)) >= count)
        return self.list_records(bucket)


class ReceiverConnection(BaseHTTPRequestHandler):
    server: Receiver
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"]))
        status = 400 if b'"refused/' in body else self.server.status
        if status == 200:
            self.server.requests.append((self.path, self.headers, body))
        else:
            self.server.failed_bodies.append(body)
        self.send_response(status)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


class Link(ThreadingTCPServer):
    """Forwards connections to `endpoint`, and breaks them once they have sent `byte_limit`."""

    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, endpoint: str) -> None:
        super().__init__(("127.0.0.1", 0), LinkConnection)
        self.target_port = urlsplit(endpoint).port
        self.endpoint = f"http://127.0.0.1:{self.server_address[1]}"
        self.sent_bytes = 0
        self.head_request_count = 0
        self.byte_limit = float("inf")
        self.delay_patterns: dict[bytes, bool] = {}
        """The link breaks the connection of the next request that starts with each pattern, and keeps
        that request. If the value is true, the target gets its head, and only the body is kept."""
        self.delayed_requests: list[tuple[socket.socket, bytes]] = []
        self.refusal_count = 0
        """The link itself answers this many further requests with 404, like a proxy without a route."""
        self.callbacks: dict[bytes, Callable[[], object]] = {}
        """Each is called once, before the link forwards a request that starts with its key."""

    def connect_to_target(self) -> socket.socket:
        return socket.create_connection(("127.0.0.1", self.target_port))

    def deliver_delayed_requests(self) -> None:
        """Returns once the target has answered or closed each."""
        while self.delayed_requests:
            target, data = self.delayed_requests.pop()
            with target, suppress(OSError):
                target.sendall(data)
                target.recv(BUFFER_SIZE)


class LinkConnection(BaseRequestHandler):
    server: Link

    def handle(self) -> None:
        link = self.server
        with link.connect_to_target() as target, suppress(OSError):
            threading.Thread(target=self.forward_responses, args=[target], daemon=True).start()
            while (data := self.request.recv(BUFFER_SIZE)) and link.sent_bytes < link.byte_limit:
                if link.refusal_count > 0:
                    link.refusal_count -= 1
                    self.request.sendall(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n")
                    continue
                if self.delay_request(data):
                    break
                for pattern in [it for it in list(link.callbacks) if data.startswith(it)]:
                    link.callbacks.pop(pattern)()
                link.sent_bytes += len(data)
                link.head_request_count += data.startswith(b"HEAD /")
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def delay_request(self, data: bytes) -> bool:
        link = self.server
        pattern = next((it for it in list(link.delay_patterns) if data.startswith(it)), None)
        if pattern is None:
            return False
        head, separator, body = data.partition(b"\r\n\r\n")
        length = re.search(rb"content-length: (\d+)", head)
        while length and len(body) < int(length[1]):
            body += self.request.recv(BUFFER_SIZE)
        target = link.connect_to_target()
        if link.delay_patterns.pop(pattern):
            target.sendall(head + separator)
            link.delayed_requests.append((target, body))
        else:
            link.delayed_requests.append((target, head + separator + body))
        return True

    def forward_responses(self, target: socket.socket) -> None:
        with suppress(OSError):
            while data := target.recv(BUFFER_SIZE):
                self.request.sendall(data)
            self.request.shutdown(socket.SHUT_RDWR)


@contextmanager
def run_minio() -> Iterator[Cluster]:
    port = find_base_port(2)
    server = Cluster(f"http://127.0.0.1:{port}", "replicator", "short-secret", None, {})
    environment = {
        "PATH": os.environ["PATH"],
        "MINIO_ROOT_USER": server.access_key,
        "MINIO_ROOT_PASSWORD": server.secret_key,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
        "MINIO_CI_CD": "on",
    }

    def is_ready() -> bool:
        with suppress(OSError):
            return server.send_request("GET", "/minio/health/cluster")[0] == 200
        return False

    with TemporaryDirectory(prefix="barrow-minio-") as directory:
        command = ["minio", "server", "--quiet", f"--address=127.0.0.1:{port}", f"{directory}/data"]
        with subprocess.Popen(command, env={**environment, "HOME": directory}) as process:
            try:
                wait_until(is_ready)
                yield server
            finally:
                process.kill()
