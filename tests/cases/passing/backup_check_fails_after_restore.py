"""After the restore of backup.md, its daily backup must succeed. --max-age 2d is scaled to 5s, and the backup is 6 s old.

The control run restores from a backup that is younger than --max-age.
"""

import time

from harness import Cluster, finish_case
from operator_common import Workstation, parse_arguments, read_blocks

arguments = parse_arguments(__doc__)
with (
    Cluster(arguments.program, 21000, 4, 3) as cluster,
    Cluster(arguments.program, 21100, 4, 3) as backup,
):
    shell = Workstation(cluster, backup)
    backup.send_request(0, "PUT", "master", body=b"content")
    time.sleep(0 if arguments.control else 6)
    assert (
        shell.run_shell(read_blocks("backup.md", "After the loss of the site")[0]).returncode == 0
    )
    commands = (
        read_blocks("backup.md", "Back up")[0]
        .replace("--max-age 2d", "--max-age 5s")
        .splitlines()[:3]
    )
    exit_codes = [shell.run_shell(command).returncode for command in commands]
finish_case("exit_codes", exit_codes, not any(exit_codes))
