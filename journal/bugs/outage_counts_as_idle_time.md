# An outage of a set counted as idle time

**Found** by a tester who checked recorded requests, a model.

**Symptom.** A set had 8 disks for longer than `garbage.upload_expiry`. As soon as it had 9, it aborted an upload whose client had
retried all along.

**Cause.** Each disk counted the time for which it was open.

**Fix.** A disk counts only the time between two of its sweeps that both find 9 serving members. An outage that falls wholly
between two sweeps still counts. So does the time for which a set is full, because expiry frees its space.

**Cost.** 12 pings per disk and sweep while the set has an open upload.

**Test.** `time_without_a_write_quorum_does_not_expire_an_upload` in `scheduled/idle_uploads.rs`.
