# Without `overwrite`, PutObject ignored `If-None-Match` with an ETag

- **Found by** the clients tester, a model.
- **Symptom.** The same body with `If-None-Match` of the current ETag got 200.
- **Cause.** The missing right replaced the condition with `*`, which an identical object was exempt from.
- **Fix.** A request with a condition of its own has no such exemption, and is refused. It costs nothing.
- **Test.** `upload_only_key_can_repeat_a_put_but_change_nothing` in `s3_api/repeats.rs` covers `*`, and
  `identical_put_with_a_failing_condition_is_refused` in `s3_api/identical_puts.rs` an ETag.
