# A repeated copy answered another date

- **Found by** CI, where `repeated_invocation_gets_its_answer_and_undoes_no_later_write` failed once. The tester of known bugs, a model, reproduced it.
- **Symptom.** After quick overwrites of the target, the retry of a CopyObject answered a `LastModified` 1 s later than the first attempt.
- **Cause.** The date that a response showed depended on the time of the response.
- **Fix.** Every response shows the stored date, which is [never in the future](s5cmd_skips_overwritten_object.md). It costs nothing.
- **Test.** `rapid_replacements_have_rising_dates_that_are_never_in_the_future` compares the date of each copy with that of a later listing.
