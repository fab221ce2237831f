"""An HTTP proxy in front of a remote, which can replace or edit its responses."""

import contextlib
import http.client
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import start_thread


class FaultyProxy:
    """`create_response(method, target)` returns (status, body) instead of forwarding, or None."""

    def __init__(self, port, target_port):
        self.port, self.dropped_headers, self.create_response = (
            port,
            set(),
            lambda method, target: None,
        )
        proxy = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def forward_request(self):
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                if replacement := proxy.create_response(self.command, self.path):
                    status, content = replacement
                    headers = [("content-length", len(content)), ("date", self.date_time_string())]
                else:
                    with contextlib.closing(
                        http.client.HTTPConnection("127.0.0.1", target_port, timeout=60)
                    ) as connection:
                        connection.request(
                            self.command,
                            self.path,
                            body or None,
                            {n: v for n, v in self.headers.items() if n.lower() != "expect"},
                        )
                        response = connection.getresponse()
                        status, content, headers = (
                            response.status,
                            response.read(),
                            response.getheaders(),
                        )
                    if response.getheader("transfer-encoding"):
                        headers = [it for it in headers if it[0].lower() != "transfer-encoding"] + [
                            ("content-length", len(content))
                        ]
                with contextlib.suppress(OSError):
                    self.send_response_only(status)
                    for name, value in headers:
                        if name.lower() not in proxy.dropped_headers:
                            self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(b"" if self.command == "HEAD" else content)

            do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = forward_request

        server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
        server.handle_error = lambda *_: None
        start_thread(server.serve_forever)


def add_proxied_remote(first, second):
    proxy = FaultyProxy(first.base_port + 150, second.base_port)
    first.configure_remote("dr", proxy.port, second.access_key, second.secret_key)
    return proxy


def read_resident_size(process):
    with open(f"/proc/{process.pid}/statm") as file:
        return int(file.read().split()[1]) * 4096
