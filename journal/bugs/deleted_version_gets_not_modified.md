# The date of a deleted version validated its predecessor

- **Found by** the history tester and the clients tester, both models.
- **Symptom.** After the newest version of a key was deleted, `If-Modified-Since` with its date got 304, so a cache kept the deleted content.
  `If-Unmodified-Since` with that date also passed.
- **Cause.** The conditions compared only with the date of the current object, which had gone back.
- **Fix and cost.** Those of [a replacement within one second](if_modified_since_misses_replacement.md): the record keeps the deleted version's date.
- **Test.** `date_of_a_deleted_version_does_not_validate_its_predecessor` in `s3_api/dates.rs`.
