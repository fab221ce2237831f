# A reset that overlooked an added set made its keys 404 for good

**Found by:** the recovery tester, a model.

**Symptom:** The first set lost all disks while the added nodes were down, and was reset with an older node's file. After their
return, listings showed their masters, GET answered 404, and status was healthy.

**Cause:** Forwards were restored once, from the sets that were known then.

**Fix:** The retirements record a reset of all known sets. A node that learns of a set with a lower generation makes the
successors pending again, so they answer 503, and some node repeats the last steps of the reset.

Before any added node returns, no running program or disk knows that the set exists, so its keys cannot be told from absent ones.
A key that a client writes in that time has two owners. Moving the earlier versions below the later ones was not attempted, and is a known issue.
A key that a client only deletes returns.

**Cost:** A few seconds of 503, or until all 12 disks of each successor are open.

**Test:** `added_set_that_a_reset_has_overlooked_gets_its_forwards_back` in `crates/barrow/tests/cluster/expansion.rs`.
