# A repeated CopyObject named a source version that it had not copied

- **Script.** `repeated_copy_names_wrong_source_version`
- **Found by** the tester of the clients, a model.
- **Symptom.** The source got a new version with the same bytes between two attempts. The response named that version, whose metadata the copy lacked.
- **Cause.** The response paired the logged object of the first attempt with the retry's own source.
- **Fix.** The target's record keeps the source versions of its last 16 copies, and a response with a logged answer takes its own from there. It omits the header
  if that is absent: before cluster version 6, or after the key has moved to another set.
- **A fix that was too weak.** It always omitted the header in such a response, and the script was adapted to accept that. The script requires the header again.
- **Cost.** About 70 bytes in the record for each copy of a versioned source, and one more read for a repeated copy.
- **Test.** `test_repeated_copy_names_no_source_version_that_it_has_not_copied`.
