"""Two-way replication. The first site deletes its newest version, and its lifecycle rule then expires the restored one, while
the link from the second site is down. No client writes at the second site, which must return no version.

--control: the link stays up.
"""

import time

from harness import BUCKET, finish_case, wait_until
from sites import IS_CONTROL, SHORT_LIFECYCLE, Site, build_rule

with Site(0, settings=SHORT_LIFECYCLE) as first, Site(1) as second:
    first.enable_versioning(), second.enable_versioning()
    first.add_remote("dr", second, "first-site")
    link = second.add_remote("home", first, "second-site")
    first.put_rules(build_rule("dr")), second.put_rules(build_rule("home"))
    first.put_version("film", b"old")
    newest_id = first.put_version("film", b"new")
    first.wait_until_idle(), second.wait_until_idle()
    if not IS_CONTROL:
        link.disconnect()
    first.delete_version("film", newest_id)
    first.wait_until_idle()
    time.sleep(2)
    first.s3.put_bucket_lifecycle_configuration(
        Bucket=BUCKET,
        LifecycleConfiguration={
            "Rules": [{"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}]
        },
    )
    wait_until(lambda: first.read_current("film") is None, 60, "the expiry", 0.5)
    # With the default `garbage.lifecycle_day`, a returned version would stay for the rule's days.
    first.s3.delete_bucket_lifecycle(Bucket=BUCKET)
    if not IS_CONTROL:
        link.connect()
    second.wait_until_idle(), first.wait_until_idle()
    versions = [
        (it["body"], it["is_current"], it["status"]) for it in first.describe_versions("film")
    ]
finish_case("versions_at_origin", versions, len(versions) == 1 and not versions[0][1])
