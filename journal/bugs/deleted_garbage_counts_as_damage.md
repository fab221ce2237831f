# A slow disk reported deleted garbage as damage

- **Found by** the simulation (seed 864 of b82f1b6).
- **Symptom.** With a slow disk and no damage, a sample of the status was `degraded` after an overwrite.
- **Cause.** The disk had read the old record for a check, and deleted the replaced object's files before the check reached them. A recorded
  holder without its files is overdue at once.
- **Fix.** Before it reports new damage, a disk asks the set whether the files are garbage, by the rule that permits their deletion.
  Without an answer in 1 s, it reports the damage.
- **Cost.** One register read for each check that finds new damage.
- **Test.** `deleted_garbage_is_no_damage_on_a_disk_with_an_outdated_record` in the simulation's `scheduled/false_alarms.rs`, which fails
  without the fix. The seed passes on its commit with this change.
