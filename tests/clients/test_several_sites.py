"""Replication between three clusters, each of which can reach the others through a link of its own."""

import itertools
import json
import random
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from typing import Any

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from cluster import Cluster, run_cluster, wait_until
from targets import Link, serve_in_thread
from test_replication import (
    EXISTING,
    PART_SIZE,
    RIGHTS,
    create_rule,
    describe_remote,
    get_future_date,
    put_rules,
    read_current,
    read_versions,
    upload_parts,
)

BUCKETS = [f"masters-{index}" for index in range(12)]
TWO_WAY = [(0, 1), (1, 0)]


@dataclass
class Network:
    clusters: list[Cluster]
    clients: list[Any]
    links: dict[tuple[int, int], Link]
    unused_buckets: list[str]

    def create_bucket(self, routes, markers="Enabled") -> str:
        """Returns a new bucket, which is replicated from the first site of each route to the second."""
        bucket = self.unused_buckets.pop()
        for s3 in self.clients:
            s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
        for source, group in itertools.groupby(sorted(routes), lambda route: route[0]):
            rules = [
                create_rule(bucket, f"site{target}", markers, ID=str(target), **EXISTING)
                | {"Filter": {"Prefix": "reel/"}}
                for _, target in group
            ]
            put_rules(self.clients[source], bucket, *rules)
        return bucket

    def wait_until_idle(self, *indexes: int) -> None:
        """A site can get new work from one that is checked later, so this needs two idle rounds."""
        clusters = [self.clusters[index] for index in indexes or range(3)] * 2
        wait_until(lambda: not any(it.read_status()["delivery_backlogs"] for it in clusters))

    def compare_copies(self, index: int, bucket: str, *options: str) -> tuple[int, list[str]]:
        """Returns the exit code, and the name of each difference and note."""
        result = self.clusters[index].run_admin("compare", bucket, "--json", *options)
        report = json.loads(result.stdout)
        return result.returncode, [
            it["difference"] for it in report["differences"] + report["notes"]
        ]

    @contextmanager
    def break_link(self, source: int, target: int):
        self.links[source, target].byte_limit = 0
        try:
            yield
        finally:
            self.links[source, target].byte_limit = float("inf")


def create_key(cluster, key_id, grant):
    created = cluster.run_admin("create-key", key_id, f"--allow={grant}", "--json")
    return replace(cluster, access_key=key_id, secret_key=json.loads(created.stdout)["secret"])


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with ExitStack() as stack:
        clusters = [stack.enter_context(run_cluster("http")) for _ in range(3)]
        # Replication must work with the rights for one prefix.
        keys = [create_key(it, "other-site", f"masters-*/reel/*={RIGHTS}") for it in clusters]
        links, directory = {}, tmp_path_factory.mktemp("secrets")
        for source, cluster in enumerate(clusters):
            settings = []
            for target in {0, 1, 2} - {source}:
                link = stack.enter_context(serve_in_thread(Link(clusters[target].endpoint)))
                links[source, target] = link
                name = f"site{target}"
                settings += describe_remote(name, link.endpoint, keys[target], directory, BUCKETS)
            cluster.add_settings(settings)
        yield Network(clusters, [it.create_client() for it in clusters], links, list(BUCKETS))


def add_header(request, **_):
    request.headers["x-barrow-replication"] = "true"


def test_header_of_replication_needs_a_signature_and_rights(network):
    cluster, bucket = network.clusters[0], network.create_bucket([])
    target, headers = {"Bucket": bucket, "Key": "reel/a"}, {"x-barrow-replication": "true"}
    for missing_right in ["read", "list", "overwrite", None]:
        rights = ",".join(right for right in RIGHTS.split(",") if right != missing_right)
        s3 = create_key(
            cluster, f"without-{missing_right}".lower(), f"{bucket}={rights}"
        ).create_client()
        s3.meta.events.register("before-sign.s3", add_header)
        if missing_right:
            with pytest.raises(
                ClientError, match=f"AccessDenied.*{missing_right}.*x-barrow-replication"
            ):
                s3.put_object(**target)
        else:
            s3.put_object(**target, Body=b"master")

    for version in ["s3", "s3v4"]:
        s3 = cluster.create_client(config=Config(signature_version=version))
        url = s3.generate_presigned_url("delete_object", target)
        status, body = cluster.send_request("DELETE", url, headers=headers)
        assert status == 403 and b"x-barrow-replication is not signed" in body
    assert read_current(network.clients[0], **target) == b"master"


