# Concurrent identical PutObjects without `overwrite` got 503

- **Found by** the tester of the fixes, a model.
- **Symptom.** Up to 16 of 48 clients that sent the same file failed after 12 s.
- **Cause.** Each publication outdated the [comparison](identical_put_of_lost_object_stores_nothing.md) of all others, which then read both objects again.
- **Fix.** A request compares once. The key record names the first and last upload of a series of identical objects, and the result holds for that series.
  The first attempt let it hold for any object with equal digests. The reviewer of the changed tests, a model, found that the request then
  replaced an MD5 collision that a client with `overwrite` had stored meanwhile.
- **Cost.** Two upload ids in the record of such a key. Until the cluster writes version 4, concurrent repetitions can still get 503.
- **Test.** `concurrent_identical_puts_do_not_outdate_each_other` in the simulation's `scheduled/hot_keys.rs`, and
  `object_is_replaced_as_identical_only_after_a_comparison_with_its_bytes`.
