"""Bucket notifications to webhooks, with boto3 and the AWS CLI."""

import hmac
import json
import os
import shutil
import signal
import socket
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from urllib.parse import unquote_plus

import pytest
from adapters import AwsCli, MinioClient
from botocore.exceptions import ClientError
from cluster import TIMEOUT_SECONDS, run_cluster, wait_until
from targets import Receiver, serve_in_thread

SECRET = "the secret of the webhook"
MAX_PENDING_EVENTS = 256


@pytest.fixture(scope="module")
def receiver():
    with serve_in_thread(Receiver()) as receiver:
        yield receiver


@pytest.fixture(scope="module")
def unreliable():
    with serve_in_thread(Receiver()) as receiver:
        yield receiver


@pytest.fixture(scope="module")
def settings(receiver, unreliable, tmp_path_factory):
    secret_path = tmp_path_factory.mktemp("webhook") / "secret"
    secret_path.write_text(SECRET)
    # The port is bound, so no other server can take it, but it accepts no connection.
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        urls = {
            "pipeline": receiver.url,
            "unreliable": unreliable.url,
            "closed": f"http://127.0.0.1:{closed.getsockname()[1]}",
        }
        yield [
            *(f"webhooks.{name}.url={url}" for name, url in urls.items()),
            *(f"webhooks.{name}.buckets=show-*" for name in urls),
            f"webhooks.pipeline.secret.file={secret_path}",
            "garbage.lifecycle_day=1s",
        ]


@pytest.fixture(scope="module")
def cluster(settings):
    with run_cluster("http", *settings) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def s3(cluster):
    return cluster.create_client()


@pytest.fixture
def bucket(s3):
    name = f"show-{uuid.uuid4()}"
    s3.create_bucket(Bucket=name)
    return name


def create_rule(webhook, *events, **fields):
    events = events or ("s3:ObjectCreated:*", "s3:ObjectRemoved:*")
    arn = f"arn:barrow:sqs::{webhook}:webhook"
    return {"Id": webhook, "QueueArn": arn, "Events": list(events), **fields}


def put_rules(s3, bucket, *rules, **options):
    configuration = {"QueueConfigurations": list(rules)}
    s3.put_bucket_notification_configuration(
        Bucket=bucket, NotificationConfiguration=configuration, **options
    )


def list_backlogs(cluster):
    return {backlog["name"]: backlog for backlog in cluster.read_status()["delivery_backlogs"]}


def test_master_of_the_aws_cli_gets_a_signed_event(
    cluster, s3, bucket, receiver, master_path, tmp_path
):
    conditions = [{"Name": "prefix", "Value": "reel "}, {"Name": "suffix", "Value": ".mov"}]
    rule = create_rule(
        "pipeline", "s3:ObjectCreated:*", Filter={"Key": {"FilterRules": conditions}}
    )
    aws, configuration = AwsCli(cluster, tmp_path), {"QueueConfigurations": [rule]}
    aws.run_command(
        *("s3api", "put-bucket-notification-configuration", "--bucket", bucket),
        *("--notification-configuration", json.dumps(configuration)),
    )
    stored = aws.run_command("s3api", "get-bucket-notification-configuration", "--bucket", bucket)
    assert json.loads(stored) == configuration
    assert json.loads(receiver.requests[-1][2])["Event"] == "s3:TestEvent"

    for key in ["reel 1/notes.txt", "other.mov"]:
        s3.put_object(Bucket=bucket, Key=key, Body=b"unselected")
    aws.copy_file(master_path, f"{bucket}/reel 1/é+.mov")
    [record] = receiver.wait_for_records(bucket, 1)
    assert record["eventName"] == "ObjectCreated:CompleteMultipartUpload"
    assert record["s3"]["configurationId"] == "pipeline"
    assert record["s3"]["object"] == {
        "key": "reel+1/%C3%A9%2B.mov",
        "size": master_path.stat().st_size,
        "eTag": s3.head_object(Bucket=bucket, Key="reel 1/é+.mov")["ETag"].strip('"'),
        "sequencer": record["s3"]["object"]["sequencer"],
    }
    path, headers, body = receiver.requests[-1]
    assert path == "/events?token=a%2Fb"
    signature = hmac.new(SECRET.encode(), body, "sha256").hexdigest()
    assert headers["x-barrow-signature"] == f"sha256={signature}"


