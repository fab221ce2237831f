# A read-only holder did not count after a change of the key

**Found** by a tester of the fixes, a model.

**Symptom.** One disk became read-only, another was rebuilt, and 4 stopped. GET got 503, while `at-risk` said `readable`.

**Cause.** The repair changed the key's register, which the read-only disk could not store, and a read needed 8 equal votes. `at-risk` counted only shards.

**Fix.** A disk that cannot store a change has its peers write it back and mark it as committed. Its outdated vote then counts in the read. If a serving disk of the set is
behind, full or failing, `at-risk` also reads each object's record, and says `unavailable` if that fails.

**Cost.** While a disk cannot write, each change of its set is followed by three more rounds in the background.

**What remains.** Without a mark, 7 disks with the new value and one with the old can result from two histories. In one, the 4 absent disks have the value and it was
acknowledged, so the old value is wrong. In the other, it reached only those 7, and a rollback of 3 of them lets a later read return the old value, so the new one is wrong.
Only 503 is right in both. Marking every change before its acknowledgement would tell them apart, but costs every write a third round, so it was rejected.

**Tests.** `read_only_disks_count_in_the_read_of_a_change_that_they_missed`, the model check `read_of_a_commit_mark_is_linearizable`, and
`object_is_not_readable_if_its_eighth_holder_cannot_confirm_its_record`. `seven_disks_and_a_full_one_serve_the_changes_that_it_missed` is expected to fail.
