# A repeated CopyObject named a source version that it had not copied

- **Script.** `repeated_copy_names_wrong_source_version`
- **Found by** the tester of the clients, a model.
- **Symptom.** The source got a new version with the same bytes between two attempts. The response named that version, whose metadata the copy lacked.
- **Cause.** The response paired the logged object of the first attempt with the retry's own source.
- **Fix.** A response with a logged answer omits `x-amz-copy-source-version-id`, unless the request has named the version. Storing the id would need a new format for a rarely read header.
- **Cost.** A program that requires the header fails after a lost response, as it does after an early 200. The script required it too. An adapted copy accepts its absence after a retry, and still fails for a wrong id.
- **Test.** `test_repeated_copy_names_no_source_version_that_it_has_not_copied`.
