"""The first site replicates to a second and a third, and the second replicates back. A client of the second site gives
the replica of the first site's master a COMPLIANCE retention. It must reach the third site before the first says COMPLETED.

--control: the client sets the retention at the first site.
"""

from botocore.exceptions import ClientError
from harness import BUCKET, finish_case
from sites import IS_CONTROL, Site, build_rule, get_future_date

with Site(0) as first, Site(1) as second, Site(2) as third:
    sites = [first, second, third]
    for site in sites:
        site.enable_versioning(has_lock=True)
    first.add_remote("dr", second, "first-site"), first.add_remote("vault", third, "first-site")
    second.add_remote("home", first, "second-site")
    first.put_rules(build_rule("dr", Priority=1), build_rule("vault", Priority=2))
    second.put_rules(build_rule("home"))
    first.put_version("film", b"master")
    first.wait_until_idle(), second.wait_until_idle()
    retention = {"Mode": "COMPLIANCE", "RetainUntilDate": get_future_date(3650)}
    writer = first if IS_CONTROL else second
    writer.s3.put_object_retention(Bucket=BUCKET, Key="film", Retention=retention)
    for site in [second, first] * 2:
        site.wait_until_idle()
    heads = [site.head_version("film") for site in sites]
    modes = [head.get("ObjectLockMode") for head in heads]
    print("status at the first site:", heads[0].get("ReplicationStatus"))
    print("compare:", first.compare_copies())
    try:
        third.delete_version("film", heads[2]["VersionId"])
        print("the third site has deleted its copy")
    except ClientError as error:
        print(error)
finish_case("modes", modes, modes == ["COMPLIANCE"] * 3)
