# An identical PutObject got no new lifecycle period and no default retention

- **Found by** the versions tester, a model.
- **Symptom.** An access key without `overwrite` sent a file again and got 200. A rule of 15 days deleted it 2 days later, and a default retention did not protect it.
- **Cause, fix and cost.** Those of [the identical PutObject of a lost object](identical_put_of_lost_object_stores_nothing.md).
- **Test.** `identical_put_is_a_new_version_with_the_default_retention` in `s3_api/identical_puts.rs`.
