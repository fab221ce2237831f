"""One interface to the stock S3 clients.

Each is given the endpoint, the key, the region and the CA certificate. Every other setting keeps
its default. Remote paths are written `BUCKET/KEY`.
"""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from cluster import REGION, TIMEOUT_SECONDS, Cluster

Location = Path | str
SDK_DIRECTORY = Path(__file__).parent / "sdks"


class Boto3:
    def __init__(self, cluster: Cluster, home_directory: Path) -> None:
        self.client = cluster.create_client()
        self.log = ""

    def enable_debug_log(self) -> None:
        def record_attempt(exception, parsed_response, **_) -> None:
            self.log += f"{exception or parsed_response}\n"

        self.client.meta.events.register("response-received", record_attempt)

    def copy_file(self, source: Location, destination: Location) -> None:
        if isinstance(source, Path):
            self.client.upload_file(source, *str(destination).split("/", 1))
        elif isinstance(destination, Path):
            self.client.download_file(*source.split("/", 1), destination)
        else:
            bucket, key = source.split("/", 1)
            self.client.copy({"Bucket": bucket, "Key": key}, *destination.split("/", 1))

    def list_keys(self, bucket: str) -> list[str]:
        listing = self.client.list_objects_v2(Bucket=bucket)
        return [entry["Key"] for entry in listing.get("Contents", [])]

    def delete_object(self, path: str) -> None:
        bucket, key = path.split("/", 1)
        self.client.delete_object(Bucket=bucket, Key=key)


