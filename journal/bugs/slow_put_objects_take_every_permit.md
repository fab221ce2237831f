# Slow clients held every permit

**Found by:** the stress tester, a model.

**Symptom:** Beside 128 PutObjects at 40 kB/s, a healthy part got `SlowDown` after 50 s. The load tester saw the same with parts above the minimum rate.

**Cause:** Only a multipart upload counted as slow, and only after one of its bodies had failed the minimum rate.

**Fix:** An upload or a PutObject client counts as slow as soon as a body has been awaited for 5 s, or lags by 1 s. Slow clients leave a quarter of
the permits, and their permits do not count toward their set's share for other clients.

A share alone does not help while clients that were not known to be slow have all permits: a part of 64 MiB at 300 kB/s keeps one for 224 s.
So a request that has waited for 3 s evicts a body beyond that share. Beside 64 such parts, a healthy one took at most 8.6 s, and before got `SlowDown`.

**Cost:** Slow clients together get 24 of a node's 32 permits while others wait, and further bodies can time out in the queue. A body above the minimum
rate can lose an attempt. [A later fix](slow_share_starves_requests_beside_free_permits.md) has narrowed both.

**Test:** `crates/barrow/tests/cluster/s3_api/slow_bodies.rs`, and the tests of slow bodies in `crates/admission/src/scheduler/tests/shares.rs`.
