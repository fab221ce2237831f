"""A version that is retained until the largest date of Python or .NET stays PENDING, and raises the alerts for good.

With --control, the date is one millisecond earlier.
"""

import datetime
import time

from harness import BUCKET, finish_case
from sites import IS_CONTROL, Site, build_rule

with Site(0) as first, Site(1) as second:
    for site in (first, second):
        site.enable_versioning(has_lock=True)
    first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    date = datetime.datetime.max.replace(tzinfo=datetime.UTC) - datetime.timedelta(
        milliseconds=IS_CONTROL
    )
    first.put_version("film", b"master")
    first.s3.put_object_retention(
        Bucket=BUCKET, Key="film", Retention={"Mode": "COMPLIANCE", "RetainUntilDate": date}
    )
    time.sleep(25)
    head = first.head_version("film")
    print(
        f"requested={date} stored={head['ObjectLockRetainUntilDate']} status={head['ReplicationStatus']}"
    )
    print(
        *(line for line in first.run_admin("status").stdout.splitlines() if "failing" in line),
        sep="\n",
    )
finish_case(
    "pending_versions",
    int(head["ReplicationStatus"] != "COMPLETED"),
    head["ReplicationStatus"] == "COMPLETED",
)
