"""`barrow admin import-buckets` on buckets that have settings and versions already."""

import json
import uuid

import pytest
from cluster import run_cluster

LIFECYCLE = {"Rules": [{"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 4000}}]}
RETENTION = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}


@pytest.fixture(scope="module")
def cluster():
    webhook = ["webhooks.pipeline.url=http://127.0.0.1:1/", "webhooks.pipeline.buckets=*"]
    with run_cluster("http", *webhook) as cluster:
        yield cluster


def create_bucket(cluster, **options):
    name = f"masters-{uuid.uuid4()}"
    cluster.create_client().create_bucket(Bucket=name, **options)
    return name


def create_configured_bucket(cluster):
    s3, bucket = cluster.create_client(), create_bucket(cluster, ObjectLockEnabledForBucket=True)
    lock = {"ObjectLockEnabled": "Enabled", "Rule": RETENTION}
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=lock)
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration=LIFECYCLE)
    s3.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    cluster.run_admin("set-quota", bucket, "20TB")
    return bucket


def export_bucket(cluster, bucket):
    return json.loads(cluster.run_admin("export-buckets").stdout)[bucket]


def import_bucket(cluster, directory, bucket, exported, *options, expected_status=0):
    path = directory / "buckets.json"
    path.write_text(json.dumps({bucket: exported}))
    result = cluster.run_admin("import-buckets", path, *options)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout


def test_settings_that_the_file_lacks_are_removed(cluster, tmp_path):
    exported = export_bucket(cluster, create_bucket(cluster, ObjectLockEnabledForBucket=True))
    bucket = create_configured_bucket(cluster)
    rule = {"QueueArn": "arn:barrow:sqs::pipeline:webhook", "Events": ["s3:ObjectCreated:*"]}
    cluster.create_client().put_bucket_notification_configuration(
        Bucket=bucket,
        NotificationConfiguration={"QueueConfigurations": [rule]},
        SkipDestinationValidation=True,
    )
    before = export_bucket(cluster, bucket)
    without = "--without=lifecycle,tagging,notification,default-retention,quota"
    import_bucket(cluster, tmp_path, bucket, exported, without)
    assert export_bucket(cluster, bucket) == before
    assert "removed lifecycle" in import_bucket(cluster, tmp_path, bucket, exported)
    assert export_bucket(cluster, bucket) == exported


def test_cleared_settings_are_removed_although_the_file_has_them(cluster, tmp_path):
    bucket = create_configured_bucket(cluster)
    exported = export_bucket(cluster, bucket)
    expected = export_bucket(cluster, create_bucket(cluster, ObjectLockEnabledForBucket=True))
    clear = "--clear=lifecycle,tagging,default-retention,quota"
    for name in [bucket, f"{bucket}-new"]:
        import_bucket(cluster, tmp_path, name, exported, clear)
        assert export_bucket(cluster, name) == expected


def test_exceeded_quota_is_skipped_unless_it_is_zero(cluster, tmp_path):
    bucket = create_bucket(cluster)
    cluster.create_client().put_object(Bucket=bucket, Key="film", Body=bytes(2000))
    for quota, expected in [(1000, None), (3000, 3000), (0, 0)]:
        output = import_bucket(cluster, tmp_path, bucket, {"quota_bytes": quota, "settings": {}})
        assert ("skipped the quota" in output) == (expected is None)
        assert export_bucket(cluster, bucket).get("quota_bytes") == expected


def test_lifecycle_rules_are_not_set_without_their_versioning(cluster, tmp_path):
    lifecycle = export_bucket(cluster, create_configured_bucket(cluster))["settings"]["lifecycle"]
    bucket, exported = create_bucket(cluster), {"versioning": "<broken", "lifecycle": lifecycle}
    import_bucket(cluster, tmp_path, bucket, {"settings": exported}, expected_status=2)
    assert "lifecycle" not in export_bucket(cluster, bucket)["settings"]
