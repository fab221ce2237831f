# A delayed DeleteObjects deleted an object that was written while it ran

- **Found by** a tester of the fixes, a model.
- **Symptom.** The request arrived 60 s after its signature. A PutObject of its last key got 200 after its first deletion, and was then deleted.
- **Cause.** If the [first pass](stale_key_repeats_whole_delete_objects.md) found no stale key, or took 25 s, no deletion compared the signatures again.
- **Fix.** Only the retry of a refused request skips that comparison.
- **Cost.** A key that becomes stale during the request fails it with 500. A retry without an invocation id then adds a second delete marker to the other keys.
- **Test.** `delayed_request_deletes_no_object_that_is_written_while_it_runs` in `s3_api/bulk_deletions.rs`.
