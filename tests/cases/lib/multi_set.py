"""Additions to harness.py for clusters of several sets. Standard library only."""

import base64
import contextlib
import hashlib
import http.client
import itertools
import json
import os
import re
import socket
import struct
import threading
import time
from pathlib import Path

import harness
from harness import Cluster, Relay, compute_md5, describe_reply, find_xml_text, wait_until


class MultiSetCluster(Cluster):
    """By default 24 nodes with one disk each, so the two sets share no node."""

    def __init__(self, binary, base_port, node_count=24, **options):
        super().__init__(binary, base_port, node_count, **options)

    def start_cluster(self):
        super().start_cluster()
        self.set_nodes = [
            [int(re.search(r"\d+", disk)[0]) for disk in entry["disks"]]
            for entry in self.get_status()["sets"]
        ]

    def compute_home(self, name):
        """`name` is a bucket or bucket/key."""
        slot, set_count = (
            int.from_bytes(hashlib.sha256(name.encode()).digest()[:2], "big"),
            len(self.set_nodes),
        )
        return max(index for index in range(set_count) if index * 65536 // set_count <= slot)

    def generate_keys(self, home, prefix="master"):
        return (
            key
            for key in (f"{prefix}{n}" for n in itertools.count())
            if self.compute_home(f"{harness.BUCKET}/{key}") == home
        )

    def get_upload_set(self, key, upload_id):
        number = int(upload_id[:6], 16)
        return number - 1 if number else self.compute_home(f"{harness.BUCKET}/{key}")

    def create_upload_on_set(self, node, key, set_id):
        """Repeats Create and Abort until placement chooses `set_id`. Other open uploads vary the ranking."""
        other_uploads = []
        for index in range(200):
            upload_id = self.create_upload(node, key)
            if self.get_upload_set(key, upload_id) == set_id:
                break
            self.abort_upload(node, key, upload_id)
            other_uploads.append((f"other{index}", self.create_upload(node, f"other{index}")))
        else:
            raise RuntimeError(f"200 Creates did not choose set_id={set_id}")
        for other_key, other_id in other_uploads:
            self.abort_upload(node, other_key, other_id)
        return upload_id

    def abort_upload(self, node, key, upload_id):
        return self.send_request(node, "DELETE", key, {"uploadId": upload_id})

    def finish_upload(self, node, key, upload_id, body):
        reply = self.upload_part(node, key, upload_id, 1, body)
        return (
            self.complete_upload(node, key, upload_id, {1: compute_md5(body)})
            if reply.status == 200
            else reply
        )

    def store_master(self, node, key, set_id, body):
        reply = self.finish_upload(node, key, self.create_upload_on_set(node, key, set_id), body)
        assert reply.status == 200, describe_reply(reply)
        return reply

    def send_with_retries(self, node, method, key, query=None, body=b""):
        """Makes 3 attempts with the longest backoff of botocore's standard mode: 1 s and 2 s."""
        if query is None:
            query = {}
        for attempt in (1, 2, 3):
            reply = self.send_request(
                node, method, key, query, body, {"amz-sdk-request": f"attempt={attempt}; max=3"}
            )
            if 0 < reply.status < 500 or attempt == 3:
                return reply
            time.sleep(attempt)

    def put_setting(self, node, name, document):
        digest = base64.b64encode(hashlib.md5(document.encode()).digest()).decode()
        return self.send_request(
            node, "PUT", "", {name: ""}, document.encode(), {"content-md5": digest}
        )

    def enable_object_lock(self, node):
        assert (
            self.put_setting(
                node,
                "versioning",
                "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
            ).status
            == 200
        )
        assert (
            self.put_setting(
                node,
                "object-lock",
                "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"
                "<Mode>COMPLIANCE</Mode><Days>30</Days></DefaultRetention></Rule></ObjectLockConfiguration>",
            ).status
            == 200
        )

    def exchange_disks(self, indexes, removed_suffix, inserted_suffix=None):
        """Restarts the nodes with other disks, which are empty if `inserted_suffix` is None."""
        self.kill_nodes(*indexes)
        for path in (path for index in indexes for path in self.list_disk_paths(index)):
            os.rename(path, f"{path}.{removed_suffix}")
            os.rename(f"{path}.{inserted_suffix}", path) if inserted_suffix else path.mkdir()
        self.start_nodes(*indexes)

    def add_nodes(self, count):
        """Starts expansion 1, of `count` nodes with one disk each. The other nodes keep their files."""
        text, indexes = (
            Path(self.config).read_text(),
            range(len(self.nodes), len(self.nodes) + count),
        )
        for index in indexes:
            path, port = self.root / f"node{index}/disk0", self.base_port + self.node_count + index
            path.mkdir(parents=True)
            self.nodes.append({"disks": [{"id": f"node{index}/disk0", "path": str(path)}]})
            text += (
                f'\n[[nodes]]\nname = "node{index}"\nhost = "127.0.0.1"\ns3_port = {port}\nrpc_port = {port + count}\n'
                f'disks = ["node{index}/disk0"]\nexpansion = 1\n'
            )
        for path in (Path(self.config), *(self.root / f"node{index}.toml" for index in indexes)):
            path.write_text(text)
        self.start_nodes(*indexes)

    def try_reset(self, set_id, old_paths=(), timeout=15):
        """Returns False if the reset is refused throughout `timeout`."""
        arguments, deadline = [f"--from={path}" for path in old_paths], time.monotonic() + timeout
        while (
            result := self.run_command(
                "admin", "reset-set", str(set_id), "--accept-data-loss", *arguments
            )
        ).returncode != 0:
            if time.monotonic() > deadline:
                print("reset-set is refused:", (result.stdout + result.stderr)[-400:])
                return False
            time.sleep(0.5)
        print(f"reset-set with {len(old_paths)} old disks:", result.stdout, result.stderr)
        return True

    def reset_set(self, set_id, old_paths=()):
        """Names `old_paths` only if the reset is refused without them."""
        is_reset = bool(old_paths) and self.try_reset(set_id, timeout=5)
        assert is_reset or self.try_reset(set_id, old_paths, 60), "reset-set is refused"

    def list_old_paths(self, indexes, suffix):
        return [f"{self.list_disk_paths(index)[0]}.{suffix}" for index in indexes]

    def exchange_first_disks(self, indexes, suffix):
        """Restarts all 12 nodes, and gives those of `indexes` an empty disk in set 0."""
        self.kill_nodes(*range(12))
        for path in (self.list_disk_paths(index)[0] for index in indexes):
            os.rename(path, f"{path}.{suffix}")
            path.mkdir()
        self.start_nodes(*range(12))
        return self.list_old_paths(indexes, suffix)

    def call_reset_set(self, node, set_id):
        """Sends the call of `admin reset-set` to one node, instead of to the first that answers."""
        port, bucket = self.base_port + node, harness.BUCKET
        harness.BUCKET = "_barrow"
        target, headers = self.sign_request(port, "POST", "admin/reset-set", {}, {})
        harness.BUCKET = bucket
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", port, timeout=120)
        ) as connection:
            try:
                connection.request("POST", target, json.dumps({"set": set_id}), headers)
                response = connection.getresponse()
            except OSError as error:
                return type(error).__name__
            return f"{response.status} {find_xml_text(response.read(), 'Message') or ''}"

    def wait_for_serving_disks(self, count):
        wait_until(lambda: self.count_serving_disks() >= count, 60, f"{count} serving disks", 0.3)

    def list_keys(self, node):
        return [
            key.decode()
            for key in re.findall(
                b"<Key>([^<]*)</Key>", self.send_request(node, "GET", "", {"list-type": 2}).body
            )
        ]


