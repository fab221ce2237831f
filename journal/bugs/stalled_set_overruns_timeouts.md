# Requests waited past their timeouts for stalled disks

**Found by:** the stress tester, a model.

**Symptom:** With 4 stalled disks, Create and PutObject got `SlowDown` 2 to 15 s late, after the Java SDK and boto3 had given up.
With 5, a GET got its 503 after 51 s.

**Cause:** A deadline only kept a further attempt from starting, and each attempt waited for calls of 10 s or more.

**Fix:** The deadline cancels Create, the reads before Complete, Abort and a copy, the steps of a write before its body, and
the lookup and first window of a GET. A cancelled Create that may have proposed its upload gets 500, since a 503 never takes effect.

A long queue grants most permits just before their deadlines. So a permit leaves 2 s to start the body, and read credit 15 s for
the first window. Cancelling a GET only while its set is known to lack a quorum did not work: with 5 stalled disks it still took 51 s.

**Cost:** A GET whose first window needs over 25 s fails. Changes that have no body, such as a deletion, and writes whose body has started
are not cancelled, and end when their calls do.

**Test:** `testing/simulation/src/scheduled/timeouts.rs`, and `downloads_from_a_stalled_set_time_out_and_use_no_credit_of_their_home` in
`crates/barrow/tests/cluster/placement.rs`. The simulation's check of P8 also covers requests that have had a permit.
