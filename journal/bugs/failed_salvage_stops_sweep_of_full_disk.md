# A lost manifest ends every sweep of a full disk

- **Found by** the fix tester, a model.
- **Symptom.** After a salvage had run out of space, the files of deleted objects stayed, and the set kept answering 507.
- **Cause.** [Trimming on a full disk](full_disk_keeps_replaced_parts.md) loads the manifest. The sweep took that failure for an outage of the set.
- **Fix.** The sweep skips such an object.
- **Tests.** `lost_manifest_does_not_end_the_sweep_of_a_full_disk`. It failed before the fix, and the tester's script now passes.