def test_each_change_of_a_key_has_its_event(s3, bucket, receiver):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    families = ["ObjectCreated", "ObjectRemoved", "ObjectTagging", "LifecycleExpiration"]
    put_rules(s3, bucket, create_rule("pipeline", *(f"s3:{name}:*" for name in families)))
    target = {"Bucket": bucket, "Key": "key"}
    first = s3.put_object(**target, Body=b"first")["VersionId"]
    s3.put_object_tagging(**target, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    with pytest.raises(ClientError):
        s3.put_object(**target, Body=b"refused", IfNoneMatch="*")
    copy = s3.copy_object(**target, CopySource=target, MetadataDirective="REPLACE")["VersionId"]
    marker = s3.delete_object(**target)["VersionId"]
    for version in [marker, first, first]:
        s3.delete_object(**target, VersionId=version)
    rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}
    rule["NoncurrentVersionExpiration"] = {"NoncurrentDays": 1}
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [rule]})

    records = receiver.wait_for_records(bucket, 9)
    expiry_marker = records[6]["s3"]["object"]["versionId"]
    assert [(it["eventName"], it["s3"]["object"]["versionId"]) for it in records] == [
        ("ObjectCreated:Put", first),
        ("ObjectTagging:Put", first),
        ("ObjectCreated:Copy", copy),
        ("ObjectRemoved:DeleteMarkerCreated", marker),
        ("ObjectRemoved:Delete", marker),
        ("ObjectRemoved:Delete", first),
        ("LifecycleExpiration:DeleteMarkerCreated", expiry_marker),
        ("LifecycleExpiration:Delete", copy),
        ("LifecycleExpiration:Delete", expiry_marker),
    ]


def test_writers_on_several_gateways_get_their_events_once_and_in_order(
    cluster, s3, bucket, receiver
):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    put_rules(s3, bucket, create_rule("pipeline"))
    nodes = cluster.description["nodes"]
    clients = [replace(cluster, endpoint=node["endpoint"]).create_client() for node in nodes]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda it: it.put_object(Bucket=bucket, Key="hot"), clients * 20))
    objects = [record["s3"]["object"] for record in receiver.wait_for_records(bucket, 60)]
    versions = s3.list_object_versions(Bucket=bucket)["Versions"]
    assert [it["versionId"] for it in objects] == [it["VersionId"] for it in reversed(versions)]
    sequencers = [it["sequencer"] for it in objects]
    assert sequencers == sorted(set(sequencers))


def test_outage_of_a_webhook_and_a_crash_of_all_nodes_lose_no_event(settings, receiver, unreliable):
    with run_cluster("http", *settings) as cluster:
        s3, bucket = cluster.create_client(), "show-outage"
        s3.create_bucket(Bucket=bucket)
        put_rules(s3, bucket, create_rule("pipeline"), create_rule("unreliable"))
        unreliable.status = 503
        for size in range(MAX_PENDING_EVENTS + 5):
            s3.put_object(Bucket=bucket, Key="hot", Body=bytes(size))
        s3.put_object(Bucket=bucket, Key="deleted")
        s3.delete_object(Bucket=bucket, Key="deleted")
        receiver.wait_for_records(bucket, MAX_PENDING_EVENTS + 7)

        assert list_backlogs(cluster)["unreliable"]["event_count"] == MAX_PENDING_EVENTS + 2
        wait_until(lambda: "503 Service Unavailable" in cluster.run_admin("status").stdout)
        with cluster.restart_all_nodes():
            unreliable.status = 200
            wait_until(lambda: not list_backlogs(cluster))

    events = {"hot": [], "deleted": []}
    for record in unreliable.list_records(bucket):
        changed = record["s3"]["object"]
        events[changed["key"]].append((record["eventName"], changed.get("size")))
    assert events == {
        "hot": [("ObjectCreated:Put", size) for size in range(MAX_PENDING_EVENTS - 1)]
        + [("Barrow:EventsCollapsed", None)],
        "deleted": [("ObjectCreated:Put", 0), ("ObjectRemoved:Delete", None)],
    }


