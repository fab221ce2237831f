"""The restore of a version in backup.md gets the exact date of the correct version, and must restore it or fail.

--trigger mtime: the wrong upload has the size and the modification time of the correct one.
--trigger clocks: all clocks are 10 minutes behind during the wrong upload.
"""

import time

from harness import Cluster, finish_case
from operator_common import Workstation, create_client, parse_arguments, read_blocks

KEY = "film/master.mov"
arguments = parse_arguments(__doc__, trigger=["mtime", "clocks"])
with Cluster(arguments.program, 21000, 4, 3, uses_clock_shim=True) as cluster:
    client, shell = create_client(cluster), Workstation(cluster)
    client.put_bucket_versioning(Bucket="masters", VersioningConfiguration={"Status": "Enabled"})

    def upload_file(content, mtime):
        shell.run_shell(
            f"printf {content} > file && touch -d @{mtime} file && rclone copyto --ignore-times file barrow:masters/{KEY}",
            is_quiet=True,
        )

    def set_offsets(seconds):
        for index in range(4):
            cluster.set_clock_offset(index, seconds)
        time.sleep(4)

    trigger = None if arguments.control else arguments.trigger
    upload_file("right", 1700000000)
    set_offsets(-600 if trigger == "clocks" else 0)
    upload_file("wrong", 1700000000 if trigger == "mtime" else 1700000100)
    set_offsets(0)
    dates = [
        version["LastModified"].isoformat(timespec="milliseconds").replace("+00:00", "Z")
        for version in client.list_object_versions(Bucket="masters")["Versions"]
    ]
    print(f"wrong_date={dates[0]} right_date={dates[1]}")
    command = read_blocks("backup.md", "Restore a deleted or overwritten master")[1].split("\n\n")[
        0
    ]
    result = shell.run_shell(command.replace("2027-01-08T12:00:00Z", dates[1]))
    body = client.get_object(Bucket="masters", Key=KEY)["Body"].read()
finish_case(
    "current_body",
    f"{body!r} exit_code={result.returncode}",
    body == b"right" or result.returncode != 0,
)
