# Concurrent changes of a bucket get 503 as stale

- **Found by** the fix tester, a model.
- **Symptom.** With 6 writers of one bucket's tags, correct clocks and 50 ms of disk latency, 13 of 24 requests got a retryable 503.
- **Cause.** Changes of a bucket take turns in no particular order. One that has lost for 3 s is [no longer prompt](delayed_bucket_change_undoes_later_one.md).
- **Failed attempt.** The 3 s restarted with each of the gateway's attempts. In the simulation, a change then overwrote one that was signed at least 3 s later, and others were still refused.
- **Why the refusal stays.** The later change may come from the same client, which has timed out behind a proxy and reverted its change. The gateway sees the same
  as with two clients. Applying the first change could then restore a lifecycle rule that deletes versions. A queue shared by all gateways would prevent
  the overtaking, but needs a new stored format, and was not built.
- **Tests.** `contended_change_undoes_none_that_can_have_followed_its_timeout` fails with that attempt.
  `concurrent_changes_with_correct_clocks_are_not_stale` is expected to fail. Both are in `scheduled/buckets.rs`.

Release 0.5.0 has [replaced this mechanism](../request-order.md), and names the tests that replace those above.
