# An unmounted vacated disk counted as replaced

- **Found by** a tester, a model, with `unmounted_vacated_disk_counts_as_lost`.
- **Symptom.** Objects whose eighth shard was on that disk were listed as lost and deleted.
- **Cause.** A node answered that the empty mount point has no old disk, as it does for a new file system.
- **Fix.** With `storage.require_mount_point`, the search of such a position fails, so the disk is silent. An empty listing also checks the label
  again, because a disk can be unmounted after its opening.
- **Cost.** One read of the label for each empty listing of an old disk.
- **Tests.** `silent_or_unmounted_former_disk_counts_until_a_drain_gives_it_up` in `scheduled/former_disks.rs`.
