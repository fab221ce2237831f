# A rule's delete markers left a full set unable to delete

- **Found by** a developer, a model, after a lead of the fix tester, a model.
- **Symptom.** On full disks of 32 MiB with 14,000 small objects, a rule's markers took the last free byte within 50 s. Each deletion of a master by its version id then got 507.
- **Cause.** Rules were [exempt](full_set_never_expires_versions.md) from the refusal of small delete markers, without any limit.
- **Fix.** Where clients' markers are refused, a rule adds one only if `NoncurrentDays` will delete the object, and only while few versions wait for that.
  The limit follows the free space and is at least 1. The waiting versions are counted in the index, so the rule also proceeds where
  deleted inline objects return no space to the file system.
- **Cost.** On such a set, small objects expire late: at most 65,536 for each rule and period of `NoncurrentDays`. Locked ones, and those without
  such a rule, stay current until there is space. [Finite space forces](delete_markers_block_all_deletions.md) such a delay.
- **Not covered.** Before cluster version 3, each pass renews the limit while disks still accept the registers of versions.
- **Test.** `rules_free_space_with_a_bounded_number_of_delete_markers` in the cluster tests' `full_disks.rs`.