class CommandLineTool:
    """Runs a program with an empty home directory, so that no setting of the user applies."""

    program: str
    remote_prefix = "s3://"
    debug_options: tuple[str, ...] = ("--debug",)
    copy_command: tuple[str, ...] = ("cp",)
    sync_command: tuple[str, ...] = ("sync",)
    delete_command: tuple[str, ...] = ("rm",)

    def __init__(self, cluster: Cluster, home_directory: Path) -> None:
        self.options: list[str] = []
        self.log = ""
        self.environment = {
            "PATH": f"{os.environ['PATH']}:{Path(sys.executable).parent}",
            "HOME": str(home_directory),
            "LANG": "C.UTF-8",
            "AWS_ACCESS_KEY_ID": cluster.access_key,
            "AWS_SECRET_ACCESS_KEY": cluster.secret_key,
            "AWS_REGION": REGION,
            "AWS_DEFAULT_REGION": REGION,
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        self.configure_endpoint(cluster, home_directory)

    def configure_endpoint(self, cluster: Cluster, home_directory: Path) -> None:
        self.options.append(f"--endpoint-url={cluster.endpoint}")
        if cluster.ca_certificate:
            self.environment["AWS_CA_BUNDLE"] = cluster.ca_certificate

    def enable_debug_log(self) -> None:
        self.options += self.debug_options

    def run_command(self, *arguments: str, program: str | None = None) -> str:
        result = subprocess.run(
            [program or self.program, *self.options, *arguments],
            env=self.environment,
            capture_output=True,
            errors="replace",
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        self.log += result.stdout + result.stderr
        assert result.returncode == 0, self.log[-4000:]
        return result.stdout

    def format_location(self, location: Location) -> str:
        return str(location) if isinstance(location, Path) else self.remote_prefix + location

    def copy_file(self, source: Location, destination: Location) -> None:
        self.run_command(*self.copy_command, *map(self.format_location, (source, destination)))

    def sync_directory(self, source: Location, destination: Location) -> None:
        locations = [self.format_location(location) + "/" for location in (source, destination)]
        self.run_command(*self.sync_command, *locations)

    def delete_object(self, path: str) -> None:
        self.run_command(*self.delete_command, self.format_location(path))


class AwsCli(CommandLineTool):
    program = "aws"
    copy_command = ("s3", "cp")
    sync_command = ("s3", "sync")
    delete_command = ("s3", "rm")

    def list_keys(self, bucket: str) -> list[str]:
        listing = self.run_command("s3", "ls", "--recursive", f"s3://{bucket}")
        return [line.split(maxsplit=3)[3] for line in listing.splitlines()]


class AwsCli2(AwsCli):
    """Version 2, as `scripts/install-test-tools` links it."""

    program = "aws2"


class AwsCliCrt(AwsCli):
    def configure_endpoint(self, cluster: Cluster, home_directory: Path) -> None:
        self.options.append(f"--endpoint-url={cluster.endpoint}")
        if cluster.ca_certificate:
            self.options.append(f"--ca-bundle={cluster.ca_certificate}")
        config_path = home_directory / "aws-config"
        config_path.write_text("[default]\ns3 =\n  preferred_transfer_client = crt\n")
        self.environment["AWS_CONFIG_FILE"] = str(config_path)
        assert self.run_command("--version").startswith("aws-cli/2"), "CRT needs AWS CLI 2"


class Rclone(CommandLineTool):
    program = "rclone"
    remote_prefix = "barrow:"
    debug_options = ("-vv", "--dump=responses")
    copy_command = ("copyto",)
    delete_command = ("deletefile",)

    def configure_endpoint(self, cluster: Cluster, home_directory: Path) -> None:
        (home_directory / ".rclone.conf").write_text(
            f"[barrow]\ntype = s3\nprovider = Other\nendpoint = {cluster.endpoint}\n"
            f"access_key_id = {cluster.access_key}\nsecret_access_key = {cluster.secret_key}\n"
        )
        if cluster.ca_certificate:
            self.options.append(f"--ca-cert={cluster.ca_certificate}")

    def list_keys(self, bucket: str) -> list[str]:
        return self.run_command("lsf", "-R", "--files-only", f"barrow:{bucket}").splitlines()


class S5cmd(CommandLineTool):
    program = "s5cmd"
    debug_options = ("--log=debug",)

    def sync_directory(self, source: Location, destination: Location) -> None:
        source_pattern = self.format_location(source) + "/*"
        self.run_command("sync", source_pattern, self.format_location(destination) + "/")

    def list_keys(self, bucket: str) -> list[str]:
        listing = self.run_command("ls", "--show-fullpath", f"s3://{bucket}/*")
        return re.findall(f"s3://{bucket}/(.*)", listing)


class MinioClient(CommandLineTool):
    program = "mc"
    remote_prefix = "barrow/"
    sync_command = ("mirror",)

    def configure_endpoint(self, cluster: Cluster, home_directory: Path) -> None:
        if cluster.ca_certificate:
            ca_directory = home_directory / ".mc/certs/CAs"
            ca_directory.mkdir(parents=True)
            shutil.copy(cluster.ca_certificate, ca_directory)
        credentials = f"://{cluster.access_key}:{cluster.secret_key}@"
        self.environment["MC_HOST_barrow"] = cluster.endpoint.replace("://", credentials)

    def list_keys(self, bucket: str) -> list[str]:
        listing = self.run_command("ls", "--json", "--recursive", f"barrow/{bucket}")
        return [json.loads(line)["key"] for line in listing.splitlines()]


class S3cmd(CommandLineTool):
    program = "s3cmd"
    debug_options = ("--verbose",)

    def configure_endpoint(self, cluster: Cluster, home_directory: Path) -> None:
        (home_directory / ".s3cfg").write_text(
            f"[default]\nhost_base = {cluster.address}\nhost_bucket = {cluster.address}\n"
            f"access_key = {cluster.access_key}\nsecret_key = {cluster.secret_key}\n"
        )
        certificate = cluster.ca_certificate
        self.options.append(f"--ca-certs={certificate}" if certificate else "--no-ssl")

    def copy_file(self, source: Location, destination: Location) -> None:
        command = "cp"
        if isinstance(source, Path):
            command = "put"
        elif isinstance(destination, Path):
            command = "get"
        self.run_command(command, *map(self.format_location, (source, destination)))

    def list_keys(self, bucket: str) -> list[str]:
        listing = self.run_command("ls", "--recursive", f"s3://{bucket}")
        return re.findall(f"s3://{bucket}/(.*)", listing)


class SdkUploader(CommandLineTool):
    """A program in `sdks/`, which only uploads."""

    ca_variable: str

    def configure_endpoint(self, cluster: Cluster, home_directory: Path) -> None:
        self.environment["AWS_ENDPOINT_URL"] = cluster.endpoint
        if cluster.ca_certificate:
            self.environment[self.ca_variable] = cluster.ca_certificate

    def enable_debug_log(self) -> None:
        self.environment["RUST_LOG"] = "aws_smithy_runtime::client::orchestrator=trace"

    def copy_file(self, source: Location, destination: Location) -> None:
        self.run_command(str(source), *str(destination).split("/", 1))


class JavaScriptSdk(SdkUploader):
    program = str(SDK_DIRECTORY / "javascript/upload.mjs")
    ca_variable = "NODE_EXTRA_CA_CERTS"


class RustSdk(SdkUploader):
    program = str(SDK_DIRECTORY / "rust/target/debug/upload")
    ca_variable = "SSL_CERT_FILE"


TOOLS = {
    "boto3": Boto3,
    "aws": AwsCli,
    "aws-crt": AwsCliCrt,
    "rclone": Rclone,
    "s5cmd": S5cmd,
    "mc": MinioClient,
    "s3cmd": S3cmd,
    "javascript": JavaScriptSdk,
    "rust": RustSdk,
}
