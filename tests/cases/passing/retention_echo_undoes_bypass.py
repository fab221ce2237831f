"""Two-way replication. A client of the first site sets a GOVERNANCE retention by mistake, and removes it with the bypass
header, while the link from the second site is down. Nobody changes anything at the second site. The removal must last.

--control: the link stays up.
"""

import time

from harness import BUCKET, finish_case
from sites import IS_CONTROL, Site, build_rule, get_future_date

with Site(0) as first, Site(1) as second:
    first.enable_versioning(has_lock=True), second.enable_versioning(has_lock=True)
    first.add_remote("dr", second, "first-site")
    link = second.add_remote("home", first, "second-site")
    first.put_rules(build_rule("dr")), second.put_rules(build_rule("home"))
    first.put_version("film", b"master")
    first.wait_until_idle(), second.wait_until_idle()
    if not IS_CONTROL:
        link.disconnect()
    first.s3.put_object_retention(
        Bucket=BUCKET,
        Key="film",
        Retention={"Mode": "GOVERNANCE", "RetainUntilDate": get_future_date(3650)},
    )
    time.sleep(2)
    first.s3.put_object_retention(
        Bucket=BUCKET, Key="film", Retention={}, BypassGovernanceRetention=True
    )
    assert "ObjectLockMode" not in first.head_version("film")
    if not IS_CONTROL:
        link.connect()
    first.wait_until_idle(), second.wait_until_idle()
    date = first.head_version("film").get("ObjectLockRetainUntilDate")
finish_case("retention_at_origin", date, date is None)
