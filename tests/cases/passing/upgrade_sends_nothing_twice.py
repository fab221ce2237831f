"""Two sites of 0.5.0 replicate to each other, and are upgraded in turn with completed and pending copies.

--case=first (default) or --case=second names the site that is upgraded first. At each stage, both write, restore, delete,
hold, release and tag. Each site must end with the same current objects, holds and tags, and no unexplained duplicate.
"""

import os
import time
from collections import Counter

from harness import BUCKET, finish_case, wait_until
from sites import BINARY, Site, build_rule, get_case

OLD_BINARY = os.environ["BARROW_0_5_0"]
sites = first, second = Site(0), Site(1)
for site in sites:
    site.binary = site.up_command[0] = OLD_BINARY
expected = {}


def wait_for_both_sites():
    for site in (*sites, *sites):
        site.wait_until_idle()


def prepare_keys(stage):
    ids = {}
    for name, site in zip("ab", sites):
        for kind in ("restored", "deleted", "held", "released", "tagged"):
            options = {"ObjectLockLegalHoldStatus": "ON"} if kind == "released" else {}
            site.put_version(f"{stage}-{name}-{kind}", b"right", **options)
        ids[name] = site.put_version(f"{stage}-{name}-restored", b"wrong")
    return ids


def change_keys(stage, ids):
    for name, site in zip("ab", sites):
        prefix = f"{stage}-{name}-"
        get_id = lambda kind: site.head_version(prefix + kind)["VersionId"]
        site.put_version(prefix + "new", b"right")
        site.delete_version(prefix + "restored", ids[name])
        site.delete_version(prefix + "deleted")
        site.put_legal_hold(prefix + "held", get_id("held"), "ON")
        site.put_legal_hold(prefix + "released", get_id("released"), "OFF")
        site.put_tags(prefix + "tagged", get_id("tagged"), qc="passed")
        for kind in ("new", "restored", "deleted", "held", "released", "tagged"):
            expected[prefix + kind] = name, kind


def upgrade_site(site):
    site.binary = BINARY
    for node in range(3):
        site.kill_nodes(node)
        site.start_nodes(node)
        time.sleep(3)
    wait_until(lambda: "0.5.0" not in site.run_admin("status").stdout, 60, "the upgrade")
    time.sleep(15)


with first, second:
    first.enable_versioning(has_lock=True), second.enable_versioning(has_lock=True)
    links = (
        first.add_remote("dr", second, "first-site"),
        second.add_remote("home", first, "second-site"),
    )
    (
        first.put_rules(build_rule("dr", markers=True)),
        second.put_rules(build_rule("home", markers=True)),
    )
    for stage, site in enumerate(sites if get_case("first") == "first" else sites[::-1]):
        completed, pending, later = (prepare_keys(f"{stage}{it}") for it in "cpl")
        wait_for_both_sites()
        change_keys(f"{stage}c", completed)
        wait_for_both_sites()
        for link in links:
            link.disconnect()
        change_keys(f"{stage}p", pending)
        upgrade_site(site)
        for link in links:
            link.connect()
        wait_for_both_sites()
        change_keys(f"{stage}l", later)
        wait_for_both_sites()
    defects = []
    for key, (name, kind) in expected.items():
        for other, site in zip("ab", sites):
            versions = site.describe_versions(key)
            state = (
                [it["body"] for it in versions],
                site.read_current(key),
                versions[-1]["hold"] == "ON",
                versions[-1]["tags"],
            )
            bodies = (
                [b"right", b"wrong", b"right"]
                if kind == "restored" and other != name
                else [b"right"]
            )
            if state != (
                bodies,
                None if kind == "deleted" else b"right",
                kind == "held",
                {"qc": "passed"} if kind == "tagged" else {},
            ):
                defects.append((key, other, state))
    for site in sites:
        markers = Counter(
            it["Key"] for it in site.s3.list_object_versions(Bucket=BUCKET)["DeleteMarkers"]
        )
        defects += [key for key, count in markers.items() if count > 1]
        exit_code, report = site.compare_copies()
        print(
            exit_code,
            [(it["key"], it["difference"]) for it in report["differences"] + report["notes"]],
            report["errors"],
        )
        defects += ["compare"] * bool(exit_code)
finish_case("defects", defects, not defects)
