"""Barrow clusters that replicate to each other through relays, and the runbook's failover and failback."""

import datetime
import json
import signal
import sys
import time

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from harness import BUCKET, Cluster, Relay, wait_until

BINARY = sys.argv[1]
IS_CONTROL = "--control" in sys.argv
RIGHTS = "read,list,write,overwrite,delete,lock"
SHORT_LIFECYCLE = ['garbage.lifecycle_day="2s"', 'garbage.sweep_interval="2s"']


def get_case(default):
    return next((it.split("=", 1)[1] for it in sys.argv if it.startswith("--case=")), default)


def create_client(port, access_key, secret_key, attempt_count=3, timeout=60):
    config = Config(
        retries={"total_max_attempts": attempt_count, "mode": "standard"},
        read_timeout=timeout,
        s3={"addressing_style": "path"},
        proxies={},
    )
    return boto3.session.Session().client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{port}",
        aws_access_key_id=access_key,
        aws_secret_access_key=secret_key,
        region_name="us-east-1",
        config=config,
    )


def get_future_date(days):
    return (datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=days)).replace(
        microsecond=0
    )


def build_rule(remote, markers=False, existing=True, **fields):
    get_state = lambda is_enabled: {"Status": "Enabled" if is_enabled else "Disabled"}
    return {
        "ID": remote,
        "Status": "Enabled",
        "Filter": {},
        "DeleteMarkerReplication": get_state(markers),
        "ExistingObjectReplication": get_state(existing),
        "Destination": {"Bucket": f"arn:barrow:replication::{remote}:{BUCKET}"},
    } | fields


class Link:
    """A relay to a remote. While it is disconnected, connections are refused."""

    def __init__(self, port, target_port):
        self.port, self.target_port = port, target_port
        self.connect()

    def connect(self):
        self.relay = Relay(self.port, self.target_port)

    def disconnect(self):
        self.relay.close_listener()
        self.relay.reset_connections()


