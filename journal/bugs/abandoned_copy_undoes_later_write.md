# A copy whose client had disconnected replaced a later master

- **Found by** the fourth versions tester, a model.
- **Symptom.** A gateway was paused during a CopyObject. The client disconnected and uploaded a new body elsewhere, which the copy replaced once its gateway resumed.
- **Cause.** A copy and a Complete are detached from their connection, and a request that has arrived promptly was never [stale](delayed_write_undoes_later_write.md).
  A disconnection cancels every other change of a key.
- **Fix.** Once its client has left, such a request publishes only if every change of its key was signed in an earlier second. The publishing swap checks that.
- **Cost.** The retry of such a Complete begins a new epoch. No format changes.
- **Tests.** `abandoned_copy_undoes_no_later_write` and `abandoned_complete_undoes_no_later_write` in `s3_api/delayed_writes.rs`.