def test_reset_of_a_set_keeps_its_waiting_events(settings, unreliable):
    with run_cluster("http", *settings, disks_per_node=8) as cluster:
        s3, bucket = cluster.create_client(), "show-reset"
        s3.create_bucket(Bucket=bucket)
        put_rules(s3, bucket, create_rule("unreliable"))
        unreliable.status, expected = 503, {}
        for key in [f"{name}{index}" for name in ["kept", "deleted"] for index in range(8)]:
            s3.put_object(Bucket=bucket, Key=key, Body=bytes(300_000))
            expected[key] = ["ObjectCreated:Put"]
        inspection = json.loads(cluster.run_admin("inspect", f"{bucket}/deleted0", "--json").stdout)
        for key in [key for key in expected if key.startswith("deleted")]:
            s3.delete_object(Bucket=bucket, Key=key)
            expected[key].append("ObjectRemoved:Delete")
        lost_set = inspection["set"]
        with cluster.restart_all_nodes(inspection["disks"][:5]):
            wait_until(lambda: cluster.run_admin("status").stdout.count(": blank") == 5)
            wait_until(lambda: cluster.read_status()["sets"][1 - lost_set]["live_disk_count"] == 12)
            reset = cluster.run_admin("reset-set", str(lost_set), "--accept-data-loss")
            assert reset.returncode == 0, reset.stderr
            unreliable.status = 200
            records = unreliable.wait_for_records(bucket, sum(map(len, expected.values())))
    events = {}
    for record in records:
        events.setdefault(record["s3"]["object"]["key"], []).append(record["eventName"])
    assert events == expected


def test_refused_events_delay_no_other_key(cluster, s3, bucket, unreliable):
    put_rules(s3, bucket, create_rule("unreliable"))
    # A webhook that is down gets one retry per second, so these keys would outlast the wait.
    for index in range(2 * TIMEOUT_SECONDS):
        s3.put_object(Bucket=bucket, Key=f"refused/{index}")
    unreliable.status = 503
    s3.put_object(Bucket=bucket, Key="master")
    wait_until(lambda: any(b'"master"' in body for body in unreliable.failed_bodies))
    unreliable.status = 200
    unreliable.wait_for_records(bucket, 1)
    put_rules(s3, bucket)
    wait_until(lambda: not list_backlogs(cluster))


def test_keys_that_get_server_errors_delay_no_newer_key(cluster, s3, bucket, unreliable):
    put_rules(s3, bucket, create_rule("unreliable"))
    unreliable.status = 500
    for index in range(2 * TIMEOUT_SECONDS):
        s3.put_object(Bucket=bucket, Key=f"broken/{index}")
    s3.put_object(Bucket=bucket, Key="sequel")
    # The gateway makes at most 3 attempts.
    wait_until(lambda: sum(b'"sequel"' in body for body in unreliable.failed_bodies) > 3)
    unreliable.status = 200
    wait_until(lambda: not list_backlogs(cluster))


def test_filter_matches_literally_or_encoded_like_a_form_field(s3, bucket, receiver):
    values = {"reel+1/": "prefix", "caf%C3%A9/": "prefix", "100%/": "prefix", "%3D2.mov": "suffix"}
    filters = [{"FilterRules": [{"Name": name, "Value": value}]} for value, name in values.items()]
    rules = [create_rule("pipeline", Id=str(id(it)), Filter={"Key": it}) for it in filters]
    put_rules(s3, bucket, *rules)
    selected = ["reel 1/a", "reel+1/a", "café/a", "100%/a", "take=2.mov"]
    for key in ["reel1/a", "cafe/a", *selected]:
        s3.put_object(Bucket=bucket, Key=key)
    records = receiver.wait_for_records(bucket, len(selected))
    assert {unquote_plus(record["s3"]["object"]["key"]) for record in records} == set(selected)