class Site(Cluster):
    def __init__(self, index, node_count=3, disks_per_node=4, **options):
        super().__init__(
            BINARY,
            9000 + 200 * index,
            node_count=node_count,
            disks_per_node=disks_per_node,
            **options,
        )
        self.sections, self.link_count = {}, 0

    def __enter__(self):
        super().__enter__()
        self.original_config = open(self.config).read()
        self.s3 = self.create_client(0)
        return self

    def create_client(self, node, **options):
        return create_client(self.base_port + node, self.access_key, self.secret_key, **options)

    def run_admin(self, *arguments):
        return self.run_command("admin", *arguments)

    def enable_versioning(self, has_lock=False):
        self.s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
        if has_lock:
            self.s3.put_object_lock_configuration(
                Bucket=BUCKET, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"}
            )

    def set_section(self, name, text):
        self.sections[name] = f"\n[{name}]\n{text}\n"
        config = self.original_config + "".join(self.sections.values())
        for path in [
            self.root / "cluster.toml",
            *(self.root / f"node{index}.toml" for index in range(self.node_count)),
        ]:
            path.write_text(config)
        for process in self.processes.values():
            process.send_signal(signal.SIGHUP)
        time.sleep(1)

    def configure_remote(self, name, port, access_key, secret):
        path = self.root / "secrets" / f"{name}-{access_key}.key"
        path.touch(0o600)
        path.write_text(secret)
        self.set_section(
            f"remotes.{name}",
            f'endpoint = "http://127.0.0.1:{port}"\naccess_key = "{access_key}"\n'
            f'secret = {{ file = "secrets/{path.name}" }}\nbuckets = {{ {BUCKET} = "{BUCKET}" }}',
        )

    def add_remote(self, name, remote, key_id):
        """Creates `key_id` at `remote` with the documented rights, and returns the link to it."""
        secret = json.loads(
            remote.run_admin("create-key", key_id, f"--allow={BUCKET}={RIGHTS}", "--json").stdout
        )["secret"]
        self.link_count += 1
        link = Link(self.base_port + 100 + self.link_count, remote.base_port)
        self.configure_remote(name, link.port, key_id, secret)
        return link

    def put_rules(self, *rules):
        self.s3.put_bucket_replication(
            Bucket=BUCKET, ReplicationConfiguration={"Role": "", "Rules": list(rules)}
        )

    def put_version(self, key, body, **options):
        return self.s3.put_object(Bucket=BUCKET, Key=key, Body=body, **options).get("VersionId")

    def delete_version(self, key, version_id=None):
        return self.s3.delete_object(
            Bucket=BUCKET, Key=key, **{"VersionId": version_id} if version_id else {}
        ).get("VersionId")

    def put_tags(self, key, version_id, **tags):
        tag_set = [{"Key": name, "Value": value} for name, value in tags.items()]
        self.s3.put_object_tagging(
            Bucket=BUCKET, Key=key, VersionId=version_id, Tagging={"TagSet": tag_set}
        )

    def put_legal_hold(self, key, version_id, status):
        self.s3.put_object_legal_hold(
            Bucket=BUCKET, Key=key, VersionId=version_id, LegalHold={"Status": status}
        )

    def head_version(self, key, version_id=None):
        try:
            return self.s3.head_object(
                Bucket=BUCKET, Key=key, **{"VersionId": version_id} if version_id else {}
            )
        except ClientError as error:
            if error.response["Error"]["Code"] not in ("404", "405"):
                raise
            return {}

    def read_current(self, key):
        try:
            return self.s3.get_object(Bucket=BUCKET, Key=key)["Body"].read()
        except self.s3.exceptions.NoSuchKey:
            return None

    def describe_versions(self, key):
        """Returns the objects of `key`, oldest first."""
        descriptions = []
        for entry in reversed(
            self.s3.list_object_versions(Bucket=BUCKET, Prefix=key).get("Versions", [])
        ):
            target = {"Bucket": BUCKET, "Key": key, "VersionId": entry["VersionId"]}
            if entry["Key"] == key:
                response = self.s3.get_object(**target)
                tags = {
                    it["Key"]: it["Value"] for it in self.s3.get_object_tagging(**target)["TagSet"]
                }
                descriptions.append(
                    {
                        "body": response["Body"].read(),
                        "is_current": entry["IsLatest"],
                        "tags": tags,
                        "hold": response.get("ObjectLockLegalHoldStatus"),
                        "status": response.get("ReplicationStatus"),
                    }
                )
        return descriptions

    def compare_copies(self, *options):
        """Returns the exit code and the report."""
        result = self.run_admin("compare", BUCKET, "--json", *options)
        return result.returncode, json.loads(result.stdout)

    def wait_until_equal(self, timeout=90):
        wait_until(
            lambda: self.compare_copies()[0] == 0, timeout, "admin compare to exit with 0", 0.5
        )

    def wait_until_idle(self, timeout=90):
        wait_until(
            lambda: self.compare_copies()[1]["pending_count"] == 0, timeout, "pending_count=0", 0.5
        )


def run_checked(site, *arguments):
    result = site.run_admin(*arguments)
    assert result.returncode == 0, (
        f"admin {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
    )
    return result.stdout


def run_failover(first, second):
    """Returns the path of the exported settings."""
    path = second.directory / "buckets.json"
    path.write_text(run_checked(first, "export-buckets"))
    run_checked(second, "revoke-key", "first-site")
    run_checked(second, "import-buckets", str(path), "--without=replication,notification")
    return str(path)


def start_failback(first, second, settings_path):
    """Steps 1 and 2 of the runbook's failback."""
    run_checked(
        first,
        "import-buckets",
        settings_path,
        "--without=replication,notification",
        "--clear=lifecycle,quota,default-retention",
    )
    first.s3.delete_bucket_replication(Bucket=BUCKET)
    second.add_remote("home", first, "second-site")
    second.put_rules(build_rule("home", markers=True))


def finish_failback(first, second, settings_path):
    """Steps 3 and 4 of the runbook's failback."""
    second.wait_until_equal()
    second.s3.delete_bucket_replication(Bucket=BUCKET)
    first.add_remote("dr", second, "first-site-2")
    run_checked(first, "revoke-key", "second-site")
    run_checked(first, "import-buckets", settings_path)
