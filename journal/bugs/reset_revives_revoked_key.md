# A revoked key worked again after a reset

**Found by:** the operator tester, a model.

**Symptom:** The 3 survivors had missed the revocation, and the key read a master.

**Cause:** Only the replaced disks had the revocation, and the reset took the survivors' list for complete.

**Fix:** The list of revoked keys records the [gap](../../CHANGELOG.md#050). Until a salvage or
`confirm-records`, every key but the signer of the reset is refused. Requests read that list anyway. Ending the suspension with
`erase-retired` would have needed no new command, but would have made operators erase old data to start their clients.

**What has no fix:** 4 or more survivors that were all rolled back. Take two histories that are equal until a time t. In A, no request
follows, and 8 disks are lost. In B, a key is revoked, the same 8 disks are lost, and the other 4 return to their state at t. All nodes restart in
both. Every file and message is then equal, so the reset does the same in both, and the key must work in A but not in B. B is outside the fault
model, because every disk with the change has lost it.

**Attempt:** The only safe answer for B is to suspend the keys in A too. A build that opened a gap after every reset of all sets refused
the revoked key. But after an ordinary loss of 5 disks it also enabled versioning, and `one_old_disk_and_seven_survivors_restore_what_has_not_changed`
and `every_lost_object_is_listed_and_only_unchanged_ones_are_deleted` failed. It would not help with 8 rolled-back disks either, which serve without a reset.

**Cost:** Clients wait for that command. A list with a gap has format version 2, so below cluster version 4 a reset opens none.

**Test:** `revoked_key_neither_resets_the_set_nor_works_afterwards` in `crates/barrow/tests/cluster/outdated_survivors.rs`. It fails with the fix reverted.
