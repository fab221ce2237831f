"""One interface to the S3 libraries of programs, for single objects in one bucket over HTTP.

Each is given the endpoint, the key and the region. Every other setting keeps its default.
"""

import json
from datetime import datetime
from pathlib import Path
from typing import Any

import obstore
import s3fs
from adapters import SDK_DIRECTORY, JavaScriptSdk
from cluster import REGION, Cluster


class Boto3Library:
    def __init__(self, cluster: Cluster, bucket: str, home_directory: Path) -> None:
        self.client, self.bucket = cluster.create_client(), bucket

    def upload_file(self, path: Path, key: str) -> None:
        self.client.upload_file(path, self.bucket, key)

    def download_file(self, key: str, path: Path) -> None:
        """Makes one GetObject, which validates the checksum. A transfer asks for ranges."""
        path.write_bytes(self.client.get_object(Bucket=self.bucket, Key=key)["Body"].read())

    def put_object(self, key: str, text: str) -> None:
        self.client.put_object(Bucket=self.bucket, Key=key, Body=text.encode())

    def delete_object(self, key: str) -> None:
        self.client.delete_object(Bucket=self.bucket, Key=key)

    def get_object(self, key: str) -> tuple[str, dict[str, str]]:
        """Returns the content and the user metadata."""
        result = self.client.get_object(Bucket=self.bucket, Key=key)
        return result["Body"].read().decode(), result["Metadata"]

    def get_date(self, key: str) -> datetime:
        return self.client.head_object(Bucket=self.bucket, Key=key)["LastModified"]

    def list_dates(self) -> dict[str, datetime]:
        entries = self.client.list_objects_v2(Bucket=self.bucket)["Contents"]
        return {entry["Key"]: entry["LastModified"] for entry in entries}


class FsspecLibrary:
    def __init__(self, cluster: Cluster, bucket: str, home_directory: Path) -> None:
        self.bucket = bucket
        self.file_system = s3fs.S3FileSystem(
            key=cluster.access_key,
            secret=cluster.secret_key,
            endpoint_url=cluster.endpoint,
            client_kwargs={"region_name": REGION},
            skip_instance_cache=True,
        )

    def upload_file(self, path: Path, key: str) -> None:
        self.file_system.put_file(str(path), f"{self.bucket}/{key}")

    def download_file(self, key: str, path: Path) -> None:
        self.file_system.get_file(f"{self.bucket}/{key}", str(path))

    def put_object(self, key: str, text: str) -> None:
        self.file_system.pipe(f"{self.bucket}/{key}", text.encode())

    def delete_object(self, key: str) -> None:
        self.file_system.rm_file(f"{self.bucket}/{key}")

    def get_object(self, key: str) -> tuple[str, dict[str, str]]:
        path = f"{self.bucket}/{key}"
        return self.file_system.cat_file(path).decode(), self.file_system.metadata(path)

    def get_date(self, key: str) -> datetime:
        return self.file_system.info(f"{self.bucket}/{key}", refresh=True)["LastModified"]

    def list_dates(self) -> dict[str, datetime]:
        entries = self.file_system.ls(self.bucket, detail=True, refresh=True)
        return {entry["name"].split("/", 1)[1]: entry["LastModified"] for entry in entries}


class ObstoreLibrary:
    """The Python binding of Rust's `object_store`. It sends no invocation ids."""

    def __init__(self, cluster: Cluster, bucket: str, home_directory: Path) -> None:
        self.store = obstore.store.S3Store(
            bucket,
            endpoint=cluster.endpoint,
            region=REGION,
            access_key_id=cluster.access_key,
            secret_access_key=cluster.secret_key,
            client_options={"allow_http": True},
        )

    def upload_file(self, path: Path, key: str) -> None:
        obstore.put(self.store, key, path)

    def download_file(self, key: str, path: Path) -> None:
        path.write_bytes(obstore.get(self.store, key).bytes().to_bytes())

    def get_object(self, key: str) -> tuple[str, dict[str, str]]:
        result = obstore.get(self.store, key)
        metadata = dict(result.attributes)
        return result.bytes().to_bytes().decode(), metadata

    def get_date(self, key: str) -> datetime:
        return obstore.head(self.store, key)["last_modified"]

    def list_dates(self) -> dict[str, datetime]:
        entries = obstore.list(self.store).collect()
        return {entry["path"]: entry["last_modified"] for entry in entries}


class JavaScriptLibrary(JavaScriptSdk):
    program = str(SDK_DIRECTORY / "javascript/call.mjs")

    def __init__(self, cluster: Cluster, bucket: str, home_directory: Path) -> None:
        super().__init__(cluster, home_directory)
        self.bucket = bucket

    def call_operation(self, operation: str, **parameters: Any) -> Any:
        arguments = json.dumps({"Bucket": self.bucket, **parameters})
        return json.loads(self.run_command(operation, arguments))

    def upload_file(self, path: Path, key: str) -> None:
        self.run_command(str(path), self.bucket, key, program=JavaScriptSdk.program)

    def download_file(self, key: str, path: Path) -> None:
        program = str(SDK_DIRECTORY / "javascript/download.mjs")
        self.run_command(self.bucket, key, str(path), program=program)

    def put_object(self, key: str, text: str) -> None:
        self.call_operation("putObject", Key=key, Body=text)

    def delete_object(self, key: str) -> None:
        self.call_operation("deleteObject", Key=key)

    def get_object(self, key: str) -> tuple[str, dict[str, str]]:
        result = self.call_operation("getObject", Key=key)
        return result["Body"], result["Metadata"]

    def get_date(self, key: str) -> datetime:
        return datetime.fromisoformat(self.call_operation("headObject", Key=key)["LastModified"])

    def list_dates(self) -> dict[str, datetime]:
        entries = self.call_operation("listObjectsV2")["Contents"]
        return {entry["Key"]: datetime.fromisoformat(entry["LastModified"]) for entry in entries}


LIBRARIES = {
    "boto3": Boto3Library,
    "fsspec": FsspecLibrary,
    "obstore": ObstoreLibrary,
    "javascript": JavaScriptLibrary,
}
