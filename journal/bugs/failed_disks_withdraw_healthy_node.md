# Failed disks withdrew a healthy node from the load balancer

**Found by:** the stress tester, a model.

**Symptom:** With 32 parts waiting for a set without a quorum, 19 of 20 health checks failed.

**Cause:** The queue delay counted requests that would wait as long on any node.

**Fix:** It counts only requests whose set has room, while every permit is in use.

**Cost:** A node that alone sees a set as busy or down is no longer withdrawn for that.

**Test:** `requests_that_wait_for_a_quorum_withdraw_no_node` in `crates/barrow/tests/cluster/s3_api/health.rs`.
