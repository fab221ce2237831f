# Salvage ignored the old data of a survivor whose member had moved

- **Found by** a tester, a model, with `salvage_ignores_vacated_survivor`.
- **Symptom.** After a reset and a takeover, `salvage` said `too few disks`, and `delete-lost` deleted objects that had 8 shards.
- **Cause.** Salvage searched only the 12 present positions, and a move does not copy `retired/`.
- **Fix.** Salvage, `refill-lost` and `delete-lost` share the [one search](../former-disks.md), which includes the disks that the members have left
  and the spares.
- **Cost.** One call to each spare for each set. A dead spare delays a search by 2 s.
- **Tests.** `delete_lost_keeps_what_salvage_can_restore_from_a_vacated_survivor` in `scheduled/former_disks.rs`.
