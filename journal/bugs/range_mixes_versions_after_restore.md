# A range with `If-Unmodified-Since` mixed two versions after a restore

- **Found by** the fixes tester, a model.
- **Symptom.** Versions A and B shared a second. After a later version was added and deleted, a range with A's date returned B's bytes.
- **Cause.** The key kept only the latest date of its former versions, so the deleted one hid A's.
- **Fix.** The key also keeps the latest second that two versions shared. Refusing every such range of a restored version would need no field, but would fail its downloads for good.
- **Cost.** One field in version 4 of the key record. A restored version from before that second gets the 412 too.
- **Tests.** `restored_version_continues_no_range_of_its_predecessor` in `s3_api/dates.rs`.
