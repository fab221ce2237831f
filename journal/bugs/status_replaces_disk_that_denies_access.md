# Status advised replacing a new disk with the wrong owner

- **Found by** the fourth operator tester, a model.
- **Symptom.** Before `chown`, status advised replacing the disk for `Permission denied`.
- **Cause.** Every `failed` disk got that advice.
- **Fix.** For this error, status advises correcting the owner.
- **Test.** `disk_that_denies_access_needs_no_replacement`.
