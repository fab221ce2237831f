# A reset erased the copy of a running drain

- **Found by** a tester, a model, with `reset_erases_drain_copy.py`.
- **Symptom.** The spare had the eighth shard of 6 objects before the reset, and none 15 s after it.
- **Cause.** With fewer than 3 sets, the reset of set 0 ends the drains, and a spare erased every copy without a
  reservation.
- **Fix.** The copy's marker names the set's generation. A copy of a retired generation is old data, which only
  `erase-retired` deletes. No copy is erased while its set cannot be read, because that set may be about to be reset.
- **Cost.** The marker's name changes with cluster version 6. A drain that outlasts a reset begins again on another
  spare.
- **Test.** `copy_of_a_drain_outlasts_the_reset_of_its_set_until_it_is_erased` in
  `crates/barrow/tests/cluster/spares/old_data.rs`.
