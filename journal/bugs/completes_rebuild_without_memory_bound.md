# Completes that rebuilt shards took unbounded memory

**Found by** the core tester, a model.

**How it showed.** 48 Completes that each had to rebuild 8 parts took 9 GiB on one node.

**Cause.** Each request limited its own rebuilds, and no budget limited their sum. A Complete whose client had left also
returned its permit while it ran on, so the pool did not limit their number.

**Fix.** Every rebuild of Complete, backfill and repair first reserves its memory. A node has 768 MiB for those at the clients'
priority and as much for the others, and one set may take half of each. The permit now belongs to the request, which the
detached work owns.

**Cost.** A node rebuilds at most 13 large parts of one set and class at a time.

**Tests.** `concurrent_rebuilds_share_one_memory_budget` and `complete_keeps_its_permit_after_its_client_has_left`.
