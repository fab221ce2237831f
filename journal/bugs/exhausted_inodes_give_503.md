# A set without inodes answered 503 instead of 507

- **Found by** a tester, a model, on 12 tmpfs disks with `nr_inodes=120`.
- **Symptom.** Every PutObject got 503, so clients kept retrying.
- **Cause.** A 507 is verified against the disks' reports. A failed write frees its inodes, and on such a disk a single one counted as more than the reserve.
  The report was also up to a second old.
- **Fix.** The last 1,024 inodes, or an eighth of all, count as the reserve. A disk measures its space again after each refusal.
- **Test.** `file_system_with_too_few_inodes_for_an_object_is_full` in `volume/local.rs`.
