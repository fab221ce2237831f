# No drain ended at the limit of inotify watches

- **Found by** a tester, a model. Script: `unwatched_disks_stop_drain`.
- **Symptom.** `drain --wait` never ended, although every object had 12 holders.
- **Cause.** The commit used the rule of `can-stop`, which counts no unwatched disk, and an unwatched target never counted as refilled.
- **Fix.** Both count an unwatched disk whose inventory pass has finished. The source of a move goes on serving its shards, so the commit risks
  nothing.
- **Test.** `drain_ends_although_no_disk_is_watched`.
