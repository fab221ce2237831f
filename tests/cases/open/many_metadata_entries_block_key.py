"""An object has 88 short metadata entries. The remote stores its copy, and the key then gets an ordinary version.

--control: 70 entries.
"""

import time

from harness import BUCKET, finish_case
from sites import IS_CONTROL, Site, build_rule

with Site(0) as first, Site(1) as second:
    first.enable_versioning(), second.enable_versioning()
    first.add_remote("dr", second, "first-site")
    first.put_rules(build_rule("dr"))
    headers = {f"x-amz-meta-k{index}": "v" for index in range(70 if IS_CONTROL else 88)}
    assert first.send_request(0, "PUT", "film", body=b"first", headers=headers).status == 200
    first.put_version("film", b"second")
    time.sleep(30)
    print(
        *(line for line in first.run_admin("status").stdout.splitlines() if "remote dr" in line),
        sep="\n",
    )
    print("copies:", len(second.s3.list_object_versions(Bucket=BUCKET).get("Versions", [])))
    status = first.head_version("film")["ReplicationStatus"]
finish_case("status_of_later_version", status, status == "COMPLETED")
