"""On a node without a free permit, every client sees SlowDown, retries and finishes."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

from adapters import TOOLS
from cluster import run_cluster, wait_until

PERMIT_COUNT = 16
SETTINGS = (
    f"admission.permits={PERMIT_COUNT}",
    # Longer than clients wait for `100 Continue`, so the refusal meets a body in transit.
    "admission.queue_timeout=2s",
    "s3.max_body_lag=1h",
)
TRANSPORT_ERROR = re.compile(
    "connection reset|broken pipe|connection was closed|SSLError|SSL validation|"
    "ECONNRESET|EPIPE|socket hang up|Could not acquire connection|"
    # The CRT client reports SlowDown as error 14342.
    "Request failed from error (?!14342)",
    re.IGNORECASE,
)


def hold_permit(cluster, url):
    """Returns a connection that has been granted a permit and sends no body."""
    connection = cluster.open_connection()
    headers = {"Content-Length": "1", "Expect": "100-continue"}
    connection.request("PUT", url.removeprefix(cluster.endpoint), headers=headers)
    assert connection.sock.recv(1024).startswith(b"HTTP/1.1 100 Continue")
    return connection


def test_client_sees_slow_down_and_finishes(upload_tool_name, scheme, master_path, tmp_path):
    with run_cluster(scheme, *SETTINGS) as cluster, ThreadPoolExecutor() as executor:
        s3 = cluster.create_client()
        s3.create_bucket(Bucket="masters")
        url = s3.generate_presigned_url("put_object", {"Bucket": "masters", "Key": "idle"})
        tool = TOOLS[upload_tool_name](cluster, tmp_path)
        tool.enable_debug_log()

        with ExitStack() as permits:
            for _ in range(PERMIT_COUNT):
                permits.enter_context(closing(hold_permit(cluster, url)))
            upload = executor.submit(tool.copy_file, master_path, "masters/master.mov")
            metric = "barrow_admission_refused_total"
            wait_until(lambda: upload.done() or cluster.sum_metric(metric) > 0)
        upload.result()

        assert re.search("slow_?down", tool.log, re.IGNORECASE), tool.log[-4000:]
        assert TRANSPORT_ERROR.findall(tool.log) == []
        # The CRT client also logs an orderly close this way.
        assert upload_tool_name == "aws-crt" or "socket is closed" not in tool.log.lower()
        stored = s3.get_object(Bucket="masters", Key="master.mov")["Body"].read()
        is_identical = stored == master_path.read_bytes()
        assert is_identical
