"""A delete marker counts as replicated, and is never sent, if the remote's reverse proxy answers 404 during an outage.

Some proxies answer 404 to everything while a backend has no route. With --control, the proxy answers 503.
"""

import time

from faulty_proxy import add_proxied_remote
from harness import finish_case
from sites import IS_CONTROL, Site, build_rule

with Site(0) as first, Site(1) as second:
    for site in (first, second):
        site.enable_versioning()
    proxy = add_proxied_remote(first, second)
    first.put_rules(build_rule("dr", markers=True))
    first.put_version("film", b"withdrawn master")
    first.wait_until_equal()
    proxy.create_response = lambda method, target: (
        (503, b"no available server") if IS_CONTROL else (404, b"404 page not found")
    )
    first.delete_version("film")
    time.sleep(3)
    proxy.create_response = lambda method, target: None
    first.wait_until_idle()
    time.sleep(12)
    current = second.read_current("film")
    print(
        f"remote_current={current} status_exit_code={first.get_status_code()} compare={first.compare_copies()}"
    )
finish_case("dropped_markers", int(current is not None), current is None)
