# The expiry of an outdated object superseded its replacement

**Found by:** the recovery tester, a model.

**Symptom:** A reset restored a replaced object from 3 outdated survivors, and a rule expired it. Salvage then called the
newer object `superseded`.

**Cause:** The expiry was logged as a deletion of whichever version is `null`. So was `delete-lost`. With versioning, the rule's
delete marker counted as a later write.

**Fix:** A rule, and a deletion by unique id, log only that version. A rule's marker above a restored version takes the
next sequence, so a salvaged replacement is newer.

**Cost:** None.

**Test:** `expiry_of_an_outdated_version_leaves_its_replacement_current` and
`deletion_of_an_outdated_null_version_by_its_unique_id_spares_its_replacement` in
`crates/protocol/src/records/key/restoration/tests.rs`.
