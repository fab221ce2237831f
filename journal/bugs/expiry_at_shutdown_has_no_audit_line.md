# Deletions that a stop interrupted had no audit line

**Found by** the versions tester, a model, for lifecycle rules. The clients tester, a model, found it for requests that still ran at
`cluster.drain_timeout`.

**Symptom.** After three SIGTERMs during a lifecycle pass, 8 to 34 of 3,000 objects were deleted without a line or an `AuditGap`.

**Cause.** A node flushed its audit log while its tasks still ran. An expiry also wrote its line only after it had returned.

**Fix.** The node first stops its runtime, which cancels every task, and then flushes. A cancelled expiry writes a line with the
outcome `unknown`, as a cancelled request already did. By reading, a task that awaited a cancelled one could panic during that stop, so it now stays pending.

**Cost.** A stop takes up to 2 s longer while a thread is blocked.

**Test.** `deletions_that_a_stop_interrupts_have_lines`.
