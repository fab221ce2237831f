# An outage by read-only disks counted as idle time

**Found** by a tester of the fixes, a model.

**Symptom.** 4 disks were read-only for longer than `garbage.upload_expiry`, and an upload whose client kept retrying was aborted.

**Cause.** [The first fix](outage_counts_as_idle_time.md) counted serving disks, and a read-only disk serves.

**Fix.** A sweep also asks each member for the result of its write probe.

**Test.** `time_with_four_disks_that_cannot_store_does_not_expire_an_upload` in `scheduled/idle_uploads.rs`.
