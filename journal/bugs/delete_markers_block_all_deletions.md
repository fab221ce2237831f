# Delete markers left a full set unable to delete

- **Found by** the fourth client tester, a model.
- **Symptom.** After `aws s3 rm --recursive` had added about 4,500 markers on a full set with a reserve of 2 MiB, every deletion of a master got 503 or 507.
- **Cause.** A marker counted as a deletion, although it frees nothing, grows its record and adds a version register. Markers used the whole reserve.
- **Fix.** Below 3/4 of the reserve, gateways leave a replaced version in its key's record. Below 5/16, they refuse the markers of small objects,
  also those of lifecycle rules. A set has too few large objects for their markers to matter, so rules still expire masters.
- **Cost.** 507 for those markers, and status reports `flush` as failing sooner on a full set.
- **Not covered.** Changes of locks and repeated deletions of absent keys still add about 100 bytes each without a check.
- **Test.** `delete_markers_of_small_objects_leave_the_space_that_deletions_need` in the cluster tests' `full_disks.rs`.
