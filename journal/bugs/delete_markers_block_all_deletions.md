# Delete markers left a full set unable to delete

- **Found by** the fourth client tester, a model.
- **Symptom.** After `aws s3 rm --recursive` had added about 4,500 markers on a full set with a reserve of 2 MiB, every deletion of a master got 503 or 507.
- **Cause.** A marker counted as a deletion, although it frees nothing, grows its record and adds a version register. Markers used the whole reserve.
- **Fix.** Below 3/4 of the reserve, gateways leave a replaced version in its key's record. Below 5/16, they refuse the markers of small objects.
  A set has too few large objects for their markers to matter. Rules have [their own limit](rule_markers_block_all_deletions.md).
- **Cost.** 507 for those markers, and status reports `flush` as failing sooner on a full set.
- **Why a refusal is forced.** Each acknowledged DeleteObject adds a marker that stays listed, and removes nothing. After n markers, a client can
  delete any subset by id, so the disks must tell 2^n states apart. With b bits of free space, some marker must be refused once n exceeds b.
  0.3.0 also refused them, but only together with every deletion. Only the threshold is a choice: disks refuse manifests below 1/4, so
  a lower one would let markers take the space of Completes. An allowance like that of rules would only move the refusal, because nothing
  removes a client's markers.
- **Test.** `delete_markers_of_small_objects_leave_the_space_that_deletions_need` in the cluster tests' `full_disks.rs`.
