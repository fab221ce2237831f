# Downloads from a degraded set used the read credit of a healthy one

**Found by:** the stress tester, a model.

**Symptom:** Beside 10 ranged GETs of an object on a stalled set, a GET from a healthy set got `SlowDown` after 25 s.

**Cause:** Read credit and pool permits were charged to the guessed owner. That is the key's home once the real owner lacks a write quorum.

**Fix:** Credit is charged to the set that the lookup has found. A pool permit is charged to the last known owner, even a failed one. A read
whose key turns out to be on another set gives up its permit and waits for one of that set, also while the lookup still waits for it.

**Cost:** A change of a key whose owner the node does not know yet counts for its home.

**Test:** `downloads_from_a_stalled_set_time_out_and_use_no_credit_of_their_home` in `crates/barrow/tests/cluster/placement.rs`.
