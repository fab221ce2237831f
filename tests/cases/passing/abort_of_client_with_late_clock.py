"""A client whose clock is 60 s behind creates an upload and aborts it at once. Nobody else uses the key.

--control: the clock is right.
"""

import time

from harness import describe_reply, finish_case
from sites import IS_CONTROL, Site

with Site(0) as site:
    read_time = time.gmtime
    time.gmtime = lambda *_: read_time(time.time() - (0 if IS_CONTROL else 60))
    statuses = []
    for index in range(3):
        key = f"film{index}"
        upload_id = site.create_upload(0, key)
        assert site.upload_part(0, key, upload_id, 1, b"part").status == 200
        replies = [site.send_request(0, "DELETE", key, {"uploadId": upload_id})]
        while replies[-1].status != 204 and len(replies) < 6:
            time.sleep(0.3 * index)
            replies.append(site.send_request(0, "DELETE", key, {"uploadId": upload_id}))
        print([describe_reply(it) for it in replies])
        statuses.append(replies[0].status)
    site.create_upload(0, "open")
    print("DeleteBucket:", [site.send_request(0, "DELETE", "").status for _ in range(3)])
finish_case("first_statuses", statuses, statuses == [204] * 3)