def test_two_way_keeps_a_hold_and_tags_that_the_other_site_has_not_seen(network):
    bucket, (first, second, _) = network.create_bucket(TWO_WAY), network.clients
    target = {"Bucket": bucket, "Key": "reel/a"}
    first.put_object(**target, Body=b"evidence", ObjectLockLegalHoldStatus="ON")
    network.wait_until_idle()
    with network.break_link(0, 1):
        first.put_object_legal_hold(**target, LegalHold={"Status": "ON"})
        second.put_object_legal_hold(**target, LegalHold={"Status": "OFF"})
        second.put_object_tagging(**target, Tagging={"TagSet": [{"Key": "qc", "Value": "draft"}]})
        network.wait_until_idle(1)
        first.put_object_tagging(**target, Tagging={"TagSet": [{"Key": "qc", "Value": "final"}]})
        network.compare_copies(1, bucket, "--requeue")
        network.wait_until_idle(1)
    network.wait_until_idle()
    for s3 in [first, second]:
        [version] = read_versions(s3, bucket)
        assert (version["is_held"], version["tags"]) == (True, {"qc": "final"})

    second.put_object_legal_hold(**target, LegalHold={"Status": "OFF"})
    network.wait_until_idle()
    assert not read_versions(first, bucket)[0]["is_held"]
    assert [network.compare_copies(index, bucket) for index in [0, 1]] == [(0, [])] * 2


def test_two_way_returns_no_version_that_its_origin_has_deleted(network):
    bucket, (first, second, _) = network.create_bucket(TWO_WAY), network.clients
    target = {"Bucket": bucket, "Key": "reel/a"}
    first.put_object(**target, Body=b"right")
    network.wait_until_idle()
    with network.break_link(1, 0):
        wrong_id = first.put_object(**target, Body=b"wrong")["VersionId"]
        network.wait_until_idle(0)
        first.delete_object(**target, VersionId=wrong_id)
    network.wait_until_idle()
    assert network.compare_copies(1, bucket, "--requeue") == (0, ["deleted"])
    network.wait_until_idle()
    assert len(read_versions(first, bucket)) == 1
    assert [read_current(s3, **target) for s3 in [first, second]] == [b"right"] * 2


def test_simultaneous_writes_converge_with_at_most_one_duplicate(network):
    bucket, clients = network.create_bucket(TWO_WAY), network.clients[:2]
    keys = [f"reel/{index}" for index in range(10)]
    with network.break_link(0, 1), network.break_link(1, 0):
        for key, (index, s3) in itertools.product(keys, enumerate(clients)):
            s3.put_object(Bucket=bucket, Key=key, Body=bytes([index]))
    network.wait_until_idle()
    for s3, key in itertools.product(clients, keys):
        assert read_current(s3, Bucket=bucket, Key=key) == bytes([1])
        assert len(s3.list_object_versions(Bucket=bucket, Prefix=key)["Versions"]) in {2, 3}


def test_chain_passes_on_locks_markers_and_restores(network):
    bucket, (first, _, third) = network.create_bucket([(0, 1), (1, 2)]), network.clients
    held, deleted, restored = ({"Bucket": bucket, "Key": f"reel/{name}"} for name in "abc")
    for target in [held, deleted, restored]:
        first.put_object(**target, Body=b"right")
    wrong_id = first.put_object(**restored, Body=b"wrong")["VersionId"]
    network.wait_until_idle()
    until = get_future_date(1)
    first.put_object_legal_hold(**held, LegalHold={"Status": "ON"})
    first.put_object_retention(**held, Retention={"Mode": "GOVERNANCE", "RetainUntilDate": until})
    first.delete_object(**deleted)
    first.delete_object(**restored, VersionId=wrong_id)
    network.wait_until_idle()
    head = third.head_object(**held)
    assert (head["ObjectLockLegalHoldStatus"], head["ObjectLockRetainUntilDate"]) == ("ON", until)
    assert [read_current(third, **target) for target in [deleted, restored]] == [None, b"right"]
    assert network.compare_copies(1, bucket) == (0, [])


