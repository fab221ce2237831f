# Outages of single nodes made masters unreadable, although no disk was lost

- **Found by** a tester, a model, with `successive_outages_make_master_unreadable`, `five_outages_make_objects_unavailable`.
- **Symptom.** Nodes were down in turn for longer than `repair.spare_delay`. After 5 takeovers GET answered 503 until the refill reached the object,
  and after 12 for good.
- **Cause.** Reads asked only the members, and repair took the manifest only from them. Only the copy of a claimed shard used a former disk.
- **Fix.** A moved member answers `ReadShard` and `ReadManifest` from its former disks when it lacks the file. Its inventories do not change, so it is
  no holder.
- **Cost.** One more hop and one more checksum pass for a shard that is not copied yet. No format changes.
- **Tests.** `master_stays_readable_and_is_repaired_after_all_its_members_have_moved` in `scheduled/former_disks.rs`, and the seeds from
  3,000,000,000.
