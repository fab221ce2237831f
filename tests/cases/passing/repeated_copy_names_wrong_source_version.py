"""The retry of a CopyObject names a source version that it has not copied.

boto3 loses the response of a copy. Before its retry, another client gives the source a new version with the same bytes and
other metadata. A move that deletes `CopySourceVersionId` then destroys the only version with that metadata.
With --control, no response is lost.
"""

import sys

from harness import BUCKET, Cluster, Relay, finish_case, start_thread, wait_until
from stock_clients import create_boto3_client

BASE_PORT, RELAY_PORT = 20000, 20100
with Cluster(sys.argv[1], BASE_PORT, node_count=3, disks_per_node=4) as cluster:
    client, relay = create_boto3_client(cluster), Relay(RELAY_PORT, BASE_PORT + 1)
    client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    client.put_object(Bucket=BUCKET, Key="incoming", Body=b"master", Metadata={"rights": "draft"})
    if "--control" not in sys.argv:
        relay.forwards_replies.clear()
    join = start_thread(
        create_boto3_client(cluster, RELAY_PORT).copy_object,
        Bucket=BUCKET,
        Key="released",
        CopySource=f"{BUCKET}/incoming",
    )
    wait_until(lambda: cluster.send_request(0, "HEAD", "released").status == 200, 30, "the copy")
    client.copy_object(
        Bucket=BUCKET,
        Key="incoming",
        CopySource=f"{BUCKET}/incoming",
        MetadataDirective="REPLACE",
        Metadata={"rights": "cleared"},
    )
    if "--control" not in sys.argv:
        relay.reset_connections()
        relay.resume_traffic()
    response = join()
    named_metadata = client.head_object(
        Bucket=BUCKET, Key="incoming", VersionId=response["CopySourceVersionId"]
    )["Metadata"]
    copied_metadata = client.head_object(Bucket=BUCKET, Key="released")["Metadata"]
    print(
        f"retry_count={response['ResponseMetadata']['RetryAttempts']} {named_metadata=} {copied_metadata=}"
    )
finish_case(
    "wrong_source_versions",
    int(named_metadata != copied_metadata),
    named_metadata == copied_metadata,
)
