# A full set cannot release the legal hold of a small version

- **Found by** the client tester, a model.
- **Symptom.** Below a quarter of the reserve, 19 of 40 releases got 500, so those versions could not be deleted.
- **Cause.** The change copies the noncurrent inline version into the key's record until it is flushed, and the disks refused that growth.
- **Fix.** They accept it as a step of a deletion.
- **Tests.** `set_without_a_reserve_releases_and_deletes_held_inline_versions`. It failed before the fix, and the tester's script now passes.
