"""The bucket's default retention is COMPLIANCE for 7 years. A version's own retention ends before a failover.

The failback to a new cluster must not lock it again. --control: its retention has not ended.
"""

import time

from harness import BUCKET, finish_case
from sites import (
    IS_CONTROL,
    Site,
    build_rule,
    finish_failback,
    get_future_date,
    run_failover,
    start_failback,
)

with Site(0) as first, Site(1) as second, Site(2) as rebuilt:
    first.enable_versioning(has_lock=True), second.enable_versioning(has_lock=True)
    first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    lock = {
        "ObjectLockEnabled": "Enabled",
        "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Years": 7}},
    }
    first.s3.put_object_lock_configuration(Bucket=BUCKET, ObjectLockConfiguration=lock)
    until = get_future_date(1 if IS_CONTROL else 10 / 86400)
    first.put_version(
        "film", b"master", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=until
    )
    first.wait_until_equal()
    time.sleep(12)
    settings_path = run_failover(first, second)
    start_failback(rebuilt, second, settings_path)
    finish_failback(rebuilt, second, settings_path)
    time.sleep(10)
    added_days = [
        (site.head_version("film").get("ObjectLockRetainUntilDate", until) - until).days
        for site in (rebuilt, second)
    ]
finish_case("added_days_of_retention_at_both_sites", added_days, added_days == [0, 0])
