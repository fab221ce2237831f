"""A slow GET of an overwritten object breaks after 5 disks have failed one at a time, although status exits with 0 after each takeover.

--control does not overwrite the object. Figure: bytes that the GET has not delivered.
"""

import contextlib
import http.client
import os
import time

from harness import MIB, finish_case, start_thread, wait_until
from spare_cluster import SpareCluster, parse_arguments

options, body = parse_arguments(__doc__), os.urandom(200 * MIB)
with SpareCluster(options.program, spare_delay="1s") as cluster:
    assert cluster.send_request(11, "PUT", "master", body=body).status == 200
    cluster.wait_until_healthy()
    connection = http.client.HTTPConnection("127.0.0.1", cluster.base_port + 11, timeout=90)
    target, headers = cluster.sign_request(cluster.base_port + 11, "GET", "master", {}, {})
    connection.request("GET", target, None, headers)
    response, content, is_throttled = connection.getresponse(), bytearray(), True

    def read_body():
        with contextlib.suppress(OSError, http.client.HTTPException):
            while chunk := response.read(128 << 10):
                content.extend(chunk)
                time.sleep(0.25 * is_throttled)

    join = start_thread(read_body)
    if not options.control:
        assert cluster.send_request(11, "PUT", "master", body=b"new").status == 200
    for disk in [f"node{index}/disk0" for index in range(5)]:
        cluster.set_disk_fault(disk, "--error-rate=1")
        wait_until(lambda: disk not in cluster.list_members(), 60, f"the takeover from {disk}", 0.5)
        cluster.wait_until_healthy()
        print(
            f"status exits with 0 after the takeover from {disk}; the GET has {len(content) // MIB} MiB"
        )
    is_throttled = False
    join()
finish_case("missing_byte_count", len(body) - len(content), content == body)
