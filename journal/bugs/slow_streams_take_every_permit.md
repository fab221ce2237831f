# The slow streams of one client could hold every permit

- **Found by** a review of the changed tests, and the fixes tester, both models.
- **Cause.** A stream above the minimum rate is no longer evicted, and a body's speed is unknown when it gets its permit.
- **Fix.** Possible streams get [seven eighths of the permits](unevictable_bodies_take_every_permit.md).
- **Cost.** Such a client runs 28 large PutObjects per node instead of 32.
- **Test.** `unevictable_bodies_leave_an_eighth_to_other_senders_and_small_bodies` in the scheduler's tests. The tester's script waits for 32 permits in its set-up.
  A copy that waits for 32 running or queued bodies passes: the fast part takes 0.1 s.
