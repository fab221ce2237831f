# A late shard degraded the dashboard and the metrics

**Found** by the simulation (seeds 8000327, 8000761, 8000809 and 8001085 of a4ebbdc). It was a regression of
[the fix for failed reads](can_stop_counts_shard_with_failed_read.md).

**Symptom.** With a slow disk and no damage, a sample of the status was `degraded`.

**Cause.** A read of a shard that has not arrived yet queues a check of its object, and so does the end of a repair. Each
queued check made the disk a suspect.

**Fix.** A suspect that is no holder yet leaves its object in progress. Samples ignore queued checks of whole objects, and still
count no shard whose blocks await their check. The commands count neither.

**Test.** `check_reports_of_late_shards` in the simulation. The four seeds pass on their commit with this change.