def test_master_that_two_sites_send_arrives_once(network, tmp_path):
    bucket, path = network.create_bucket(itertools.permutations(range(3), 2)), tmp_path / "master"
    path.write_bytes(random.Random(4).randbytes(PART_SIZE + 1))
    # Both other sites then have the masters, and send them at the same time.
    with network.break_link(0, 2), network.break_link(1, 2):
        for index in range(4):
            upload_parts(network.clients[0], path, bucket, f"reel/{index}")
        wait_until(lambda: len(read_versions(network.clients[1], bucket)) == 4)
    network.wait_until_idle()
    for s3 in network.clients:
        assert len(read_versions(s3, bucket)) == 4
        assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)


def test_two_way_returns_no_retention_to_the_site_that_has_set_it(network):
    bucket, (first, second, _) = network.create_bucket(TWO_WAY), network.clients
    target = {"Bucket": bucket, "Key": "reel/a"}
    first.put_object(**target, Body=b"master")
    network.wait_until_idle()
    with network.break_link(1, 0):
        retention = {"Mode": "GOVERNANCE", "RetainUntilDate": get_future_date(3650)}
        first.put_object_retention(**target, Retention=retention)
        network.wait_until_idle(0)
        first.put_object_retention(**target, Retention={}, BypassGovernanceRetention=True)
    network.wait_until_idle()
    modes = [s3.head_object(**target).get("ObjectLockMode") for s3 in [first, second]]
    assert modes == [None, "GOVERNANCE"]


def read_modes(clients, target):
    return [s3.head_object(**target).get("ObjectLockMode") for s3 in clients]


def test_origin_passes_on_the_retention_of_a_replica(network):
    bucket, (first, second, _) = network.create_bucket([*TWO_WAY, (0, 2)]), network.clients
    target = {"Bucket": bucket, "Key": "reel/a"}
    first.put_object(**target, Body=b"master")
    network.wait_until_idle()
    retention = {"Mode": "COMPLIANCE", "RetainUntilDate": get_future_date(1)}
    second.put_object_retention(**target, Retention=retention)
    network.wait_until_idle(1, 0)
    assert read_modes(network.clients, target) == ["COMPLIANCE"] * 3


def test_removed_retention_returns_neither_to_a_duplicate_nor_with_one(network, tmp_path):
    def repeat_master_at_its_origin():
        version_id = second.put_object(**target, Body=b"mistake")["VersionId"]
        network.wait_until_idle()
        second.delete_object(**target, VersionId=version_id)
        network.wait_until_idle()

    bucket, (first, second, _) = network.create_bucket(TWO_WAY), network.clients
    target, path = {"Bucket": bucket, "Key": "reel/a"}, tmp_path / "master"
    path.write_bytes(bytes(PART_SIZE + 1))
    upload_parts(first, path, bucket, "reel/a")
    network.wait_until_idle()
    repeat_master_at_its_origin()
    with network.break_link(1, 0):
        retention = {"Mode": "GOVERNANCE", "RetainUntilDate": get_future_date(3650)}
        first.put_object_retention(**target, Retention=retention)
        network.wait_until_idle(0)
        first.put_object_retention(**target, Retention={}, BypassGovernanceRetention=True)
    network.wait_until_idle()
    assert read_modes([first, second], target) == [None, "GOVERNANCE"]

    repeat_master_at_its_origin()
    assert network.compare_copies(1, bucket, "--requeue") == (0, ["removed retention"])
    network.wait_until_idle()
    assert read_modes([first, second], target) == [None, "GOVERNANCE"]


def test_retention_that_a_replica_has_removed_returns_from_no_other_site(network):
    bucket = network.create_bucket(itertools.permutations(range(3), 2))
    (first, second, third), target = network.clients, {"Bucket": bucket, "Key": "reel/a"}
    first.put_object(**target, Body=b"master")
    network.wait_until_idle()
    with network.break_link(2, 1):
        retention = {"Mode": "GOVERNANCE", "RetainUntilDate": get_future_date(3650)}
        first.put_object_retention(**target, Retention=retention)
        wait_until(lambda: read_modes([second, third], target) == ["GOVERNANCE"] * 2)
        second.put_object_retention(**target, Retention={}, BypassGovernanceRetention=True)
    network.wait_until_idle()
    assert read_modes(network.clients, target) == ["GOVERNANCE", None, "GOVERNANCE"]
