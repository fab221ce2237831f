# Concurrent identical PutObjects without `overwrite` got 503

- **Found by** the tester of the fixes, a model.
- **Symptom.** Up to 16 of 48 clients that sent the same file failed after 12 s.
- **Cause.** Each publication outdated the [comparison](identical_put_of_lost_object_stores_nothing.md) of all others, which then read both objects again.
- **Fix.** A request compares once. The result holds for any later object with the same size, digests and attributes.
- **Cost.** It does not notice an MD5 collision that a client with `overwrite` stores during the request.
- **Test.** `concurrent_identical_puts_do_not_outdate_each_other` in the simulation's `scheduled/hot_keys.rs`.
