# The refusal of another request confirmed a delayed DeleteObjects

- **Found by** the third clients tester, a model, as a lead.
- **Symptom.** A delayed DeleteObject was refused. A DeleteObjects with the same delay, which listed that key among others, then deleted the later writes of all its keys.
- **Cause.** The [retry of a refused request](delayed_write_undoes_later_write.md) was recognized by the deletion of one key, and confirmed the whole request.
- **Fix.** A stale key also records a digest of the request's entries, and the retry must match both.
- **Cost.** Such a refusal takes two of the key's 1,024 entries. No format changes.
- **Test.** `refusal_of_another_request_confirms_no_delayed_deletion` in `s3_api/bulk_deletions.rs`.
