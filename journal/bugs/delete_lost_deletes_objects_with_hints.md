# `delete-lost` destroyed masters that hints were restoring

- **Found by** a tester, a model, with `delete_lost_deletes_objects_with_hints`.
- **Symptom.** 3 disks had missed 16 masters, and 2 of the 9 holders were replaced. While the 3 took their hints, all masters were `lost`, and
  `delete-lost` deleted 12.
- **Cause.** A proof of loss counted only disks, and not the shards in a gateway's memory. ListParts and Complete did the same.
- **Fix.** The [one search](../former-disks.md) first asks every member whether it expects hints of the upload, and counts one that does like a
  silent one. The question also gives those hints precedence.
- **Cost.** 12 more calls for each check of an object. A hint that its gateway has not offered yet, as behind a broken link, still does not count.
- **Tests.** `nothing_is_lost_while_hints_can_restore_it` in `scheduled/former_disks.rs`.
