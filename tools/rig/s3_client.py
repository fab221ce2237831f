"""A boto3 client of one node."""

import os
from typing import Any

import boto3
from botocore.config import Config
from server_cluster import Cluster


def create_client(cluster: Cluster, node_index: int, attempt_count: int) -> Any:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    config = Config(
        retries={"total_max_attempts": attempt_count},
        max_pool_connections=32,
        response_checksum_validation="when_required",
    )
    return boto3.client(
        "s3",
        endpoint_url=f"http://{cluster.addresses[node_index]}",
        aws_access_key_id=cluster.access_key,
        aws_secret_access_key=cluster.secret_key,
        region_name="us-east-1",
        config=config,
    )