def split_messages(data):
    """Returns [(call id, message)] if `data` consists of whole control messages, and otherwise [(None, data)]."""
    messages, offset = [], 0
    while offset + 20 <= len(data):
        size, call_id = struct.unpack_from(">IQ", data, offset)
        messages.append((call_id, data[offset : offset + 20 + size]))
        offset += 20 + size
    return messages if offset == len(data) else [(None, data)]


class MessageRelay(Relay):
    """Loses the requests that contain `dropped_method`, and delays the replies to `delayed_method`. It alters no message."""

    dropped_method = delayed_method = None

    def __init__(self, *ports):
        self.delayed_ids, self.delayed_replies, self.dropped_count, self.lock = (
            set(),
            [],
            0,
            threading.Lock(),
        )
        super().__init__(*ports)

    def release_replies(self):
        with self.lock:
            for destination, message in self.delayed_replies:
                destination.sendall(message)
            self.delayed_replies = []

    def copy_bytes(self, source, destination, gate, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                for call_id, message in split_messages(data):
                    with self.lock:
                        if is_reply and (destination, call_id) in self.delayed_ids:
                            self.delayed_replies.append((destination, message))
                        elif (
                            not is_reply and self.dropped_method and self.dropped_method in message
                        ):
                            self.dropped_count += 1
                        else:
                            if (
                                not is_reply
                                and self.delayed_method
                                and self.delayed_method in message
                            ):
                                self.delayed_ids.add((source, call_id))
                            destination.sendall(message)
        for endpoint in (source, destination):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)


harness.Relay = MessageRelay
