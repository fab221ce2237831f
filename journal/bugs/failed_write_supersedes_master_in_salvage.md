# An unanswered write superseded the acknowledged master

**Found by:** the operator tester, a model.

**Symptom:** A PutObject reached only the 3 later survivors, and the master was tagged afterwards. After the reset, salvage kept the
failed body.

**Cause:** Two `null` versions were ordered by date, although the ballots show which was chosen.

**Fix:** Such a version is [outdated](salvage_keeps_revived_delete_marker.md), whatever its date.

**Cost:** None.

**Test:** `acknowledged_object_replaces_a_later_write_that_was_never_chosen` in
`crates/protocol/src/records/key/restoration/tests.rs`.
