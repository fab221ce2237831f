# An interrupted PutObject kept an absent key on a full set

- **Found by** the fourth history tester, a model.
- **Symptom.** After a gateway's crash, the key got 507 although another set was empty. By reading, so did a Create directly after the deletion of a key's last version.
- **Cause.** A hidden upload or an unflushed deletion made the record nonempty, so the key could not move.
- **Fix.** If its set is full, placement first flushes such a record and aborts the PutObjects that no gateway confirms.
- **Test.** `interrupted_put_does_not_keep_its_key_on_a_full_set` and `key_leaves_a_full_set_directly_after_the_deletion_of_its_last_version`
  in the simulation's `scheduled/placement.rs`.
