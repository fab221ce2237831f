# One stale key made DeleteObjects apply twice

- **Found by** the tester of the fixes, a model.
- **Symptom.** `mc rm` from a client whose clock was behind added 39 delete markers to 20 keys, and `mc undo` restored one object.
- **Cause.** The [refusal of stale requests](delayed_write_undoes_later_write.md) failed the request after it had deleted the other keys, and mc sends no invocation id.
- **Fix.** A request that is not prompt checks all its keys before it deletes any.
- **Cost.** Such a request takes two swaps for each key.
- **Test.** `stale_key_makes_no_other_key_get_two_delete_markers` in `s3_api/bulk_deletions.rs`.
