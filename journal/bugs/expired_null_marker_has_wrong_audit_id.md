# An expired `null` delete marker is logged with an internal id

- **Found by** the client tester, a model.
- **Symptom.** The line had a version id that no client had seen.
- **Cause.** It took the id from the deletion's result, which for a removed marker repeats the unique id of the request.
- **Fix.** Only an added marker takes its id from the result.
- **Tests.** `expiry_of_a_null_delete_marker_has_that_version_id`. It failed before the fix, and the tester's script now passes.
