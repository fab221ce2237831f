"""Any client can claim to be another site with the header x-barrow-replication, which needs no right and no signature.

Its legal hold, retention, tags and delete marker then never reach the remote, while the version stays COMPLETED.
A 403 is right too: the client then repeats its change without the header. `--control` omits the header.
"""

import sys
import time

from harness import Cluster, finish_case, wait_until
from studio_client import (
    create_key,
    get_admin_credentials,
    presign_request,
    require_success,
    send_raw_request,
    send_request,
    set_up_replication,
)

HEADERS = {} if "--control" in sys.argv else {"x-barrow-replication": "true"}
RETAIN_UNTIL = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 90 * 86400))
CHANGES = {
    "legal-hold": ("x-amz-object-lock-legal-hold", "<LegalHold><Status>ON</Status></LegalHold>"),
    "retention": (
        "x-amz-object-lock-mode",
        f"<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>{RETAIN_UNTIL}</RetainUntilDate></Retention>",
    ),
    "tagging": (
        "x-amz-tagging-count",
        "<Tagging><TagSet><Tag><Key>qc</Key><Value>passed</Value></Tag></TagSet></Tagging>",
    ),
}


def send_change(send):
    response = send(HEADERS)
    require_success(send({}) if HEADERS and response.status == 403 else response)


with Cluster(sys.argv[1], 21000, 3, 4) as source, Cluster(sys.argv[1], 22000, 3, 4) as remote:
    set_up_replication(source, remote, "show-a", copies_markers=True)
    vendor = create_key(source, "vendor", "show-a/vendor/*=write,overwrite,delete,lock")
    head_object = lambda cluster, name: send_request(
        cluster, 1, get_admin_credentials(cluster), "HEAD", f"/show-a/vendor/{name}"
    )
    get_state = lambda name: head_object(source, name).headers.get("x-amz-replication-status")
    for name in [*CHANGES, "marker"]:
        require_success(
            send_request(source, 0, vendor, "PUT", f"/show-a/vendor/{name}", body=b"master")
        )
        wait_until(lambda: get_state(name) == "COMPLETED", 30, f"the copy of {name}")
    for name, (_, document) in CHANGES.items():
        send_change(
            lambda headers: send_request(
                source,
                0,
                vendor,
                "PUT",
                f"/show-a/vendor/{name}",
                {name: ""},
                document.encode(),
                headers,
            )
        )
    # The URL does not sign the header.
    send_change(
        lambda headers: send_raw_request(
            source,
            0,
            "DELETE",
            presign_request(vendor, source.base_port, "DELETE", "/show-a/vendor/marker"),
            headers=headers,
        )
    )
    time.sleep(15)

    differing_names = []
    for name, (header, _) in CHANGES.items():
        values = [head_object(cluster, name).headers.get(header) for cluster in (source, remote)]
        print(f"{name}: source {values[0]}, remote {values[1]}, status {get_state(name)}")
        differing_names += [name] * (values[0] != values[1])
    statuses = [head_object(cluster, "marker").status for cluster in (source, remote)]
    print(f"marker: source {statuses[0]}, remote {statuses[1]}")
    differing_names += ["marker"] * (statuses[0] != statuses[1])
    result = source.run_command("admin", "compare", "show-a")
    print(f"compare exits with {result.returncode}:\n{result.stdout}", end="")
    finish_case("changes_missing_at_remote", differing_names, not differing_names)
