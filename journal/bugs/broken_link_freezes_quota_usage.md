# A broken link froze one node's view of a quota

- **Found by** the tester of a studio's administration, a model. Script: `broken_link_freezes_quota_usage`.
- **Symptom.** A node that one set's coordinator could not reach refused writes to an empty bucket, and accepted them at 250% of the quota.
- **Cause.** Reports were only pushed, and a node asked its peers once.
- **Fix.** It asks them every 10 s while a set's report is overdue, in the background.
- **Cost.** While a quota exists and a set is down, each node calls every other once in 10 s.
- **Test.** `node_that_misses_the_reports_of_one_set_gets_them_from_its_peers` in the simulation.
