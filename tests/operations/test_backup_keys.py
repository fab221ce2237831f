"""Each printed procedure of backup.md either copies a valid key, or fails and names it."""

import json
import re
from collections.abc import Iterable
from typing import Any

import pytest
from cluster import run_cluster
from procedures import Site, deploy_site, list_keys, read_blocks, read_object, split_commands

# rclone's encoding maps ASCII to control pictures and fullwidth forms.
CODE_POINTS = [
    *range(1, 0xA1),
    *range(0x2400, 0x2425),
    *range(0xFF01, 0xFF5F),
    *[0xE9, 0x301, 0x2028, 0xFEFF, 0xFFFD, 0xFFFE, 0xFFFF, 0x10FFFF],
]
CHARACTERS = "".join(map(chr, CODE_POINTS)).replace("/", "")
# Some encodings replace these only at the start or the end of a segment.
EDGE_CHARACTERS = " .~#;\t\n\v\r\u2420\uff0e\uff5e\u2409\u240a\u240b\u240d\ufeff"
SEGMENTS = [
    *(CHARACTERS[index : index + 64] for index in range(0, len(CHARACTERS), 64)),
    *(f"{character}a{character}" for character in EDGE_CHARACTERS),
    *["...", "\uff0e", "\uff0e\uff0e", "\uff0f", " ", "\n", "%2F", "\xe9", "e\u0301", "A"],
    *["a-v2027-01-08-114600-123.mov.xml", "link.rclonelink", "x" * 511],
]
SUPPORTED_KEYS = [*SEGMENTS, *(f"{segment}/{segment}" for segment in SEGMENTS), "y" * 1024]
UNSUPPORTED_KEYS = [
    *["/", "/a", "b/", "c//c", ".", "..", "./d", "../e", "f/.", "g/..", "h/./h", "i/../i"],
    *["nul\0", "\u201b", "j\u201bj", "k\u201b\u201b", "l\u201b41", "m\u201b\u240a", "n\u201b/n"],
    *["o-v2027-01-08-114600-123.mov", "p-v2027-01-08-114600-123"],
]
RESTORE_SECTION = "backup.md#after-the-loss-of-objects"


@pytest.fixture
def stores():
    """Yields the site, a client for it, and a client for the other store."""
    with deploy_site() as site, run_cluster("http") as other_store:
        site.connect_other_store(other_store)
        other = other_store.create_client()
        other.create_bucket(Bucket="masters")
        yield site, site.create_client(), other


def put_keys(s3: Any, keys: Iterable[str]) -> None:
    for key in keys:
        s3.put_object(Bucket="masters", Key=key, Body=key.encode())


def assert_supported_keys_exist(s3: Any, bucket: str) -> None:
    listed_keys = set(list_keys(s3, bucket))
    assert listed_keys - set(UNSUPPORTED_KEYS) == set(SUPPORTED_KEYS)
    assert [key for key in listed_keys if read_object(s3, bucket, key) != key.encode()] == []


def collect_failures(site: Site, block: str) -> str:
    """Runs every command of `block`, and returns the output of those that fail."""
    results = [site.try_command(command) for command in split_commands(block)]
    return "".join(output for status, output in results if status)


def assert_unsupported_keys_are_named(site: Site, block: str) -> None:
    names = re.findall("rclone cannot copy the key (.*)", collect_failures(site, block))
    assert sorted(map(json.loads, names)) == sorted(UNSUPPORTED_KEYS)


def report_lost_keys(site: Site, keys: Iterable[str]) -> None:
    objects = [{"bucket": "masters", "availability": "lost", "key": key} for key in keys]
    (site.workstation / "lost.json").write_text(json.dumps({"objects": objects}))


def test_every_key_is_backed_up_and_restored_or_named(stores):
    site, s3, backup = stores
    backup.put_bucket_versioning(Bucket="masters", VersioningConfiguration={"Status": "Enabled"})
    site.run_section("backup.md#back-up")
    put_keys(s3, SUPPORTED_KEYS)
    site.run_section("backup.md#back-up")
    put_keys(s3, UNSUPPORTED_KEYS)
    assert_unsupported_keys_are_named(site, *read_blocks("backup.md#back-up"))
    assert_supported_keys_exist(backup, "masters")

    keys = SUPPORTED_KEYS + UNSUPPORTED_KEYS
    for key in keys:
        s3.delete_object(Bucket="masters", Key=key)
    report_lost_keys(site, keys)
    assert_unsupported_keys_are_named(site, read_blocks(RESTORE_SECTION)[0])
    assert_supported_keys_exist(s3, "masters")

    site.run_section("backup.md#after-the-loss-of-the-site", {"barrow:masters": "barrow:restored"})
    assert_supported_keys_exist(s3, "restored")


def test_every_key_is_migrated_and_copied_out_or_named(stores):
    site, s3, other = stores
    put_keys(other, SUPPORTED_KEYS + UNSUPPORTED_KEYS)
    assert_unsupported_keys_are_named(site, *read_blocks("backup.md#migrate-in"))
    assert_supported_keys_exist(s3, "masters")

    put_keys(s3, UNSUPPORTED_KEYS)
    (block,) = read_blocks("backup.md#copy-out-while-a-set-is-lost")
    assert_unsupported_keys_are_named(site, block.replace("backup:masters", "backup:out"))
    assert_supported_keys_exist(other, "out")


def test_restore_names_a_lost_key_that_the_backup_lacks(stores):
    site, s3, backup = stores
    put_keys(backup, ["earlier.mov"])
    report_lost_keys(site, ["earlier.mov", "later.mov"])
    failures = collect_failures(site, read_blocks(RESTORE_SECTION)[0])
    assert "later.mov" in failures and "earlier.mov" not in failures
    assert read_object(s3, "masters", "earlier.mov") == b"earlier.mov"
