"""The surviving first site has a lifecycle rule for noncurrent versions, which step 1 of the failback leaves in force.

It deletes a version after the second site has verified it, so the runbook's `until barrow admin compare` never ends.
--control: the first site's rule is deleted in step 1.
"""

import time

from harness import BUCKET, finish_case
from sites import IS_CONTROL, SHORT_LIFECYCLE, Site, build_rule, run_failover, start_failback

with Site(0, settings=SHORT_LIFECYCLE) as first, Site(1) as second:
    first.enable_versioning(), second.enable_versioning()
    first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    rule = {
        "Status": "Enabled",
        "Filter": {},
        "NoncurrentVersionExpiration": {"NoncurrentDays": 10},
    }
    first.s3.put_bucket_lifecycle_configuration(
        Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule]}
    )
    first.put_version("film", b"cut 1"), first.put_version("film", b"cut 2")
    first.wait_until_equal()
    start_failback(first, second, run_failover(first, second))
    if IS_CONTROL:
        first.s3.delete_bucket_lifecycle(Bucket=BUCKET)
    # The copy of the backlog in step 2 takes this long.
    time.sleep(40)
    exit_codes = []
    for _ in range(4):
        exit_code, report = second.compare_copies()
        exit_codes.append(exit_code)
        time.sleep(10)
    print(report)
finish_case("exit_codes_of_compare", exit_codes, exit_codes[-1] == 0)
