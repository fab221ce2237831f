"""A key with only `write` can mark its object as the replica of another version, which then is never copied.

The vendor replaces nothing: it uploads a draft, the studio deletes that, and the vendor uploads the final master with
x-barrow-replication and the draft's version id as barrow-source-version. A 403 is right too: the vendor then
uploads without the headers. `--control` omits both headers.
"""

import sys
import time

from harness import Cluster, finish_case, wait_until
from studio_client import (
    create_key,
    get_admin_credentials,
    require_success,
    send_request,
    set_up_replication,
)

PATH = "/show-a/vendor/film.mov"

with Cluster(sys.argv[1], 21000, 3, 4) as source, Cluster(sys.argv[1], 22000, 3, 4) as remote:
    set_up_replication(source, remote, "show-a")
    admin, vendor = (
        get_admin_credentials(source),
        create_key(source, "vendor", "show-a/vendor/*=write"),
    )
    get_state = lambda: send_request(source, 1, admin, "HEAD", PATH).headers.get(
        "x-amz-replication-status"
    )
    draft_id = require_success(send_request(source, 0, vendor, "PUT", PATH, body=b"draft")).headers[
        "x-amz-version-id"
    ]
    wait_until(lambda: get_state() == "COMPLETED", 30, "the copy of the draft")
    require_success(send_request(source, 0, admin, "DELETE", PATH))
    headers = (
        {}
        if "--control" in sys.argv
        else {"x-barrow-replication": "true", "x-amz-meta-barrow-source-version": draft_id}
    )
    response = send_request(source, 0, vendor, "PUT", PATH, body=b"final master", headers=headers)
    if headers and response.status == 403:
        response = send_request(source, 0, vendor, "PUT", PATH, body=b"final master")
    require_success(response)
    time.sleep(20)
    result = source.run_command("admin", "compare", "show-a", "--requeue")
    print(
        f"status {get_state()}; compare --requeue exits with {result.returncode}:\n{result.stdout}",
        end="",
    )
    time.sleep(15)
    content = bytes(send_request(remote, 0, get_admin_credentials(remote), "GET", PATH).body)
    print(
        *(
            line
            for line in source.run_command("admin", "status").stdout.splitlines()
            if "remote dr" in line
        ),
        sep="\n",
    )
    finish_case("current_content_at_remote", content, content == b"final master")