def test_removing_the_rule_of_a_dead_webhook_drops_its_events(cluster, s3, bucket):
    put_rules(s3, bucket, create_rule("closed"), SkipDestinationValidation=True)
    s3.put_object(Bucket=bucket, Key="key")
    assert list_backlogs(cluster)["closed"]["key_count"] == 1
    put_rules(s3, bucket)
    assert "QueueConfigurations" not in s3.get_bucket_notification_configuration(Bucket=bucket)
    wait_until(lambda: "closed" not in list_backlogs(cluster))


def test_node_without_the_webhook_drops_no_event_of_a_deleted_bucket():
    with serve_in_thread(Receiver()) as receiver, run_cluster("http") as cluster:
        path, s3 = Path(cluster.description["config"]), cluster.create_client()
        previous_text = path.read_text()
        cluster.add_settings([f"webhooks.late.url={receiver.url}", "webhooks.late.buckets=*"])
        path.write_text(previous_text)
        os.kill(cluster.description["nodes"][2]["pid"], signal.SIGHUP)
        s3.create_bucket(Bucket="show")
        put_rules(s3, "show", create_rule("late"))
        receiver.status = 500
        for index in range(10):
            s3.put_object(Bucket="show", Key=f"reel-{index}")
            s3.delete_object(Bucket="show", Key=f"reel-{index}")
        s3.delete_bucket(Bucket="show")
        failure_count = len(receiver.failed_bodies)
        # Each failure passes the next attempt to one of the two other nodes.
        wait_until(lambda: len(receiver.failed_bodies) > failure_count + 20)
        receiver.status = 200
        receiver.wait_for_records("show", 20)


def test_rule_that_cannot_work_is_refused_with_its_cause(cluster, s3, bucket):
    s3.create_bucket(Bucket="private")
    prefixes = {"Key": {"FilterRules": [{"Name": "prefix", "Value": "a"}] * 2}}
    for name, rule, code, cause in [
        (bucket, create_rule("closed"), "InvalidArgument", "Connection refused"),
        (bucket, create_rule("absent"), "InvalidArgument", "no webhooks.absent"),
        ("private", create_rule("pipeline"), "InvalidArgument", "does not match the bucket"),
        (bucket, {**create_rule("a"), "QueueArn": "http://127.0.0.1"}, "InvalidArgument", "NAME"),
        (bucket, create_rule("pipeline", "s3:ObjectRestore:*"), "NotImplemented", "ObjectRestore"),
        (bucket, create_rule("pipeline", Filter=prefixes), "InvalidArgument", "one prefix"),
    ]:
        with pytest.raises(ClientError, match=f"{code}.*{cause}"):
            put_rules(s3, name, rule)
    created = cluster.run_admin("create-key", "configurer", f"--allow={bucket}=configure", "--json")
    secret = json.loads(created.stdout)["secret"]
    restricted = replace(cluster, access_key="configurer", secret_key=secret).create_client()
    with pytest.raises(ClientError, match="lacks the read right"):
        put_rules(restricted, bucket, create_rule("pipeline"))
    assert "QueueConfigurations" not in s3.get_bucket_notification_configuration(Bucket=bucket)


@pytest.mark.skipif(not shutil.which("mc"), reason="needs mc")
def test_mc_watch_is_reported_as_unsupported(cluster, bucket, tmp_path):
    mc = MinioClient(cluster, tmp_path)
    mc.run_command("watch", f"barrow/{bucket}")
    assert "not supported" in mc.log and "secret key" not in mc.log
