"""Two sites replicate to each other, and both write one key while the links are down. After they have converged, a client
sets a GOVERNANCE retention on the current version at the site that wrote it, and removes it with the bypass header while
the link back to that site is down. The removal must last.

--case=restore: the duplicate arises without a fault, because the second site writes a newer version and deletes it.
--control: the second write follows the replication of the first, so that no duplicate arises.
"""

from harness import BUCKET, finish_case
from sites import IS_CONTROL, Site, build_rule, get_case, get_future_date


def wait_until_idle():
    for site in [first, second] * 2:
        site.wait_until_idle()


with Site(0) as first, Site(1) as second:
    first.enable_versioning(has_lock=True), second.enable_versioning(has_lock=True)
    link_to_second = first.add_remote("dr", second, "first-site")
    link_to_first = second.add_remote("home", first, "second-site")
    first.put_rules(build_rule("dr")), second.put_rules(build_rule("home"))
    if IS_CONTROL:
        second.put_version("film", b"older")
        wait_until_idle()
        first.put_version("film", b"newer")
    elif get_case("concurrent") == "restore":
        first.put_version("film", b"master")
        wait_until_idle()
        version_id = second.put_version("film", b"mistake")
        wait_until_idle()
        second.delete_version("film", version_id)
    else:
        link_to_second.disconnect(), link_to_first.disconnect()
        second.put_version("film", b"older")
        first.put_version("film", b"newer")
        link_to_second.connect(), link_to_first.connect()
    wait_until_idle()
    for site in [first, second]:
        print([(it["body"], it["status"]) for it in site.describe_versions("film")])
    link_to_first.disconnect()
    target = {"Bucket": BUCKET, "Key": "film"}
    retention = {"Mode": "GOVERNANCE", "RetainUntilDate": get_future_date(3650)}
    first.s3.put_object_retention(**target, Retention=retention)
    first.wait_until_idle()
    first.s3.put_object_retention(**target, Retention={}, BypassGovernanceRetention=True)
    assert "ObjectLockMode" not in first.head_version("film")
    link_to_first.connect()
    wait_until_idle()
    date = first.head_version("film").get("ObjectLockRetainUntilDate")
finish_case("retention_after_removal", date, date is None)
