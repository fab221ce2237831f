"""The second site has its own lifecycle rule, as replication.md advises. The first site has none.

After the `import-buckets` of the runbook's "Failover", a new master must not expire. In the control run the first site
has an unrelated rule. A lifecycle day lasts 3 s.
"""

import time

from harness import Cluster, finish_case
from operator_common import create_client, parse_arguments, print_command

arguments = parse_arguments(__doc__)
settings = ['garbage.lifecycle_day="3s"', 'garbage.sweep_interval="1s"', "faults.enabled=true"]
with (
    Cluster(arguments.program, 21000, 4, 3) as first_site,
    Cluster(arguments.program, 21100, 4, 3, settings) as second_site,
):
    first, second = create_client(first_site), create_client(second_site)

    def put_rule(client, **actions):
        client.put_bucket_lifecycle_configuration(
            Bucket="masters",
            LifecycleConfiguration={"Rules": [{"Status": "Enabled", "Filter": {}, **actions}]},
        )

    for client in (first, second):
        client.put_bucket_versioning(
            Bucket="masters", VersioningConfiguration={"Status": "Enabled"}
        )
    put_rule(second, NoncurrentVersionExpiration={"NoncurrentDays": 1})
    if arguments.control:
        put_rule(first, AbortIncompleteMultipartUpload={"DaysAfterInitiation": 7})
    path = first_site.directory / "buckets.json"
    path.write_text(first_site.run_command("admin", "export-buckets").stdout)
    print_command(
        second_site, "admin", "import-buckets", str(path), "--without", "replication,notification"
    )
    for body in (b"master", b"wrong upload"):
        second.put_object(Bucket="masters", Key="master", Body=body)
    time.sleep(12)
    version_count = len(second.list_object_versions(Bucket="masters")["Versions"])
finish_case("version_count", version_count, version_count == 2)
