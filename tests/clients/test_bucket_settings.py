"""The bucket settings that provisioning tools read and write."""

import dataclasses

import pytest
from test_api import get_error_code

OWNER = {"ID": "barrow"}
OWNER_GRANT = {"Grantee": {"Type": "CanonicalUser", **OWNER}, "Permission": "FULL_CONTROL"}
LARGEST_TAG_SET = [
    {"Key": f"{index:02}" + "鍵" * 126, "Value": "<値 &" * 64} for index in range(50)
]
CORS_RULES = [
    {
        "ID": "review <portal>",
        "AllowedOrigins": ["https://*.studio.test", "http://localhost:3000"],
        "AllowedMethods": ["PUT", "GET"],
        "AllowedHeaders": ["Content-Type", "x-amz-*"],
        "ExposeHeaders": ["ETag"],
        "MaxAgeSeconds": 0,
    },
    *(
        {"AllowedOrigins": [f"https://{index}.test"], "AllowedMethods": ["GET"]}
        for index in range(99)
    ),
]
ACCESS_BLOCK = {
    "BlockPublicAcls": True,
    "IgnorePublicAcls": False,
    "BlockPublicPolicy": False,
    "RestrictPublicBuckets": True,
}
# The suffix of the operations, the argument and its value, and the error for an absent setting.
SETTINGS = [
    ("bucket_cors", "CORSConfiguration", {"CORSRules": CORS_RULES}, "NoSuchCORSConfiguration"),
    ("bucket_tagging", "Tagging", {"TagSet": LARGEST_TAG_SET}, "NoSuchTagSet"),
    (
        "public_access_block",
        "PublicAccessBlockConfiguration",
        ACCESS_BLOCK,
        "NoSuchPublicAccessBlockConfiguration",
    ),
    (
        "bucket_ownership_controls",
        "OwnershipControls",
        {"Rules": [{"ObjectOwnership": "BucketOwnerPreferred"}]},
        "OwnershipControlsNotFoundError",
    ),
]


def test_settings_are_stored_independently_and_seen_by_every_node(cluster, s3, bucket):
    endpoint = cluster.description["nodes"][1]["endpoint"]
    other_node = dataclasses.replace(cluster, endpoint=endpoint).create_client()
    for name, argument, value, _ in SETTINGS:
        getattr(s3, f"put_{name}")(Bucket=bucket, **{argument: value})
    s3.put_object(Bucket=bucket, Key="master", Body=b"master")
    for name, argument, value, absence_code in SETTINGS:
        get_setting = getattr(other_node, f"get_{name}")
        response = get_setting(Bucket=bucket)
        del response["ResponseMetadata"]
        assert response.get(argument, response) == value
        for _ in range(2):
            getattr(s3, f"delete_{name}")(Bucket=bucket)
        assert get_error_code(get_setting, Bucket=bucket) == absence_code


def test_new_bucket_has_only_the_settings_of_its_creation(s3, bucket):
    for name, argument, value, _ in SETTINGS:
        getattr(s3, f"put_{name}")(Bucket=bucket, **{argument: value})
    tags = [{"Key": "show", "Value": "1"}]
    creation = {"Bucket": bucket, "CreateBucketConfiguration": {"Tags": tags}}
    assert get_error_code(s3.create_bucket, **creation) == "BucketAlreadyOwnedByYou"

    s3.delete_bucket(Bucket=bucket)
    for _ in range(2):
        s3.create_bucket(**creation, ACL="private", ObjectOwnership="ObjectWriter")
    assert s3.get_bucket_tagging(Bucket=bucket)["TagSet"] == tags
    controls = s3.get_bucket_ownership_controls(Bucket=bucket)["OwnershipControls"]
    assert controls["Rules"] == [{"ObjectOwnership": "ObjectWriter"}]
    assert get_error_code(s3.get_bucket_cors, Bucket=bucket) == "NoSuchCORSConfiguration"

    tagging = {"TagSet": [*LARGEST_TAG_SET, *tags]}
    assert get_error_code(s3.put_bucket_tagging, Bucket=bucket, Tagging=tagging) == "InvalidTag"


