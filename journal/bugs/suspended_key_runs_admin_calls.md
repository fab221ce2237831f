# A suspended key listed uploads and injected faults

**Found by:** the operator tester, a model.

**Symptom:** After a reset with 3 survivors, a revoked key got 403 for S3 requests, but ran `status`, `uploads` and `fault`.

**Cause:** The calls that work without a quorum never checked the suspension, even with one.

**Fix:** They check it whenever a set has answered. `fault` also needs [the proof of every admin key](revoked_admin_key_resets_set.md) otherwise.

**Test:** `revoked_key_neither_resets_the_set_nor_works_afterwards` in `crates/barrow/tests/cluster/outdated_survivors.rs`. It fails with the fix reverted.
