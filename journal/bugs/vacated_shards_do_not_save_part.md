# An acknowledged part counted as lost while a vacated disk had its shards

- **Found by** a tester, a model, with `vacated_shards_do_not_save_part`, `late_takeover_loses_acknowledged_part`.
- **Symptom.** Spares took over from a node, and 2 other disks were replaced before the spares had the parts. The node returned, but ListParts omitted
  them and Complete answered `InvalidPart`.
- **Cause.** Only the members' inventories decided whether a part can be read. The mover's check before a move fences nothing, and cannot cover later
  losses.
- **Fix.** If a part has under 8 holders and its set has former disks, the resolution lists those by the [one search](../former-disks.md), and then
  takes the inventories again. Their shards are sources for ListParts, Complete and backfill, and a silent one gives 503. They are no votes.
- **Cost.** Three more round trips for such an upload, and 2 s if a former disk hangs.
- **Tests.** `part_with_its_eighth_shard_on_a_vacated_disk_is_unavailable_and_then_completes` in `scheduled/former_disks.rs`, and the seeds from
  3,000,000,000.
