"""One page of the last checkpoint in a survivor's `registers.redb` is damaged, and `reset-set` still counts that disk as complete.

3 nodes are down while clients write and delete. Then 8 of the other 9 disks are lost, so 4 old disks remain, and one has the changes.
The reset must import every acknowledged change, or refuse. --control leaves the page intact. --old-page damages an earlier checkpoint.
Figure: acknowledged changes that are undone after a reset with exit status 0.
"""

import os
import re
import sys
import time

from harness import finish_case
from recovery_harness import IS_CONTROL, RecoveryCluster, generate_body, print_step

with RecoveryCluster(sys.argv[1]) as cluster:

    def put_object(key):
        assert cluster.send_request(3, "PUT", key, body=generate_body(key, 12000)).status == 200

    database_path = cluster.get_disk_path("node3/disk0") / "registers.redb"
    for index in range(60):
        put_object(f"early{index}")
    cluster.wait_until_healthy()
    cluster.kill_nodes(0, 1, 2)
    late_keys = []

    def write_until_checkpoint():
        first_index = len(late_keys)
        while (
            len(late_keys) == first_index
            or generate_body(late_keys[first_index], 12000) not in database_path.read_bytes()
        ):
            late_keys.append(f"late{len(late_keys)}")
            put_object(late_keys[-1])
        return late_keys[first_index]

    write_until_checkpoint()
    assert cluster.send_request(3, "DELETE", "early0").status == 204
    checkpointed_key = write_until_checkpoint()
    cluster.kill_nodes(*range(3, 12))
    cluster.replace_disks(*(f"node{index}/disk0" for index in range(4, 12)))
    if not IS_CONTROL:
        contents, body = (
            database_path.read_bytes(),
            generate_body("early5" if "--old-page" in sys.argv else checkpointed_key, 12000),
        )
        with database_path.open("r+b") as file:
            for match in re.finditer(re.escape(body[5000:5100]), contents):
                os.pwrite(file.fileno(), bytes(512), match.start() // 512 * 512)
                print_step(f"zeroed the sector at offset {match.start() // 512 * 512}")
    cluster.start_nodes(*range(12))
    cluster.wait_for_nodes(*range(12))
    time.sleep(4)
    print_step(
        f"files of node3/disk0: {sorted(path.name for path in database_path.parent.glob('registers*'))}"
    )
    result, undone_count = cluster.reset_sets(0), 0
    if result.returncode == 0:
        absent_keys = [
            key for key in late_keys if cluster.send_request(3, "HEAD", key).status == 404
        ]
        is_revived = cluster.send_request(3, "HEAD", "early0").status == 200
        print_step(
            f"{len(absent_keys)} of {len(late_keys)} acknowledged keys answer 404; the deleted key is back: {is_revived}"
        )
        undone_count = len(absent_keys) + is_revived
finish_case("undone_change_count", undone_count, undone_count == 0)
