"""A copy resumes its remote upload, and the remote ignores `part-number-marker`: each page of ListParts is the same truncated one.

The attempt must fail, with bounded memory. With --control the page is not truncated.
Figure: the growth of the largest node's resident memory within 40 s, in MiB.
"""

import os
import time

from faulty_proxy import add_proxied_remote, read_resident_size
from harness import MIB, compute_md5, finish_case
from sites import IS_CONTROL, Site, build_rule

PARTS = "".join(
    f'<Part><PartNumber>{number}</PartNumber><ETag>"{number:032x}"</ETag><Size>5242880</Size></Part>'
    for number in range(1, 1001)
)
PAGE = f"<ListPartsResult><IsTruncated>{str(not IS_CONTROL).lower()}</IsTruncated>{PARTS}</ListPartsResult>".encode()
page_counts = [0]


def create_response(method, target):
    if "uploadId" in target and method == "GET":
        page_counts[0] += 1
        return 200, PAGE
    return (500, b"") if "uploadId" in target else None


with Site(0) as first, Site(1) as second:
    first.enable_versioning()
    second.enable_versioning()
    proxy = add_proxied_remote(first, second)
    first.put_rules(build_rule("dr"))
    proxy.create_response = create_response
    upload_id, body = first.create_upload(0, "master"), os.urandom(MIB)
    assert first.upload_part(0, "master", upload_id, 1, body).status == 200
    assert first.complete_upload(0, "master", upload_id, {1: compute_md5(body)}).status == 200
    get_largest_size = lambda: max(map(read_resident_size, first.processes.values())) // MIB
    initial_size, deadline = get_largest_size(), time.monotonic() + 40
    while time.monotonic() < deadline and get_largest_size() < initial_size + 1024:
        time.sleep(1)
    growth = get_largest_size() - initial_size
    print(f"page_count={page_counts[0]} elapsed_seconds={time.monotonic() - deadline + 40:.0f}")
finish_case("memory_growth_mib", growth, growth < 100)
