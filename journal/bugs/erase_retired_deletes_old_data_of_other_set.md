# `erase-retired` destroyed the old data of another set

- **Found by** a tester, a model, with `erase_retired_deletes_old_data_of_other_set.py`.
- **Symptom.** A survivor of set 1 became a spare, and then a member of set 0. Status advised `erase-retired 0`, after
  which 0 of 5 objects of set 1 could be exported.
- **Cause.** A vacated disk kept `retired/` when it became a spare. Status and the erasure attributed that directory to
  the disk's current set.
- **Fix.** A disk with old data does not become a spare. Status and the erasure use each directory's label, and cover
  every disk of the cluster. The command also refuses while a salvage or a refill needs the data. See [the
  decision](../reset-omissions.md).
- **Cost.** Such spares wait for `erase-retired`. The command needs cluster version 6, and lists the files of every
  version of the set once more. The script waited for the spare that is now withheld. Its adapted copy accepts a disk
  that stays vacated, and still requires every export.
- **Test.** `crates/barrow/tests/cluster/spares/old_data.rs`, `old_disk_at_its_position_is_refused_until_it_is_erased`
  and `test_lost_versions_are_refilled_under_their_own_ids`.