@pytest.mark.parametrize("kind", ["bucket", "object"])
def test_only_a_private_acl_is_accepted(s3, bucket, kind):
    s3.put_object(Bucket=bucket, Key="master", Body=b"master")
    target = {"Bucket": bucket} | ({"Key": "master"} if kind == "object" else {})
    put_acl, current = getattr(s3, f"put_{kind}_acl"), getattr(s3, f"get_{kind}_acl")(**target)
    put_acl(**target, ACL="private")
    put_acl(**target, GrantFullControl='id="barrow"')
    put_acl(**target, AccessControlPolicy={name: current[name] for name in ["Owner", "Grants"]})

    everyone = {"Type": "Group", "URI": "http://acs.amazonaws.com/groups/global/AllUsers"}
    for arguments in [
        {"ACL": "public-read"},
        {"AccessControlPolicy": {"Grants": [OWNER_GRANT, {**OWNER_GRANT, "Grantee": everyone}]}},
        {"AccessControlPolicy": {"Grants": [{**OWNER_GRANT, "Permission": "READ"}]}},
        {"AccessControlPolicy": {"Grants": [OWNER_GRANT], "Owner": {"ID": "other"}}},
        {"AccessControlPolicy": {"Grants": [], "Owner": OWNER}},
    ]:
        assert get_error_code(put_acl, **target, **arguments) == "AccessControlListNotSupported"
    absent = {name: "absent" for name in target}
    assert get_error_code(put_acl, **absent, ACL="private") == "NoSuchBucket"
    assert s3.get_object(Bucket=bucket, Key="master")["Body"].read() == b"master"


def test_missing_feature_can_be_read_and_disabled_but_not_enabled(s3, bucket):
    for name in ["policy", "encryption", "replication", "website"]:
        getattr(s3, f"delete_bucket_{name}")(Bucket=bucket)
    assert get_error_code(s3.get_bucket_policy, Bucket=bucket) == "NoSuchBucketPolicy"
    assert get_error_code(s3.delete_bucket_policy, Bucket="absent") == "NoSuchBucket"
    assert get_error_code(s3.put_bucket_policy, Bucket=bucket, Policy="{}") == "NotImplemented"
    assert s3.get_bucket_policy_status(Bucket=bucket)["PolicyStatus"] == {"IsPublic": False}

    logging = {"LoggingEnabled": {"TargetBucket": bucket, "TargetPrefix": ""}}
    for name, argument, disabled, enabled in [
        ("logging", "BucketLoggingStatus", {}, logging),
        (
            "notification_configuration",
            "NotificationConfiguration",
            {},
            {"EventBridgeConfiguration": {}},
        ),
        (
            "request_payment",
            "RequestPaymentConfiguration",
            {"Payer": "BucketOwner"},
            {"Payer": "Requester"},
        ),
        (
            "accelerate_configuration",
            "AccelerateConfiguration",
            {"Status": "Suspended"},
            {"Status": "Enabled"},
        ),
    ]:
        put_setting = getattr(s3, f"put_bucket_{name}")
        put_setting(Bucket=bucket, **{argument: disabled})
        assert get_error_code(put_setting, Bucket=bucket, **{argument: enabled}) == "NotImplemented"
        response = getattr(s3, f"get_bucket_{name}")(Bucket=bucket)
        del response["ResponseMetadata"]
        assert response == disabled


def test_lifecycle_reports_the_default_transition_size(s3, bucket):
    rules = {"Rules": [{"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}]}
    arguments = {"Bucket": bucket, "LifecycleConfiguration": rules}
    field = "TransitionDefaultMinimumObjectSize"
    assert s3.put_bucket_lifecycle_configuration(**arguments)[field] == "all_storage_classes_128K"
    assert s3.get_bucket_lifecycle_configuration(Bucket=bucket)[field] == "all_storage_classes_128K"
    arguments[field] = "varies_by_storage_class"
    assert get_error_code(s3.put_bucket_lifecycle_configuration, **arguments) == "NotImplemented"
