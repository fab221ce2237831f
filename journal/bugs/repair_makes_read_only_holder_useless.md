# `at-risk` called an object readable whose eighth holder was read-only

**Found** by a tester of the fixes, a model.

**Symptom.** One disk became read-only, another was rebuilt, and 4 stopped. GET got 503, while `at-risk` said `readable`.

**Cause.** The repair changed the key's register, which the read-only disk could not store. `at-risk` counted only shards.

**Fix.** If a serving disk of the set is behind, full or failing, `at-risk` also reads each object's record, and says `unavailable` if that fails.

**Still open.** The GET fails, and no fix was attempted. A read needs 8 disks that have durably accepted the record. With 7, a later
read from other disks could return an older one.

**Test.** `object_is_not_readable_if_its_eighth_holder_cannot_confirm_its_record` in `scheduled/holder_counts.rs`.
