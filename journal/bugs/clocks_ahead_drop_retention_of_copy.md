# Clocks that were ahead dropped the retention of a copy

- **Found by** the reviewer of 0.5.0, a model. Script: `clocks_ahead_drop_retention_of_copy`.
- **Symptom.** The version was `COMPLETED`, but its copy had no retention and could be deleted.
- **Cause.** The worker omitted a retention that had ended by its own wall clock.
- **Fix.** It uses the earliest time of the set, by which the lock itself is enforced.
- **Cost.** One read of the set's clock for a version with a retention. A remote whose clock is past the date refuses the copy, which stays pending until then.
- **Tests.** `clocks_that_are_ahead_drop_no_retention_of_a_copy` in `testing/simulation/src/scheduled/late_copies.rs`.
