# Status showed a level backlog and hours of remaining time while repair was on schedule

- **Found by** the dense site's `dense-operations`, and reproduced with `tools/site/recovery.py`.
- **Symptom.** The pending bytes stayed level for a minute after the last fault. The remaining time jumped between 22 minutes and over 2 hours at
  the site. With 3 sets it was under half of the truth in 8 of 17 samples.
- **Cause.** The backlog omitted the shards of open uploads, which entered it as fast as repair emptied it. The rate omitted backfill, included the
  faster hints, and covered 15 to 30 s on the clock. Status then took the largest quotient of 2,088 disks. It also omitted a disk whose backlog was partial.
- **Fix.** [One calculation](../repair-under-load.md#the-estimate), with open uploads, and with rates over the time in which work was running.
- **Cost.** `pending_bytes` of status is larger than the sum of `barrow_repair_pending_bytes`, which still has only objects. Disks of 0.5.0 give no
  estimate during the upgrade.
- **Tests.** `status_estimates_the_repair_of_objects_and_uploads_within_a_factor_of_two` in `scheduled/repair_pace.rs`, and those of `reports/repair.rs` and `busy_rate.rs`.
