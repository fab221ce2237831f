"""Two-way replication without any fault. The second bucket has a default COMPLIANCE retention of 1 day. A client of the
first site gives its version a GOVERNANCE retention of 10 years, which must stay GOVERNANCE there, with nothing pending.

--case=documented (default): the second site's key has the documented rights. --case=bypass: also `bypass_governance`.
--control: the second bucket has no default retention.
"""

import time

import sites
from harness import BUCKET, finish_case
from sites import IS_CONTROL, Site, build_rule, get_case, get_future_date

with Site(0) as first, Site(1) as second:
    first.enable_versioning(has_lock=True), second.enable_versioning(has_lock=True)
    if not IS_CONTROL:
        second.s3.put_object_lock_configuration(
            Bucket=BUCKET,
            ObjectLockConfiguration={
                "ObjectLockEnabled": "Enabled",
                "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}},
            },
        )
    if get_case("documented") == "bypass":
        sites.RIGHTS += ",bypass_governance"
    first.add_remote("dr", second, "first-site"), second.add_remote("home", first, "second-site")
    (
        first.put_rules(build_rule("dr", existing=False)),
        second.put_rules(build_rule("home", existing=False)),
    )
    version_id = first.put_version("film", b"master")
    first.wait_until_idle(), second.wait_until_idle()
    first.s3.put_object_retention(
        Bucket=BUCKET,
        Key="film",
        Retention={"Mode": "GOVERNANCE", "RetainUntilDate": get_future_date(3650)},
    )
    time.sleep(15)
    heads = [site.head_version("film") for site in (first, second)]
    for head in heads:
        print(
            {
                name: str(head.get(name))
                for name in ("ObjectLockMode", "ObjectLockRetainUntilDate", "ReplicationStatus")
            }
        )
    print([line for line in second.run_admin("status").stdout.splitlines() if "home" in line])
    result = [heads[0]["ObjectLockMode"], heads[1].get("ReplicationStatus")]
finish_case("mode_at_origin_and_status_of_replica", result, result == ["GOVERNANCE", "REPLICA"])
