"""While the remote is down, a pending master of 3 parts loses 5 shards of its second part. A client uploads the key again.

The new, intact version must be copied once the remote returns. With --case=all every part loses 5 shards. With --control only 4 are lost.
Figure: 1 if the new version is not at the remote after 90 s.
"""

import os
import time

from harness import MIB, compute_md5, finish_case, wait_until
from sites import IS_CONTROL, Site, build_rule, get_case

with Site(0) as first, Site(1) as second:
    first.enable_versioning(has_lock=True)
    second.enable_versioning(has_lock=True)
    link = first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    link.disconnect()
    upload_id, bodies = (
        first.create_upload(0, "master"),
        {number: os.urandom(5 * MIB) for number in (1, 2, 3)},
    )
    for number, body in bodies.items():
        assert first.upload_part(0, "master", upload_id, number, body).status == 200
    assert (
        first.complete_upload(
            0, "master", upload_id, {number: compute_md5(body) for number, body in bodies.items()}
        ).status
        == 200
    )
    first.wait_until_healthy()
    first.kill_nodes(0, 1, 2)
    for paths in list(first.list_upload_files("master").values())[: 4 if IS_CONTROL else 5]:
        shard_paths = sorted(path for path in paths if path.endswith(".shard"))
        for path in shard_paths if get_case("second") == "all" else shard_paths[1:2]:
            os.remove(path)
    first.start_nodes(0, 1, 2)
    wait_until(lambda: first.count_serving_disks() == 12, 60, "12 serving disks")
    new_body = os.urandom(MIB)
    version_id = first.put_version("master", new_body)
    link.connect()
    deadline = time.monotonic() + 90
    while second.read_current("master") != new_body and time.monotonic() < deadline:
        time.sleep(2)
    is_copied = second.read_current("master") == new_body
    print("the new version is", first.head_version("master", version_id).get("ReplicationStatus"))
    for problem in (it for it in first.get_status()["problems"] if it["subject"] == "remote dr"):
        print(
            f"{problem['subject']}: {problem['condition']}: {problem['cause']} -> {problem['next_step']}"
        )
finish_case("uncopied_version_count", int(not is_copied), is_copied)
