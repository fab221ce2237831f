# The reset of a full set dropped locked keys, and exited with 0

- **Found by** a tester, a model, with `reset_of_full_set_answers_404_for_locked_keys.py`.
- **Symptom.** 226 of 354 keys answered 404 after the reset, among them all 54 masters under a compliance retention. A
  repetition was refused, because the set served.
- **Cause.** The fix of [the reset that never finished](reset_of_full_set_never_finishes.md) ended the import at half of
  the reserve, and activated the set with a note.
- **Fix.** The reset estimates the records' size before it retires a disk. If the import still fills the set, it fails
  and the successor stays pending. Only `--omit-keys` activates it. See [the decision](../reset-omissions.md).
- **Cost.** One scan of one old disk's index for each reset. A full set stays out of service until the operator adds
  space or accepts the omission. `reset_of_full_set_never_finishes.py` expects a set that serves, so it now passes
  `--omit-keys`.
- **Test.** `reset_refuses_full_survivors_or_leaves_keys_to_an_export` and
  `reset_that_fills_its_set_stays_pending_until_larger_disks_take_all_keys` in
  `crates/barrow/tests/cluster/full_reset.rs`. The simulation's operator first resets without the flag, and fails if
  that omits a key.
