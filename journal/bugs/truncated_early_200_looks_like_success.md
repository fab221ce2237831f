# A failure after an early 200 looked like success

- **Found by** the clients tester, a model.
- **Symptom.** Behind nginx, a node crashed during a slow Complete, and `aws s3 mv` deleted the only copy. Version 3.901 of the SDK for JavaScript also missed an `<Error>` after byte 3,000 of an early 200.
- **Cause.** nginx speaks HTTP/1.0 to its servers by default. Such a response ends when the connection does, so a truncation is invisible.
- **Fix.** Neither HTTP/1.0 nor that SDK gets an early 200.
- **Cost.** Such a proxy needs a response timeout above the longest copy.
- **Tests.** `early_200_is_sent_only_where_a_later_failure_is_noticed` in `s3_api/framing.rs`. The tester's scripts were lost, so the real proxy and SDK were not run again.
