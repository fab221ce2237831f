"""The first site stays below its quota by deleting old versions. The second site keeps all copies, as it should.

The failover of the runbook imports that quota, which the copies exceed. --control: the bucket has no quota.
"""

import time

from botocore.exceptions import ClientError
from harness import BUCKET, finish_case
from sites import IS_CONTROL, Site, build_rule, run_checked, run_failover

with Site(0) as first, Site(1) as second:
    first.enable_versioning(), second.enable_versioning()
    first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    if not IS_CONTROL:
        run_checked(first, "set-quota", BUCKET, "5MB")
    previous_id = None
    for _ in range(8):
        version_id = first.put_version("film", bytes(1_000_000))
        first.wait_until_equal()
        if previous_id:
            first.delete_version("film", previous_id)
        previous_id = version_id
    run_failover(first, second)
    time.sleep(35)
    try:
        second.put_version("sequel", b"master")
        result = "accepted"
    except ClientError as error:
        result = error.response["Error"]["Code"]
    print(run_checked(first, "usage"), run_checked(second, "usage"), sep="")
finish_case("write_after_failover", result, result == "accepted")
