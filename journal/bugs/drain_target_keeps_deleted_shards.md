# The target of a waiting drain filled with the shards of deleted objects

- **Found by** a tester, a model, with `drain_target_keeps_deleted_shards`.
- **Symptom.** Clients replaced a key while a drain waited for 3 dead disks. The source had 7 MiB and the target 59 of 64, so the drain never ended.
- **Cause.** The copy only added files, and a target has no sweep.
- **Fix.** Each pass deletes the uploads that the source lacks, if the set confirms that they are garbage. The source's listing alone would not do: if
  the source loses files, the copy has the member's only shards.
- **Cost.** One listing of the target's uploads for each pass, and one register read for each upload that the source lacks.
- **Tests.** `target_of_a_waiting_drain_deletes_replaced_objects_but_keeps_what_its_source_lost` in `scheduled/former_disks.rs`.
