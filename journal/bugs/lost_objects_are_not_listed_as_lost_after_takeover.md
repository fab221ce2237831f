# One earlier move kept every lost object of a reset set from counting as lost

- **Found by** a tester, a model, with `lost_objects_are_not_listed_as_lost_after_takeover`, `lost_version_blocks_replication_after_drain`.
- **Symptom.** `at-risk` listed them as `unavailable`, and `delete-lost` deleted none. GET did not say that the object is lost, so replication waited
  for it and copied no later version of its key.
- **Cause.** No disk of a successor has a manifest, and an object without one was lost only if no member was silent. A GET also counted every member
  that had ever moved as silent.
- **Fix.** Without a manifest, an object is lost if under 8 members have any of its shards or are silent. GET uses the [one
  search](../former-disks.md) when former disks decide the result.
- **Cost.** A failing GET can take one search longer, within its limit of 1 s.
- **Tests.** `object_without_a_manifest_is_lost_although_a_former_disk_is_dead` in `scheduled/former_disks.rs`.
