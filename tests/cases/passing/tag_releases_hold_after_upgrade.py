"""The first site is upgraded before the second. It releases a hold that was set with the version, and that release is
verified. A client of the second site (0.5.0) then sets its own hold. After that site's upgrade, the first site tags the
version, which must not release the hold. --control: nobody tags the version.
"""

import os
import time

import sites
from harness import BUCKET, finish_case
from sites import IS_CONTROL, Site, build_rule

program, first = sites.BINARY, Site(0)
sites.BINARY = os.environ["BARROW_0_5_0"]
with first, Site(1) as second:
    first.enable_versioning(has_lock=True), second.enable_versioning(has_lock=True)
    first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    version_id = first.put_version("film", b"evidence", ObjectLockLegalHoldStatus="ON")
    first.wait_until_equal()
    first.put_legal_hold("film", version_id, "OFF")
    first.wait_until_equal()
    second.put_legal_hold("film", second.head_version("film")["VersionId"], "ON")
    first.put_tags("film", version_id, qc="started")
    first.wait_until_idle()
    print("before the upgrade:", second.head_version("film")["ObjectLockLegalHoldStatus"])
    second.binary = program
    second.kill_nodes(0, 1, 2), second.start_nodes(0, 1, 2)
    second.wait_until_healthy()
    time.sleep(12)
    print(first.run_admin("compare", BUCKET).stdout)
    if not IS_CONTROL:
        first.put_tags("film", version_id, qc="passed")
    first.wait_until_idle()
    status = second.head_version("film")["ObjectLockLegalHoldStatus"]
finish_case("hold_at_second_site", status, status == "ON")
