# The slow streams of one client could hold every permit

- **Found by** a review of the changed tests, and the fixes tester, both models.
- **Cause.** A stream above the minimum rate is no longer evicted, and a body's speed is unknown when it gets its permit.
- **Fix.** The possible streams of one client get at most seven eighths of the permits.
- **Cost.** Such a client runs 28 PutObjects per node instead of 32.
- **Test.** `streams_of_one_client_leave_an_eighth_of_the_permits` in the scheduler's tests.
