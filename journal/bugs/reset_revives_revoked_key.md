# A revoked key worked again after a reset

**Found by:** the operator tester, a model.

**Symptom:** The 3 survivors had missed the revocation, and the key read a master.

**Cause:** Only the replaced disks had the revocation, and the reset took the survivors' list for complete.

**Fix:** The list of revoked keys records the [gap](../../docs/retirement.md#unconfirmed-records). Until a salvage or
`confirm-records`, every key but the signer of the reset is refused. Requests read that list anyway. Ending the suspension with
`erase-retired` would have needed no new command, but would have made operators erase old data to start their clients.

**What has no fix:** Survivors that were all rolled back have exactly the files of a history without the revocation. So do 8
rolled-back disks, which serve without any reset. No node can detect that every copy of a change is gone. A gap after every reset
would only refuse the valid keys of the other history as well, until the operator confirms the same list.

**Cost:** Clients wait for that command. A list with a gap has format version 2, so below cluster version 4 a reset opens none.

**Test:** `revoked_key_neither_resets_the_set_nor_works_afterwards` in `crates/barrow/tests/cluster/outdated_survivors.rs`. It fails with the fix reverted.
