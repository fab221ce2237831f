# `delete-lost` destroyed objects that the set's own disks could restore

- **Found by** a tester, a model, with `delete_lost_deletes_restorable_objects`.
- **Symptom.** After a reset, `delete-lost` ran before `salvage`, and deleted objects of which all 12 disks had shards in `retired/`.
- **Cause.** It asked the former disks, but no earlier generation.
- **Fix.** Before each deletion, the [one search](../former-disks.md) lists every disk that may have files of the set. The command keeps an object
  with 8 shards among them, and names the disks.
- **Cost.** One call to each of the set's disks and each spare, and one listing for each old directory, per object.
- **Tests.** `delete_lost_keeps_what_salvage_can_restore_from_a_vacated_survivor` in `scheduled/former_disks.rs`.
