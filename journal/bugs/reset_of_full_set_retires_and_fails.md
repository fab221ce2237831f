# The reset of a full set retired it, and then never finished

**Found by:** the operator tester, a model.

**Symptom:** The survivors had two thirds of their reserve. Every `reset-set` failed with "too many disks are full", and the set answered 503.

**Cause:** The reset refused only below 5/16 of the reserve, but storing a bucket needed 3/4.

**Fix:** A pending successor stores records down to 5/16. The reset refuses below 1/2, so they have 3/16 of the reserve.

**Test:** `reset_stores_the_buckets_in_a_reserve_that_is_too_low_for_new_ones` in `crates/barrow/tests/cluster/full_reset.rs`.
