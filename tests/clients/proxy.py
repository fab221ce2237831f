"""A TCP proxy between a client and a node, which can replace `User-Agent` and lose responses."""

import re
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from socketserver import BaseRequestHandler, ThreadingTCPServer
from urllib.parse import urlsplit

from cluster import Cluster

USER_AGENT_LINE = re.compile(rb"(?im)^user-agent:.*\r\n")
BUFFER_SIZE = 1 << 16


class Proxy(ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, cluster: Cluster, user_agent_line: bytes | None) -> None:
        """With `user_agent_line=None` the client's header is kept, and with `b""` it is removed."""
        super().__init__(("127.0.0.1", 0), ProxyConnection)
        self.node_url = urlsplit(cluster.endpoint)
        self.cluster = replace(cluster, endpoint=f"http://127.0.0.1:{self.server_address[1]}")
        self.user_agent_line = user_agent_line
        self.before_lost_response: Callable[[], None] | None = None
        """If set, it runs once the next PUT or DELETE is answered, and that response is lost."""
        self.before_reply_chunk: Callable[[int], bool] = lambda offset: True
        """Gets the bytes that a connection has returned so far. `False` closes the connection."""


class ProxyConnection(BaseRequestHandler):
    server: Proxy
    is_write = False

    def handle(self) -> None:
        node_address = (self.server.node_url.hostname, self.server.node_url.port or 80)
        with socket.create_connection(node_address) as node, suppress(OSError):
            threading.Thread(target=self.forward_requests, args=[node], daemon=True).start()
            offset = 0
            while (data := node.recv(BUFFER_SIZE)) and self.server.before_reply_chunk(offset):
                offset += len(data)
                is_final = not data.startswith(b"HTTP/1.1 100") or data.count(b"HTTP/1.1 ") > 1
                if self.is_write and is_final and (callback := self.server.before_lost_response):
                    self.server.before_lost_response = None
                    callback()
                    return
                self.request.sendall(data)

    def forward_requests(self, node: socket.socket) -> None:
        """Expects the head of each request in one segment, which holds on the loopback device."""
        with suppress(OSError):
            while data := self.request.recv(BUFFER_SIZE):
                self.is_write |= data.startswith((b"PUT /", b"DELETE /"))
                if self.server.user_agent_line is not None:
                    data = USER_AGENT_LINE.sub(self.server.user_agent_line, data)
                node.sendall(data)
            node.shutdown(socket.SHUT_WR)


@contextmanager
def run_proxy(cluster: Cluster, user_agent_line: bytes | None) -> Iterator[Proxy]:
    with Proxy(cluster, user_agent_line) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
