"""The function of backup.md restores a master that is above rclone's copy cutoff. Its headers must return too.

The cutoff, by default 4.656 GiB, and the function's part size are lowered to 5 MiB for a master of 12 MiB. The control run keeps the default.
"""

import os

from harness import MIB, Cluster, finish_case
from operator_common import Workstation, create_client, parse_arguments, read_blocks

TARGET = {"Bucket": "masters", "Key": "film/master.mov"}
HEADERS = {
    "ContentType": "video/quicktime",
    "ContentDisposition": "attachment",
    "CacheControl": "no-store",
}
arguments = parse_arguments(__doc__)
with Cluster(arguments.program, 21000, 4, 3) as cluster:
    client, shell, body = create_client(cluster), Workstation(cluster), os.urandom(12 * MIB)
    if not arguments.control:
        shell.environment["RCLONE_S3_COPY_CUTOFF"] = "5M"
    client.put_bucket_versioning(Bucket="masters", VersioningConfiguration={"Status": "Enabled"})
    client.put_object(**TARGET, Body=body, Tagging="show=a", **HEADERS)
    client.put_object(**TARGET, Body=b"wrong")
    date = client.list_object_versions(Bucket="masters")["Versions"][1]["LastModified"].isoformat(
        timespec="milliseconds"
    )
    command = read_blocks("backup.md", "Restore a deleted or overwritten master")[1].split("\n\n")[
        0
    ]
    command = command if arguments.control else command.replace("1 << 30", "5 << 20")
    shell.run_shell(command.replace("2027-01-08T12:00:00Z", date.replace("+00:00", "Z")))
    response = client.get_object(**TARGET)
    assert response["Body"].read() == body
    print("tags:", client.get_object_tagging(**TARGET)["TagSet"])
    missing_headers = [name for name, value in HEADERS.items() if response.get(name) != value]
finish_case("missing_headers", missing_headers, not missing_headers)
