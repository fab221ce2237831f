"""A relay with latency, and access to the nodes' metrics."""

import contextlib
import queue
import re
import socket
import time
import urllib.request

import harness
from harness import start_thread


class DelayRelay(harness.Relay):
    """Delays each reply by `reply_delay`, without limiting the bandwidth."""

    def copy_bytes(self, source, destination, gate, is_reply):
        chunks = queue.SimpleQueue()

        def send_chunks():
            with contextlib.suppress(OSError):
                while (entry := chunks.get())[1]:
                    time.sleep(max(0, entry[0] - time.monotonic()))
                    destination.sendall(entry[1])
                destination.shutdown(socket.SHUT_WR)

        join = start_thread(send_chunks)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                chunks.put((time.monotonic() + self.reply_delay * is_reply, data))
        chunks.put((0, b""))
        join()


def sum_metric(cluster, name):
    total = 0
    for index in cluster.processes:
        text = (
            urllib.request.urlopen(
                f"http://127.0.0.1:{cluster.base_port + index}/_barrow/metrics", timeout=10
            )
            .read()
            .decode()
        )
        total += sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))
    return int(total)


def set_reply_delay(cluster, seconds):
    for relay in cluster.relays.values():
        relay.reply_delay = seconds


harness.Relay = DelayRelay
